/**
 * Deals with the errors of a tx that reach nobody.
 *
 * `void reserve(tx, line)` is refused, and the rest of the workflow would commit in a server that only logs unhandled
 * rejections. So such an error aborts its attempt.
 *
 * A function starts a look-up, and throws before it awaits that. Its tx has ended, so the look-up is stopped with an
 * error which nothing is left to handle. That is no reason to end the process.
 */
import { describe } from "../errors.js";

/** The promises of one run that were rejected with an error of its tx, and have no handler yet. */
export interface Unhandled {
  readonly sealed: boolean;
  readonly unhandled: Set<Promise<unknown>>;
}

const runs = new WeakMap<object, Unhandled>(); // by error, and by each promise that has been reported
const stops = new WeakSet<object>();

// A process may have two copies of the SDK, and neither may take the other's listener for the application's.
const ofSluice = Symbol.for("sluice.unhandledRejection");
Object.assign(noteUnhandled, { [ofSluice]: true });

/** Returns an error that a run must handle before it commits. */
export function mustBeHandled(error: unknown, run: Unhandled): unknown {
  if (Object(error) === error) runs.set(error as object, run);
  listen();
  return error;
}

/** Returns an error that only stops code whose work can no longer commit, and so need not be handled. */
export function asStop<E>(error: E): E {
  if (Object(error) === error) stops.add(error as object);
  listen();
  return error;
}

/** Reports whether an error is a stop, or has only stops as its causes. */
export function isStop(error: unknown, within: unknown[] = []): boolean {
  if (stops.has(error as object)) return true;
  if (!(error instanceof Error) || within.includes(error)) return false;
  const causes: unknown[] = error instanceof AggregateError ? error.errors : [error.cause];
  return causes.length > 0 && causes.every((cause) => isStop(cause, [...within, error]));
}

/** Returns an error that has left its workflow. It is the application's from now on. */
export function handedOver(error: unknown): unknown {
  stops.delete(error as object);
  runs.delete(error as object);
  return error;
}

function listen(): void {
  if (process.listeners("unhandledRejection").includes(noteUnhandled)) return;
  // It goes first, since a listener that was added with "once" is gone by the time that later ones are called.
  process.prependListener("unhandledRejection", noteUnhandled).off("rejectionHandled", noteHandled).on("rejectionHandled", noteHandled);
}

function noteUnhandled(reason: unknown, promise: Promise<unknown>): void {
  const run = runs.get(reason as object);
  if (isStop(reason)) {
    process.emitWarning(`sluice: code that nothing awaited was stopped: ${describe(reason)}`);
  } else if (run && !run.sealed) {
    run.unhandled.add(promise);
    runs.set(promise, run);
  } else if (process.listeners("unhandledRejection").every((listener) => ofSluice in listener)) {
    // Node's default applies to every other error.
    process.off("unhandledRejection", noteUnhandled);
    void Promise.reject(reason);
  }
}

function noteHandled(promise: Promise<unknown>): void {
  runs.get(promise)?.unhandled.delete(promise);
}
