import type { Context } from "../context.js";
import { SluiceError } from "../errors.js";

/** Counts a worker's running functions. The cluster counts grants, and a function that ignores its signal outlives its grant. */
export class Slots {
  /** A workflow has waited in vain, and no slot has been freed since. To ask for more would only delay them. */
  areOverdue = false;
  #free: number;
  readonly #waiting = new Set<Context>();

  constructor(readonly count: number) {
    this.#free = count;
  }

  /** Resolves with a function that frees the slot, and may be called again. It rejects retryably after waitMs. */
  async take(life: Context, waitMs: number): Promise<() => void> {
    if (this.#free > 0) this.#free--;
    else await this.#wait(life.child(), waitMs);
    let isHeld = true;
    return () => {
      if (isHeld) this.#pass();
      isHeld = false;
    };
  }

  async #wait(turn: Context, waitMs: number): Promise<void> {
    this.#waiting.add(turn);
    await turn.sleep(waitMs);
    turn.cancel(null);
    if (!this.#waiting.delete(turn)) return; // it has been passed a slot
    this.areOverdue = true;
    throw new SluiceError("UNAVAILABLE", "its worker's slots are taken by overdue workflows", true);
  }

  #pass(): void {
    const [next] = this.#waiting;
    this.areOverdue = false;
    if (this.#waiting.delete(next)) next.cancel(null);
    else this.#free++;
  }
}
