// An agent is a function: it has its caller's tx to itself, and happens whole or not at all. It knows no framework.
//
// The framework's loop is the caller's to start, so its end cannot be seen. The agent therefore keeps the tx until there is
// evidence that it has finished. After a loop that has merely stopped, the caller's next use of that tx, or its return, ends the workflow.
import type { TxHandle } from "../handle/handle.js";
import { Conversations, type Turn } from "./conversation.js";

const unfinished = new WeakMap<TxHandle, Agent>(); // by its caller

export class Agent {
  /** Why it has not finished. */
  missing = (): string => "it had not asked its model yet, or its stream was not read, or its prompt or settings were rejected";
  /** Its model's last response, and the provider's pauses in that, from all of which the next request must go on. */
  last?: { turn: Turn; pauses: string[] };
  /** Withdraws the record of that response, until another is asked for. Each try would otherwise stop at the same one. */
  forgetLast?: () => void;
  readonly conversations: Conversations;
  /** Its own tx, once its turn has come. */
  readonly tx: Promise<TxHandle>;
  #ended!: Promise<void>;
  #end?: { finish: () => void; fail: (error: unknown) => void };

  private constructor(private readonly caller: TxHandle) {
    caller.state.leaveFence();
    caller.state.hasAgent = true;
    this.conversations = Conversations.of(caller.state);
    this.tx = new Promise((begin, refuse) => {
      const body = (tx: TxHandle) =>
        new Promise<void>((finish, fail) => {
          this.#end = { finish, fail };
          begin(tx);
        });
      const loop = { toString: () => `an agent that did not finish: ${this.missing()}`, stopped: () => this.forgetLast?.() };
      this.#ended = caller.lend(loop, () => caller.enter("the agent", body));
      this.#ended.catch(refuse);
    });
    this.tx.catch(() => {}); // whoever asks for it is told
  }

  /** Returns the agent that has a tx, which starts if there is none. */
  static on(caller: TxHandle): Agent {
    if (!unfinished.has(caller)) unfinished.set(caller, new Agent(caller));
    return unfinished.get(caller)!;
  }

  /** Gives the tx back, with the agent's writes. A framework may keep an error to itself, so if those fail the workflow ends. */
  async finish(): Promise<void> {
    unfinished.delete(this.caller);
    this.#end!.finish();
    await this.#ended.catch((error) => this.caller.state.decline(error));
    this.caller.state.check();
  }

  /** Ends the agent as a function that has thrown, with an error that is sure to reach its caller. */
  async fail(error: unknown): Promise<void> {
    await this.tx;
    unfinished.delete(this.caller);
    this.#end!.fail(error);
    await this.#ended.catch(() => {});
  }
}
