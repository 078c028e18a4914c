// What a stage is told of the things that it waited for. docs/stages.md is the guide.
import { SluiceError } from "../errors.js";
import * as pb from "../gen/sluice_pb.js";
import { decode, decodeReturned } from "../values/json.js";

/** What has become of a held call or a submitted workflow. */
export interface Ending {
  /** What is FAILED never takes effect, nor does a call that is DROPPED since it had to follow that. PENDING may. */
  state: keyof typeof pb.Ending_State;
  /** Of the tool or the workflow. */
  name: string;
  /** Of a workflow. */
  id: string;
  /** If it is DONE, and neither tooLarge nor resultUnknown. */
  result: unknown;
  tooLarge: boolean;
  /** It is DONE, but its answer was not kept, as of a SQL statement that is part of its commit. */
  resultUnknown: boolean;
  /** Why it has FAILED. */
  reason: string;
}

/** Why a stage, or the handler of a failure, is run. It is the same in every run. */
export class Woke {
  /** Something that it waited for has not come. */
  readonly timedOut: boolean;
  /** The signal's value, if it has one. */
  readonly signal: unknown;
  /** In the order of `after`. */
  readonly children: Ending[];
  /** The workflow whose onFailure this is. */
  readonly failure?: Ending;
  /** The held calls of the run that submitted it, in order, and then each record whose write is not DONE. */
  declare readonly effects: Ending[];
  readonly #effects: Ending[];
  readonly #sawRefusal: () => void;

  /** @internal */
  constructor({ timedOut, signalJson, effects, children, failure }: pb.Woke, sawRefusal: () => void) {
    this.timedOut = timedOut;
    this.signal = signalJson ? decode(signalJson) : undefined;
    this.#effects = effects.map(ending);
    this.#sawRefusal = sawRefusal;
    Object.defineProperty(this, "effects", { enumerable: true, get: () => this.#show(this.#effects) });
    this.children = children.map(ending);
    this.failure = failure && ending(failure);
  }

  /** Whether a call of that tool, or of any, will never take effect: it was refused, given up or dropped. */
  refused(tool?: string | { tool: string }): boolean {
    return (tool ? this.#calls(tool) : this.effects).some(neverTakesEffect);
  }

  /** Returns what the one call of a tool was answered. It throws unless that is known. */
  answer<T = unknown>(tool: string | { tool: string }): T {
    const [{ name, state, tooLarge, resultUnknown, result }, ...others] = this.#calls(tool);
    if (others.length > 0) throw new SluiceError("INVALID", `${name} was called ${1 + others.length} times: use tx.woke.effects`);
    if (state !== "DONE" || tooLarge) throw new SluiceError("INVALID", `this stage has no answer of ${name}, since ${tooLarge ? "that is too large" : `the call is ${state}`}`);
    if (resultUnknown) throw new SluiceError("INVALID", `this stage has no answer of ${name}, since a statement that is part of a commit keeps none: read its rows`);
    return result as T;
  }

  #show(calls: Ending[]): Ending[] {
    if (calls.some(neverTakesEffect)) this.#sawRefusal();
    return calls;
  }

  #calls(tool: string | { tool: string }): Ending[] {
    const name = typeof tool === "string" ? tool : tool.tool;
    const versions = this.#effects.filter((call) => unversioned(call.name) === unversioned(name));
    const exact = versions.filter((call) => call.name === name);
    const calls = exact.length > 0 ? exact : versions; // which another release has called
    if (calls.length === 0) throw new SluiceError("INVALID", `this stage has waited for no held call of ${name}`);
    return this.#show(calls);
  }
}

function unversioned(tool: string): string {
  return tool.replace(/-v([2-9]|[1-9]\d+)$/, "");
}

function neverTakesEffect({ state }: Ending): boolean {
  return state === "FAILED" || state === "DROPPED";
}

function ending({ state, name, workflow, resultJson, tooLarge, resultUnknown, reason }: pb.Ending): Ending {
  return { state: pb.Ending_State[state] as Ending["state"], name, id: workflow, result: decodeReturned(resultJson), tooLarge, resultUnknown, reason };
}
