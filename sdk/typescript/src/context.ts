/** Something that happens once, and can be both awaited and asked about. */
export class Latch {
  isSet = false;
  #resolve!: () => void;
  readonly promise = new Promise<void>((resolve) => (this.#resolve = resolve));

  set(): void {
    this.isSet = true;
    this.#resolve();
  }
}

/** Runs jobs one at a time, in the order in which they come. One that finds no other starts at once. */
export class Turns {
  #last?: Latch;

  /** @param waitFor awaits the earlier job, and may give that up by rejecting */
  constructor(private readonly waitFor: (earlier: Promise<void>) => Promise<void>) {}

  get isFree(): boolean {
    return this.#last?.isSet ?? true;
  }

  async take<T>(job: () => T | Promise<T>): Promise<T> {
    const [earlier, own] = [this.isFree ? undefined : this.#last, new Latch()];
    this.#last = own;
    try {
      if (earlier) await this.waitFor(earlier.promise);
      return await job();
    } finally {
      own.set();
    }
  }
}

/** A lifetime. It keeps the first cause that ended it, and its children end with it. */
export class Context {
  #controller?: AbortController; // made on demand, since it costs more than all the rest
  readonly #over = new Latch();
  readonly #children = new Set<Context>();
  #detach = () => {};
  cause: unknown;

  /** Ends when signal fires. Cancel it when done, to stop listening. */
  static following(signal?: AbortSignal): Context {
    const context = new Context();
    const cancel = () => context.cancel(signal?.reason);
    signal?.addEventListener("abort", cancel);
    context.#detach = () => signal?.removeEventListener("abort", cancel);
    if (signal?.aborted) cancel();
    return context;
  }

  get over(): boolean {
    return this.#over.isSet;
  }

  get done(): Promise<void> {
    return this.#over.promise;
  }

  get signal(): AbortSignal {
    if (!this.#controller) {
      this.#controller = new AbortController();
      if (this.over) this.#controller.abort(this.cause);
    }
    return this.#controller.signal;
  }

  child(): Context {
    const child = new Context();
    this.#children.add(child);
    child.#detach = () => this.#children.delete(child);
    if (this.over) child.cancel(this.cause);
    return child;
  }

  cancel(cause: unknown): void {
    if (this.over) return;
    this.cause = cause;
    this.#over.set();
    this.#detach();
    for (const child of this.#children) child.cancel(cause);
    this.#controller?.abort(cause);
  }

  cancelAfter(ms: number, cause: () => unknown): void {
    const timer = setTimeout(() => this.cancel(cause()), ms);
    void this.done.then(() => clearTimeout(timer));
  }

  /** Reports whether ms passed before the context ended. */
  async sleep(ms: number): Promise<boolean> {
    const nap = this.child();
    nap.cancelAfter(Math.max(ms, 0), () => null);
    await nap.done;
    return !this.over;
  }
}

/** Returns between half of ms and all of it. */
export function jitter(ms: number): number {
  return (ms * (1 + Math.random())) / 2;
}
