// What the agents of one run have done, and whether the run may commit. It knows no framework.
//
// No loop's start or end can be seen, so this follows the conversations instead. A response with calls is open until a
// model has answered their results, and the run commits only if nothing is open.
import { AsyncLocalStorage } from "node:async_hooks";
import { startedCalls } from "./current.js";
import { describe, SluiceError } from "./errors.js";
import { sameValue } from "./json.js";
import type { Call, Run } from "./tx.js";

/** A model's request for one call of a tool. */
export interface ToolUse {
  readonly id: string;
  readonly tool: string;
  readonly argumentsJson: string;
  readonly turn: Turn;
  /** The calls that the tool's code has made through Sluice. */
  readonly calls: Call[];
  succeeded?: boolean;
  /** It did nothing, and output says why. */
  refused?: boolean;
  failure?: { error: unknown };
  /** What the model is to be shown. */
  output?: unknown;
}

/** One response of a model. */
export class Turn {
  readonly uses: ToolUse[] = [];
  /** The calls within whose tools its agent runs, outermost first. */
  readonly enclosing = enclosing.getStore() ?? [];
  /** Why the run cannot commit until a model has gone on from it. */
  open?: () => string | undefined;
  /** Settles when the calls that have begun so far have ended. */
  queue: Promise<unknown> = Promise.resolve();

  constructor(readonly earlier: ReadonlySet<Turn>) {}

  knows(other: Turn): boolean {
    return other === this || this.earlier.has(other);
  }
}

const enclosing = new AsyncLocalStorage<ToolUse[]>();
const separate = new AsyncLocalStorage<boolean>();
const byRun = new WeakMap<Run, Agents>();

/**
 * Says that the agents which fn runs have different tasks, so each may make a change that another has made.
 * Otherwise the second is taken for a retry of the first, and aborts the workflow.
 */
export function separateTasks<T>(fn: () => T): T {
  return separate.run(true, fn);
}

export class Agents {
  /** The model requests that have no whole response, by input, and a provider's pauses, with the reason. A retry or a continuation that succeeds clears one. */
  readonly unanswered = new Map<string, string>();
  /** Counts the turns that are being prepared, and have not asked their model yet. */
  turnsBegun = 0;
  /** Stands for the settings with which an agent has been started, and has not come to a turn. Another start that does clears one. */
  readonly starting = new Set<object>();
  /** The arguments that repairToolCall gave, by a call's id and its own. They are null if it gave several. */
  readonly repairs = new Map<string, string | null>();
  readonly #turns: Turn[] = [];
  #unusableAnswer?: string;
  readonly #uses = new Map<string, ToolUse>(); // by id, the latest, since some models reuse ids

  private constructor(readonly run: Run) {
    run.objections.push(() => this.#lostWork() ?? this.#unfinished());
  }

  static of(run: Run): Agents {
    if (!byRun.has(run)) byRun.set(run, new Agents(run));
    return byRun.get(run)!;
  }

  /** Aborts the workflow, because committing it might keep half of an agent's work. */
  refuse(reason: string): never {
    return this.run.abort(new SluiceError("INVALID", reason));
  }

  /** Spends no model request on an attempt that is over. */
  check(): void {
    this.run.check();
    const lost = this.#lostWork();
    if (lost) this.refuse(lost);
  }

  changed(use: ToolUse): boolean {
    return use.calls.some((call) => this.run.mayHaveChanged(call));
  }

  /** An agent's final answer has turned out to be an error. */
  noteUnusableAnswer(reason: string): void {
    this.#unusableAnswer ??= reason;
  }

  /** Returns the call that has an id, if a model of this run asked for it. */
  use(id: string): ToolUse | undefined {
    return this.#uses.get(id);
  }

  /** Takes a response, and the calls whose results were in its prompt. */
  hear(calls: Pick<ToolUse, "id" | "tool" | "argumentsJson">[], shown: ToolUse[]): Turn {
    const turn = new Turn(new Set(shown.flatMap((use) => [use.turn, ...use.turn.earlier])));
    for (const use of shown) if (use.turn.uses.every((other) => shown.includes(other))) use.turn.open = undefined;
    for (const call of calls) {
      turn.uses.push({ ...call, turn, calls: [] });
      this.#uses.set(call.id, turn.uses.at(-1)!);
    }
    this.#turns.push(turn);
    return turn;
  }

  /** Runs a tool's code. A turn's calls run one at a time, since in another order a repair would give them other answers. */
  execute<T>(use: ToolUse, body: () => Promise<T>): Promise<T> {
    const result = use.turn.queue.then(async () => {
      this.check();
      if (this.changed(use)) {
        const advice = "Retry a tool only if it was refused, and otherwise pass its result on";
        this.refuse(`${use.tool} was run again after it had changed something through Sluice, and both runs would take effect. ${advice}`);
      }
      try {
        const value = await enclosing.run([...use.turn.enclosing, use], () => startedCalls.run(use.calls, body));
        if (!separate.getStore()) this.#refuseRerun(use);
        return value;
      } catch (error) {
        use.failure = { error };
        throw error;
      } finally {
        startedCalls.getStore()?.push(...use.calls);
      }
    });
    use.turn.queue = result.catch(() => {});
    return this.run.track(`the tool ${use.tool}`, result);
  }

  /**
   * An agent charges and answers. The code that ran it dislikes the answer and runs it again. The new conversation
   * has no charge in it, so its model charges too, perhaps with other words in the arguments.
   */
  #refuseRerun(use: ToolUse): void {
    if (!this.changed(use)) return;
    for (const made of this.#turns.flatMap((turn) => turn.uses)) {
      if (made.tool !== use.tool || use.turn.knows(made.turn) || !this.changed(made)) continue;
      if (startedSeparately(made, use) || sameValue(made.argumentsJson, use.argumentsJson)) {
        const advice = "To retry an agent, give it the messages of its first run. If both are meant, run the agents under separateTasks";
        this.refuse(`an agent called ${use.tool} without knowing that this workflow had already, and both calls would take effect. ${advice}`);
      }
    }
  }

  /** Finds a tool that charged and then failed. Its model is told of a failure, and charges again. */
  #lostWork(): string | undefined {
    const use = this.#turns.flatMap((turn) => turn.uses).find((use) => use.failure && this.changed(use));
    return use && `${use.tool} failed after it had changed something through Sluice: ${describe(use.failure!.error)}`;
  }

  #unfinished(): string | undefined {
    const unasked = this.turnsBegun > 0 || this.starting.size > 0;
    const early = unasked ? "it had not asked its model yet, or its stream was not read, or its prompt or settings were rejected" : undefined;
    const [reason = this.#unusableAnswer ?? early] = [...this.unanswered.values(), ...this.#turns.flatMap((turn) => turn.open?.() ?? [])];
    return reason && `an agent did not finish: ${reason}`;
  }
}

/** Finds where the paths to two calls part. Within one conversation, a model chose both, and not code. */
function startedSeparately(first: ToolUse, second: ToolUse): boolean {
  const [ours, theirs] = [first, second].map((use) => [...use.turn.enclosing, use]);
  const depth = ours.findIndex((use, i) => use !== theirs[i]);
  return depth >= 0 && depth < theirs.length && !theirs[depth].turn.knows(ours[depth].turn);
}
