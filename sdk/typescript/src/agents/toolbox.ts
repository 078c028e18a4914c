// Runs each call of an agent's tool as a function, with a tx of its own, and says what its model is told.
import { isDeepStrictEqual } from "node:util";
import { asSchema, parsePartialJson, type Tool, type ToolExecutionOptions } from "ai";
import { Turns } from "../context.js";
import { BadKey, CallError, causeOf, describe, Fail, MissingTx, Refused, RefusedError } from "../errors.js";
import type { TxHandle } from "../handle/handle.js";
import { explain, heldIn, withExplanations } from "../handle/held.js";
import { onSluicesBehalf } from "../handle/unadapted.js";
import { Placeholder } from "../run/answer.js";
import type { Tx } from "../run/tx.js";
import { decode, encode, snapshot } from "../values/json.js";
import { Agent } from "./agent.js";
import { Conversations, hasChanged, type ToolUse } from "./conversation.js";
import { type Goal, notFinal, nothingChanged } from "./model.js";

const notMadeAgain = "Not made again. You made this very call earlier, and this is what it returned then.";

export const marks = Symbol("how a tool is run");
export type Marked = Tool & { [marks]?: Marks };

export interface Marks {
  kind: "sluice" | "recorded" | "pure";
  repeat?: boolean;
  changesNothing?: boolean;
  /** Its name in the cluster's configuration, which may say repeat too. An agent may know it by another. */
  listedAs?: string;
  /** Resolves with what a function's own schema makes of a model's arguments. */
  validate?: (given: any) => Promise<unknown>;
}

const ownTx = Symbol("the tx of one call of a tool");
const taken = new WeakSet<Tx>(); // by txOf. A tool that never asks for its tx changes nothing through Sluice

/** Returns options, for a tool or for prepareStep, in which txOf finds a tx. */
export function withTx<T>(options: T, tx: Tx): T {
  return { ...options, [ownTx]: tx };
}

/** Returns the tx of one call of a tool of your own, from the second argument of its execute. It also takes the argument of prepareStep. */
export function txOf(options: object): Tx {
  if (ownTx in options) {
    taken.add(options[ownTx] as Tx);
    return options[ownTx] as Tx;
  }
  throw new MissingTx("this tool has no tx: pass its agent's settings through recorded(tx, settings). A recordedTool is a step, and gets none");
}

/** Stands as the needsApproval of Sluice's own tools. An error there ends an agent, where one from execute would only be shown to its model. */
export function needsAdapter(): never {
  throw new MissingTx("an agent with Sluice's tools needs a tx, or half of its work could commit: pass its settings through recorded(tx, settings)");
}

/** What a model is told of a call that did nothing. */
class Refusal {
  constructor(
    readonly error: string,
    readonly status?: number,
    readonly body?: unknown,
  ) {}
}

/** What a model is told of a call that it has made before. */
class Repeat {
  constructor(readonly result: unknown) {}
}

/** The tools of one agent's settings. */
export class Toolbox {
  readonly #conversations: Conversations;
  readonly #turns = new Turns((earlier) => earlier); // in another order, a repair would give a turn's calls other answers

  constructor(
    private readonly caller: TxHandle,
    private readonly goal: Goal,
    private readonly repeatable: ReadonlySet<string>,
  ) {
    this.#conversations = Conversations.of(caller.state);
  }

