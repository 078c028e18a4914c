// Tells whose code is running. A change in place asks nobody, but it lies between the start and the end of some callback,
// such as a timer's or the rest of an async function, and that callback belongs to the code that set it up.
import { createHook, executionAsyncResource } from "node:async_hooks";

/** Is called before a callback, and what it returns is called after it. Node exits if either throws. */
type Observer = () => (() => void) | undefined;

/** Observes the callbacks that are set up while anybody needs that. It is off otherwise, since it slows every promise. */
export class Callbacks {
  readonly #users = new Set<object>();
  readonly #observers = new WeakMap<object, Observer>(); // by the promise, timer or other resource
  readonly #running: ReturnType<Observer>[] = []; // a stack, since a callback may call a bound function
  readonly #hook;

  /** @param observerHere is called in the context that sets up a callback. Node 24 may enter that only after the hook "before". */
  constructor(observerHere: () => Observer | undefined) {
    this.#hook = createHook({
      init: (_id, _type, _trigger, resource) => {
        const observer = observerHere();
        if (observer) this.#observers.set(resource, observer);
        else this.#observers.delete(resource); // which may have been used before
      },
      before: () => void this.#running.push(this.#observers.get(executionAsyncResource())?.()),
      after: () => this.#running.pop()?.(),
    });
  }

  observeFor(user: object): void {
    if (this.#users.size === 0) this.#hook.enable();
    this.#users.add(user);
  }

  areObservedFor(user: object): boolean {
    return this.#users.has(user);
  }

  release(user: object): void {
    if (!this.#users.delete(user) || this.#users.size > 0) return;
    this.#hook.disable();
    this.#running.length = 0;
  }
}
