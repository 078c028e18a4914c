/**
 * Deals with two kinds of error that reach nobody.
 *
 * `lines.forEach(async (line) => await tx.call("reserve", line))` does await its call, but a refusal only rejects
 * a promise that nothing looks at, and the rest of the workflow would commit. By default Node then ends the process,
 * which aborts the attempt. Many servers listen for "unhandledRejection" and carry on, so in those the SDK listens too.
 *
 * A transactional function starts a look-up, and throws before it awaits that. The SDK stops the look-up with an error,
 * which nothing is left to handle. That is no reason to end the process, so from the first such error the SDK listens.
 */
import { describe } from "./errors.js";
import type { Run } from "./tx.js";

/** For the error of each call, its run's promises that were rejected with it and have no handler yet. */
const runs = new WeakMap<object, Set<Promise<unknown>>>();
const reported = new WeakMap<Promise<unknown>, Set<Promise<unknown>>>();
/** The run of each error with which the SDK has stopped code that a failed function had left behind. */
const stops = new WeakMap<object, Run>();

// A process may have two copies of the SDK, and neither may take the other's listener for the application's.
const ofSluice = Symbol.for("sluice.unhandledRejection");
Object.assign(noteUnhandled, { [ofSluice]: true });

export function trackUnhandled(error: Error, unhandled: Set<Promise<unknown>>): void {
  runs.set(error, unhandled);
  if (applicationListens()) listen();
}

/** Takes an error that the SDK is about to throw, and returns it. If it stops left-behind code, it need not be handled. */
export function excusedIfLeftBehind<E>(run: Run, error: E): E {
  if (run.leftBehindBy() && Object(error) === error) {
    stops.set(error as object, run);
    listen();
  }
  return error;
}

function applicationListens(): boolean {
  return process.listeners("unhandledRejection").some((listener) => !(ofSluice in listener));
}

function listen(): void {
  if (process.listeners("unhandledRejection").includes(noteUnhandled)) return;
  // It goes first, since a listener that was added with "once" is gone by the time that later ones are called.
  process.prependListener("unhandledRejection", noteUnhandled).off("rejectionHandled", noteHandled).on("rejectionHandled", noteHandled);
}

/** Node calls it in the promise's context. Code that is not left behind may await the same error, and must handle it. */
function noteUnhandled(reason: unknown, promise: Promise<unknown>): void {
  if (isAStop(reason)) {
    process.emitWarning(`sluice: code that a failed transactional function had left running was stopped: ${describe(reason)}`);
    return;
  }
  const unhandled = runs.get(reason as object);
  if (unhandled) reported.set(promise, unhandled.add(promise));
  if (!applicationListens()) {
    // Node's default applies to every other error.
    process.off("unhandledRejection", noteUnhandled);
    void Promise.reject(reason);
  }
}

/** Reports whether an error is one with which the calling code was stopped, or has only such errors as its causes. */
function isAStop(error: unknown, within: unknown[] = []): boolean {
  if (stops.get(error as object)?.leftBehindBy()) return true;
  if (!(error instanceof Error) || within.includes(error)) return false;
  const causes: unknown[] = error instanceof AggregateError ? error.errors : [error.cause];
  return causes.length > 0 && causes.every((cause) => isAStop(cause, [...within, error]));
}

function noteHandled(promise: Promise<unknown>): void {
  reported.get(promise)?.delete(promise);
}