  adapt(name: string, tool: Marked): Tool {
    if (typeof tool === "function") throw new TypeError(`the tool ${name} is a function: give an app's functions as tools: tools(${name})`);
    if (!tool.execute && (tool.type === "provider" || !(this.goal.finalTools.has(name) || this.caller.submitted))) return tool;

    const execute = (input: unknown, options: ToolExecutionOptions) =>
      onSluicesBehalf(() => this.#turns.take(() => this.#execute(name, tool, input, options).catch((error) => this.#refusalOf(error))));
    const toModelOutput: Tool["toModelOutput"] = async (call) => {
      const [output, use] = [await present(tool, call), this.#conversations.use(call.toolCallId, this.caller)];
      if (use) [use.output, use.refused] = [output, call.output instanceof Refusal];
      return output;
    };
    return { ...tool, needsApproval: undefined, execute, toModelOutput } as Tool;
  }

  async #execute(name: string, tool: Marked, input: unknown, options: ToolExecutionOptions): Promise<unknown> {
    const [conversations, { state }] = [this.#conversations, this.caller];
    const use = conversations.use(options.toolCallId, this.caller) ?? state.refuse(`${name} was called, but no model of this run had asked for it`);
    if (hasChanged(use)) {
      const advice = "Retry a tool only if it was refused, and otherwise pass its result on";
      state.refuse(`${name} was run again after it had changed something through Sluice, and both runs would take effect. ${advice}`);
    }
    const agent = Agent.on(this.caller);
    const tx = await agent.tx;
    const { missing } = agent;
    agent.missing = () => `its tool ${name} is running. A tool uses its own tx, as in execute: (input, options) => charge(txOf(options), input)`;
    const running = tx.lend(`the tool ${name}`, async () => {
      const isOurs = tool[marks]?.kind === "sluice";
      const given = isOurs ? exactly(use.argumentsJson, input) : await argumentsOf(conversations, use, name, tool, input);
      [use.tool, use.argumentsJson] = [name, encode(given, `the arguments of ${name}`)];
      const { misfit, json } = await validated(tool, given);
      use.validatedJson = json;
      const listed = tool[marks]?.listedAs ? state.listed(tool[marks].listedAs) : undefined;
      const repeat = this.repeatable.has(name) || tool[marks]?.repeat || listed?.repeat;
      const twin = repeat ? undefined : conversations.standingTwin(use);
      if (twin) {
        use.done = { value: twin.done!.value };
        return new Repeat(use.done.value);
      }
      const body = async (own: TxHandle) => {
        conversations.enter(use, own.layer);
        try {
          return { layer: own.layer, value: await this.#run(own, use, tool, isOurs ? given : input, options) };
        } catch (error) {
          if (taken.has(own) && !tool[marks]?.changesNothing && !misfit && !isAnAnswer(error)) use.thrown = { error };
          throw error;
        }
      };
      const done = await tx.enter(`the tool ${name}`, body, repeat || conversations.isSeparate(tx.layer));
      if (!(done.value instanceof Refusal)) use.done = done;
      if (!repeat && conversations.isARerun(use)) {
        const advice = "To retry an agent, give it the messages of its first run. If both are meant, run the agents under separateTasks";
        state.refuse(`an agent called ${name} without knowing that this workflow had already, and both calls would take effect. ${advice}`);
      }
      return done.value;
    });
    const result = await running.finally(() => (agent.missing = missing));
    if (agent.last?.pauses.length === 0 && !notFinal(this.goal, use.turn)) await agent.finish();
    return result;
  }

  async #run(tx: TxHandle, use: ToolUse, tool: Marked, input: unknown, options: ToolExecutionOptions): Promise<unknown> {
    const [kind, args] = [tool[marks]?.kind, decode(use.argumentsJson)];
    const asks = typeof tool.needsApproval === "function" ? tool.needsApproval !== needsAdapter && (await tool.needsApproval(input, options)) : tool.needsApproval;
    const denial = asks ? askApproval(tx, use.tool, args) : undefined;
    if (denial) return new Refusal(denial);
    if (!tool.execute) return this.goal.finalTools.has(use.tool) ? null : tx.pause({ result_of: use.tool, arguments: args });
    if (kind === "recorded" || kind === "pure") {
      return tx.record({ name: `tool ${use.tool}`, inputJson: encode([use.id, args], use.tool), pure: kind === "pure", fn: () => lastOf(tool.execute!(input, options)) });
    }
    const value = await lastOf(tool.execute(input, withTx(options, tx)));
    const isForCode = this.goal.finalTools.has(use.tool) || tool.toModelOutput; // which would take the notice for data
    const held = value instanceof Placeholder ? [value] : isForCode ? [] : heldIn(value, tx.state.calls);
    tx.state.explained.push(...held);
    return value instanceof Placeholder ? explain(value) : withExplanations(value, held);
  }

  #refusalOf(error: unknown): Refusal {
    const { state } = this.caller;
    if (error instanceof MissingTx || error instanceof Fail) state.decline(error); // the SDK would only tell the model of a mistake in the program, or of a final no
    state.check(); // which throws if the tool had changed something
    // Nothing that a model can mend, so the workflow is tried again.
    if (causeOf(error)?.retryable && !causeOf(error)?.raised) state.abort(error);
    const message = `${describe(error)}. ${nothingChanged}`;
    if (error instanceof RefusedError) return new Refusal(message, error.status || undefined, error.body ?? undefined);
    if (error instanceof Refused) return new Refusal(message, undefined, error.data ?? undefined);
    if (error instanceof CallError || error instanceof BadKey) return new Refusal(message);
    throw error;
  }
}

function isAnAnswer(error: unknown): boolean {
  return error instanceof CallError ? !causeOf(error)?.raised : [Refused, RefusedError, BadKey].some((kind) => error instanceof kind);
}

/** Arguments that do not fit are the model's mistake, and their function never starts. */
async function validated(tool: Marked, given: unknown): Promise<{ misfit?: boolean; json?: string }> {
  const validate = tool[marks]?.validate;
  if (!validate) return {};
  const spell = (value: unknown) => ({ json: encode(value, "the arguments") });
  return validate(snapshot(given)).then(spell, () => ({ misfit: true })).catch(() => ({})); // a schema may make what has no JSON
}

/** A tool may yield preliminary results. Only its last is kept. */
async function lastOf(returned: unknown): Promise<unknown> {
  const result: any = await returned;
  if (!result?.[Symbol.asyncIterator]) return result;
  let last;
  for await (last of result);
  return last;
}

/** Returns undefined if the person's answer is true, and otherwise what to tell the model. */
function askApproval(tx: TxHandle, tool: string, args: unknown): string | undefined {
  if (!tx.submitted) tx.state.refuse(`the agent was interrupted for an approval of ${tool}, and only a submitted workflow can pause`);
  const answer = tx.pause({ approve: tool, arguments: args });
  return answer === true ? undefined : (typeof answer === "string" && answer) || "The call was denied.";
}

/** The SDK's parser rounds 64-bit numbers, and keeps the last of two members that have the same name. */
function exactly(text: string, parsed: unknown): unknown {
  let own;
  try {
    own = JSON.parse(text);
  } catch {
    return parsed; // repairToolCall has mended it
  }
  const names = (json: string) => [...json.matchAll(/"(?:[^"\\]|\\.)*"\s*(:)?/g)].filter((match) => match[1]).length;
  if (names(text) !== names(JSON.stringify(own))) throw new Refused("The arguments have the same name twice");
  return isDeepStrictEqual(own, parsed) ? decode(text) : parsed;
}

/**
 * Returns the arguments from which a tool's input was made, for a person or for a step's key. They are the model's if
 * those fit the tool. Otherwise repairToolCall has replaced them. The input is the last resort, since a default in it may differ in each run.
 */
async function argumentsOf(conversations: Conversations, use: ToolUse, name: string, tool: Tool, input: unknown): Promise<unknown> {
  if (use.tool === name && (await fits(tool, use.argumentsJson))) return decode(use.argumentsJson);
  const repaired = conversations.repairs.get(JSON.stringify([use.id, use.argumentsJson]));
  return repaired && (await fits(tool, repaired)) ? decode(repaired) : asJson(input);
}

async function fits(tool: Tool, text: string): Promise<boolean> {
  try {
    const [{ validate }, { state, value }] = [asSchema(tool.inputSchema), await parsePartialJson(text)]; // the SDK's parser rejects more than JSON.parse
    return state === "successful-parse" && (!validate || (await validate(value)).success);
  } catch {
    return false;
  }
}

/** A schema may have made values that JSON lacks, such as a Date or a Set. */
function asJson(value: any): unknown {
  if (value === null || typeof value !== "object") return value;
  if (typeof value.toJSON === "function") return asJson(value.toJSON());
  if (value[Symbol.iterator]) return Array.from(value, asJson);
  return Object.fromEntries(Object.entries(value).map(([name, member]) => [name, asJson(member)]));
}

async function present(tool: Marked, call: Parameters<NonNullable<Tool["toModelOutput"]>>[0]): Promise<any> {
  const { output } = call;
  if (output instanceof Refusal) return { type: "error-text", value: encode({ error: output.error, status: output.status, body: output.body }, "a refusal") };
  if (output instanceof Repeat) {
    const isPlain = tool[marks]?.kind === "sluice" && !tool.toModelOutput;
    const result = isPlain ? output.result : (await present(tool, { ...call, output: output.result })).value;
    return { type: "text", value: encode({ repeat: notMadeAgain, result: result ?? null }, "a tool's result") };
  }
  if (tool.toModelOutput) return tool.toModelOutput(call);
  if (typeof output === "string") return { type: "text", value: output };
  if (tool[marks]?.kind === "sluice") return { type: "text", value: encode(output ?? null, "a tool's result") }; // which rounds no number
  return { type: "json", value: JSON.parse(JSON.stringify(output) ?? "null") };
}
