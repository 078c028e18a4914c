// The functions of 0.2 that used a current workflow. Each only says what to write in its place.
import { MissingTx } from "./errors.js";

function removed(name: string, advice: string): (removed: never) => never {
  return () => {
    throw new MissingTx(`${name} has been removed, since there is no current workflow: ${advice}`);
  };
}

/** @deprecated Use tx.afterCommit. */
export const afterCommit = removed("afterCommit", "write tx.afterCommit(fn)");
/** @deprecated A job belongs to the workflow whose tx it uses. */
export const bind = removed("bind", "pass the job itself, as in queue.add(() => charge(tx, input))");
/** @deprecated Use tx.pause. */
export const pause = removed("pause", "write tx.pause(question)");
/** @deprecated Use tx.provisional. */
export const provisional = removed("provisional", "write tx.provisional(send)");
/** @deprecated Use app.recorded. */
export const step = removed("step", "declare const think = app.recorded(name, schema, fn), and write await think(tx, input)");
