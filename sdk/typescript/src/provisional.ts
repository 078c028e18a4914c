// What a run shows or stores outside Sluice. The run may yet be repaired or aborted, so neither is final.
import { currentTx } from "./current.js";
import { SluiceError } from "./errors.js";
import { noteShown } from "./steps.js";
import type { Run } from "./tx.js";

/** Withdraws all that a workflow has streamed. If the workflow runs again, it streams again from the start. */
export class Retraction {
  readonly type = "retraction";
}

/** @internal */
export function requireRun(what: string): Run {
  const run = currentTx();
  if (!run) throw new SluiceError("INVALID", `${what} works only inside a workflow: use app.workflow or app.run`);
  return run as Run;
}

/** Returns a function that passes events to send, which also gets a Retraction if this run does not commit. */
export function provisional<T>(send: (event: T | Retraction) => void): (event: T) => void {
  const run = requireRun("provisional");
  const known = run.streams.get(send);
  if (known) return known;
  let [shown, withdrawn] = [false, false];
  run.onWithdrawal.push(() => {
    withdrawn = true;
    if (shown) send(new Retraction());
  });
  const show = (event: T) => {
    if (withdrawn) return;
    shown = true;
    noteShown(run, send, event);
    send(event);
  };
  run.streams.set(send, show);
  if (run.submitted && run.attempt.number > 1 && run.run === 1) send(new Retraction()); // for the last worker, which has paused or died
  return show;
}

/**
 * Calls fn in this process if this run commits, as to store a conversation. If it throws, the workflow's caller gets a
 * CommittedError. If the worker dies first, it is never called: what must not be lost belongs in a record or in an irreversible tool.
 * It counts as a change. So if a transactional function or an agent's tool throws after it, the workflow ends.
 */
export function afterCommit(fn: () => unknown): void {
  const run = requireRun("afterCommit");
  run.check();
  run.refuseIfLeftBehind();
  run.afterCommit.push(fn);
  run.noteCommitAction("a function for after the commit");
}
