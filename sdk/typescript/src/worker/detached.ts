import { AsyncResource } from "node:async_hooks";

// A server may load this module during a request. Node has no call that leaves every context, so the properties in which it keeps them are deleted.
const emptyContext = new AsyncResource("sluice");
for (const key of Object.getOwnPropertySymbols(emptyContext)) {
  if (key.description === "kResourceStore" || key.description === "context_frame") Reflect.deleteProperty(emptyContext, key);
}

/**
 * Calls fn with none of the application's own asynchronous context. The SDK keeps nothing there, but a socket's events
 * would belong to the user whose request happened to open it. Each call gets a context of its own.
 */
export function detached<T>(fn: () => T): T {
  return emptyContext.runInAsyncScope(() => new AsyncResource("sluice")).runInAsyncScope(fn);
}
