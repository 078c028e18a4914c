import { activations } from "./current.js";

/**
 * The promise of a call or a step. It stays in its run's set of unfinished work until it has
 * settled and something has awaited it, so that a refusal that nobody saw cannot commit.
 */
export class Work<T> extends Promise<T> {
  /** The promises that `then` derives from this one are ordinary ones. */
  static override get [Symbol.species]() {
    return Promise;
  }

  /** The transactional functions whose code has started it. */
  readonly startedBy = activations.getStore();
  readonly #unfinished: Set<Work<unknown>>;
  #settled = false;
  #awaited = false;
  #lostARace = false;
  #entersARace = false; // Promise.race or Promise.any is about to call then
  readonly #mayChange?: () => boolean;

  constructor(
    readonly name: string,
    result: Promise<T>,
    unfinished: Set<Work<unknown>>,
    /** Reports whether the work has changed something, or still may. */
    mayChange?: () => boolean,
  ) {
    super((resolve, reject) => result.then(resolve, reject));
    this.#unfinished = unfinished.add(this);
    // This also handles the rejection, so that work that was not awaited aborts its attempt and not the process.
    const settle = () => {
      this.#settled = true;
      this.#finishIfDone();
    };
    super.then(settle, settle);
    this.#mayChange = mayChange;
  }

  // A charge loses a Promise.race to a timer, and the function charges another card. To have been in a race is not to have
  // been awaited. Promise.race first reads a promise's constructor, and if that is Promise, it calls then at once.
  static {
    function constructorOf(this: object): unknown {
      if (!(#mayChange in this) || !this.#mayChange?.() || this.#entersARace || !isCalledByARace(constructorOf)) return Work;
      this.#entersARace = true;
      return Promise;
    }
    Object.defineProperty(this.prototype, "constructor", { get: constructorOf });
  }

  /** Reports whether it has changed something, and only a race that it lost has waited for it. */
  get lostARace(): boolean {
    return this.#lostARace;
  }

  /** `await`, `catch`, `finally` and `Promise.all` all call this. */
  override then<A = T, B = never>(
    fulfilled?: ((value: T) => A | PromiseLike<A>) | null,
    rejected?: ((reason: any) => B | PromiseLike<B>) | null,
  ): Promise<A | B> {
    if (!this.#entersARace) {
      this.#noteAwaited();
      return super.then(fulfilled, rejected);
    }
    const run = (value: T) => {
      // A race that is over does not look at what it is resolved with.
      let won = false;
      fulfilled!(Object.defineProperty({}, "then", { get: () => ((won = true), (resolve: (value: T) => void) => resolve(value)) }) as T);
      if (won || !this.#mayChange!()) this.#noteAwaited();
      else this.#lostARace = true;
    };
    const derived = super.then(run, (error) => (this.#noteAwaited(), rejected!(error)));
    this.#entersARace = false;
    return derived as Promise<B>;
  }

  #noteAwaited(): void {
    this.#awaited = true;
    this.#finishIfDone();
  }

  #finishIfDone(): void {
    if (this.#settled && this.#awaited) this.#unfinished.delete(this);
  }
}

/** Looks at the two frames below a function's, since Promise.resolve may come between. */
function isCalledByARace(callee: Function): boolean {
  const { stackTraceLimit, prepareStackTrace } = Error;
  const trace: { stack?: unknown } = {};
  try {
    Error.stackTraceLimit = 2;
    Error.prepareStackTrace = (_, frames) => frames.filter((frame) => !frame.isAsync()).map((frame) => (frame.getFileName() || frame.isEval() ? "" : frame.getFunctionName()));
    Error.captureStackTrace(trace, callee);
    return Array.isArray(trace.stack) && /^(resolve,)?(race|any)(,|$)/.test(trace.stack.join());
  } catch {
    return false; // Error is frozen
  } finally {
    Reflect.set(Error, "stackTraceLimit", stackTraceLimit);
    Reflect.set(Error, "prepareStackTrace", prepareStackTrace);
  }
}
