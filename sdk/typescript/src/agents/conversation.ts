// What the models of one run have asked for, and what came of it. It knows no framework.
import type { Layer } from "../handle/layer.js";
import type { Run } from "../run/run.js";
import { sameButForNulls, sameValue } from "../values/json.js";

/** A model's request for one call of a tool. */
export interface ToolUse {
  readonly id: string;
  readonly turn: Turn;
  /** These two are as the model gave them until the tool is run, and then as the tool was given them. */
  tool: string;
  argumentsJson: string;
  /** Its arguments with their defaults, if the tool is one of an app's functions. */
  validatedJson?: string;
  /** The error of a tool that was to change something, unless that was a refusal. */
  thrown?: { error: unknown };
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

  /**
   * @param earlier the turns of its conversation, which are those whose results its model or an earlier one was shown
   * @param resultIds the id of each result in its prompt
   */
  constructor(
    calls: Pick<ToolUse, "id" | "tool" | "argumentsJson">[],
    readonly earlier: ReadonlySet<Turn>,
    readonly resultIds: readonly string[],
  ) {
    this.uses = calls.map((call) => ({ ...call, turn: this }));
  }

  knows(other: Turn): boolean {
    return other === this || this.earlier.has(other);
  }

  /** Finds a call of its conversation that has thrown, and has not been made again with success. */
  leftUndone(): ToolUse | undefined {
    const uses = [...this.earlier, this].flatMap((turn) => turn.uses);
    const follows = (later: ToolUse, use: ToolUse) => (later.turn === use.turn ? uses.indexOf(later) > uses.indexOf(use) : later.turn.knows(use.turn));
    return uses.find((use) => use.thrown && !use.done && !uses.some((later) => later.done && follows(later, use) && isSameCall(use, later)));
  }

  hasDone(tool: string): boolean {
    return [this, ...this.earlier].some((turn) => turn.uses.some((use) => use.tool === tool && use.done));
  }
}

const byRun = new WeakMap<Run, Conversations>();

export class Conversations {
  /** The arguments that repairToolCall gave, by a call's id and its own. They are null if it gave several. */
  readonly repairs = new Map<string, string | null>();
  /** The layers of separateTasks. */
  readonly separate = new Set<Layer>();
  readonly #uses = new Map<string, { use: ToolUse; caller: object }[]>(); // by id, since some models number the calls of each response from 0
  readonly #entered = new Map<Layer, ToolUse>(); // in the order in which their tools were run

  static of(run: Run): Conversations {
    if (!byRun.has(run)) byRun.set(run, new Conversations());
    return byRun.get(run)!;
  }

  /** Returns the last call with an id that an agent of one tx has asked for. */
  use(id: string, caller: object): ToolUse | undefined {
    return this.#uses.get(id)?.findLast((asked) => asked.caller === caller)?.use;
  }

  /** Returns the call of this run whose result is the last with an id in a prompt. An id that the call's own prompt had as often is history. */
  shown(id: string, resultIds: readonly string[], last?: Turn): ToolUse | undefined {
    const uses = (this.#uses.get(id) ?? []).map(({ use }) => use);
    const countIn = (ids: readonly string[]) => ids.filter((each) => each === id).length;
    return uses.findLast(({ turn }) => last?.knows(turn)) ?? uses.findLast(({ turn }) => countIn(resultIds) > countIn(turn.resultIds));
  }

  hear(turn: Turn, caller: object): void {
    for (const use of turn.uses) this.#uses.set(use.id, [...(this.#uses.get(use.id) ?? []), { use, caller }]);
  }

  enter(use: ToolUse, layer: Layer): void {
    this.#entered.set(layer, use);
  }

  isSeparate({ chain }: Layer): boolean {
    return chain.some((layer) => this.separate.has(layer));
  }

  /** Reports whether a call has changed something, and its agent or a caller of that has then thrown. */
  isDropped(use: ToolUse): boolean {
    return hasChanged(use) && use.done!.layer!.chain.some((layer) => layer.dropped);
  }

  /** Finds the same call earlier in its conversation, if that has made a change which stands. The gateway judges the repeat at the commit. */
  standingTwin(use: ToolUse): ToolUse | undefined {
    const twin = [...this.#entered.values()].findLast((made) => hasChanged(made) && !this.isDropped(made) && use.turn.knows(made.turn) && mayBeSameCall(made, use));
    twin?.done!.layer!.reportRepeat(use.tool, isSameCall(twin, use) ? undefined : "which of its members are null");
    return twin;
  }

  /**
   * An agent charges and answers. The code that ran it dislikes the answer and runs it again. The new conversation
   * has no charge in it, so its model charges too, perhaps with other words in the arguments.
   */
  isARerun(use: ToolUse): boolean {
    if (!hasChanged(use) || this.isSeparate(use.done!.layer!)) return false;
    const unknown = [...this.#entered.values()].filter((made) => made.tool === use.tool && !use.turn.knows(made.turn) && hasChanged(made) && !this.isDropped(made));
    return unknown.some((made) => mayBeSameCall(made, use) || this.#startedSeparately(made, use));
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

/** The given arguments are the same although a default is a new id each time. The validated ones are although one call spells a default. */
function isSameCall(a: ToolUse, b: ToolUse): boolean {
  return a.tool === b.tool && (sameValue(a.argumentsJson, b.argumentsJson) || (!!a.validatedJson && !!b.validatedJson && sameValue(a.validatedJson, b.validatedJson)));
}

/** Other nulls are the same request to a charge, and another to a patch. */
function mayBeSameCall(a: ToolUse, b: ToolUse): boolean {
  return isSameCall(a, b) || (a.tool === b.tool && sameButForNulls(a.validatedJson ?? a.argumentsJson, b.validatedJson ?? b.argumentsJson));
}
