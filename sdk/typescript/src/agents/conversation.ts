// What the models of one run have asked for, and what came of it. It knows no framework.
import type { Layer } from "../handle/layer.js";
import type { Run } from "../run/run.js";
import { sameJson, sameValue } from "../values/json.js";

/** A model's request for one call of a tool. */
export interface ToolUse {
  readonly id: string;
  readonly turn: Turn;
  /** These two are as the model gave them until the tool is run, and then as the tool was given them. */
  tool: string;
  argumentsJson: string;
  /** Is set once the tool has returned. It has no layer if the call was not made again. */
  done?: { value: unknown; layer?: Layer };
  /** It did nothing, and output says why. */
  refused?: boolean;
  /** What the model is to be shown. */
  output?: unknown;
}

/** One response of a model. */
export class Turn {
  readonly uses: ToolUse[];

  /** @param earlier the turns of its conversation, which are those whose results its model or an earlier one was shown */
  constructor(
    calls: Pick<ToolUse, "id" | "tool" | "argumentsJson">[],
    readonly earlier: ReadonlySet<Turn>,
  ) {
    this.uses = calls.map((call) => ({ ...call, turn: this }));
  }

  knows(other: Turn): boolean {
    return other === this || this.earlier.has(other);
  }

  hasDone(tool: string): boolean {
    return [this, ...this.earlier].some((turn) => turn.uses.some((use) => use.tool === tool && use.done));
  }
}

const byRun = new WeakMap<Run, Conversations>();

export class Conversations {
  /** The arguments that repairToolCall gave, by a call's id and its own. They are null if it gave several. */
  readonly repairs = new Map<string, string | null>();
  /** The layers of separateTasks, and of the agents that have thrown. */
  readonly separate = new Set<Layer>();
  readonly dropped = new Set<Layer>();
  readonly #latest = new Map<string, ToolUse>(); // by id, since some models reuse ids
  readonly #entered = new Map<Layer, ToolUse>(); // in the order in which their tools were run

  static of(run: Run): Conversations {
    if (!byRun.has(run)) byRun.set(run, new Conversations());
    return byRun.get(run)!;
  }

  /** Returns the call that has an id, if a model of this run asked for it. */
  use(id: string): ToolUse | undefined {
    return this.#latest.get(id);
  }

  hear(turn: Turn): void {
    for (const use of turn.uses) this.#latest.set(use.id, use);
  }

  enter(use: ToolUse, layer: Layer): void {
    this.#entered.set(layer, use);
  }

  isSeparate({ chain }: Layer): boolean {
    return chain.some((layer) => this.separate.has(layer));
  }

  /** Reports whether a call has changed something, and its agent has then thrown. */
  isDropped(use: ToolUse): boolean {
    return hasChanged(use) && use.done!.layer!.chain.some((layer) => this.dropped.has(layer));
  }

  /** Finds the same call earlier in its conversation, if that has made a change which stands. */
  async standingTwin(use: ToolUse, now: Layer): Promise<ToolUse | undefined> {
    const twin = [...this.#entered.values()].findLast((made) => hasChanged(made) && use.turn.knows(made.turn) && isSameCall(made, use));
    const layer = twin?.done?.layer;
    if (!layer) return undefined;
    if (layer.effects().some((effect) => !effect.repeat)) return twin;
    // It has only written records. If a later call has changed those it is run again, so that "open, close, open" ends open.
    for (const { collection, key, document } of layer.written.values()) {
      if (!sameJson(document, await now.current(collection, key))) return undefined;
    }
    return layer.written.size > 0 ? twin : undefined;
  }

  /**
   * An agent charges and answers. The code that ran it dislikes the answer and runs it again. The new conversation
   * has no charge in it, so its model charges too, perhaps with other words in the arguments.
   */
  isARerun(use: ToolUse): boolean {
    if (!hasChanged(use) || this.isSeparate(use.done!.layer!)) return false;
    const unknown = [...this.#entered.values()].filter((made) => made.tool === use.tool && !use.turn.knows(made.turn) && hasChanged(made) && !this.isDropped(made));
    return unknown.some((made) => isSameCall(made, use) || this.#startedSeparately(made, use));
  }

  /** Finds where the paths to two calls part. Within one conversation, a model chose both, and not code. */
  #startedSeparately(first: ToolUse, second: ToolUse): boolean {
    const [ours, theirs] = [first, second].map((use) => use.done!.layer!.chain.flatMap((layer) => this.#entered.get(layer) ?? []));
    const depth = ours.findIndex((use, i) => use !== theirs[i]);
    return depth >= 0 && depth < theirs.length && !theirs[depth].turn.knows(ours[depth].turn);
  }
}

export function hasChanged({ done }: ToolUse): boolean {
  return !!done?.layer && done.layer.written.size + done.layer.effects().length > 0;
}

function isSameCall(a: ToolUse, b: ToolUse): boolean {
  return a.tool === b.tool && sameValue(a.argumentsJson, b.argumentsJson);
}
