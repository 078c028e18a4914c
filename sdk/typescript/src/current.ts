// The run that the calling code belongs to, so that a function needs no tx argument.
import { AsyncLocalStorage, AsyncResource } from "node:async_hooks";
import type { Call, Tx } from "./tx.js";

const current = new AsyncLocalStorage<Tx | undefined>();
let tracking = false;

/** Has runs tracked from now on. On Node 20 that slows every promise, so a program without an App goes without. */
export function trackRuns(): void {
  tracking = true;
}

/** Returns undefined outside a workflow. */
export function currentTx(): Tx | undefined {
  return current.getStore();
}

/** Calls a workflow's function as the current run. */
export function enter<T>(tx: Tx, fn: (tx: Tx) => T): T {
  const start = () => (tracking ? current.run(tx, fn, tx) : fn(tx));
  return startedCalls.getStore() ? startedCalls.run([], start) : start(); // its calls are no changes of a transactional function that runs it
}

/**
 * Returns a function that belongs to the current workflow, whoever calls it. Use it for each job that you give to a queue, a pool
 * or a listener. Such a job otherwise runs outside any workflow, or within the one whose own job happened to end before it.
 */
export function bind<F extends (...args: any[]) => unknown>(fn: F): F {
  return AsyncResource.bind(fn as (...args: any[]) => unknown) as F;
}

// A server may load this module during a request. Node has no call that leaves every context, so the properties in which it keeps them are deleted.
const emptyContext = new AsyncResource("sluice");
for (const key of Object.getOwnPropertySymbols(emptyContext)) {
  if (key.description === "kResourceStore" || key.description === "context_frame") Reflect.deleteProperty(emptyContext, key);
}

/**
 * Calls fn outside any workflow, and with none of the caller's AsyncLocalStorage. A socket's events would otherwise belong to the run,
 * and to the user's request, that happened to open it. Each call gets a context of its own, since enterWith changes the one it is in.
 */
export function detached<T>(fn: () => T): T {
  return emptyContext.runInAsyncScope(() => AsyncLocalStorage.snapshot())(() => current.run(undefined, fn));
}

/** If it is set, each call that this code starts is added to it. */
export const startedCalls = new AsyncLocalStorage<Call[]>();

/** Inside a transactional function, this is told of each call that its code is about to make. The call waits for what it returns. */
export const beforeCall = new AsyncLocalStorage<(run: Tx, call: Call) => Promise<void> | undefined>();

/**
 * One call of a transactional function. Promise.all([debit(), credit()]) throws at the debit's refusal, and the credit goes on.
 * The function's caller has been told that nothing has changed, so the credit must change nothing.
 */
export interface Activation {
  run: Tx;
  name: string;
  /** Is set once the function has thrown. */
  failure?: { error: unknown };
}

/** Holds the transactional functions that the calling code belongs to, even once they have ended. */
export const activations = new AsyncLocalStorage<readonly Activation[]>();

/** Inside a transactional function, this holds what returns something that changes whenever the function uses its records. */
export const recordActivity = new AsyncLocalStorage<() => unknown>();
