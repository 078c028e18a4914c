/**
 * Makes an agent of the Vercel AI SDK a part of the workflow that runs it. docs/frameworks.md is the guide.
 *
 *     await generateText(recorded({ model, prompt, tools: tools(getStock, setStock), stopWhen: stepCountIs(8) }));
 *
 * @module
 */
import { AsyncLocalStorage } from "node:async_hooks";
import { isDeepStrictEqual } from "node:util";
import { asSchema, jsonSchema, type LanguageModel, parsePartialJson, type Tool, type ToolExecutionOptions, type ToolSet } from "ai";
import { Agents, type ToolUse } from "./agents.js";
import { abortTool, nothingChanged, recordModel } from "./ai_model.js";
import type { Client } from "./client.js";
import { trackRuns } from "./current.js";
import { AbortedError, BadKey, CallError, describe, Refused, RefusedError, SluiceError } from "./errors.js";
import type { HostedFunction } from "./functions.js";
import { decode, encode } from "./json.js";
import { requireRun } from "./provisional.js";
import { jsonSchemaOf } from "./schema.js";
import type { StepOptions } from "./steps.js";
import { Placeholder } from "./tx.js";
import { adaptedTools, forgetToolCall, unwatched } from "./unadapted.js";

export { separateTasks } from "./agents.js";

trackRuns();

const kind = Symbol("how a tool is run");
type Marked = Tool & { [kind]?: "sluice" | "recorded" | "pure" };

/** Makes tools of an app's functions. */
export function tools(...functions: HostedFunction<any, any>[]): ToolSet {
  const entries = functions.map((fn) => {
    const { $schema: _, $defs, ...own } = jsonSchemaOf(fn.schema, `the input of ${fn.tool}`);
    const isObject = own.type === "object";
    const schema = { ...(isObject ? own : { type: "object", properties: { input: own }, required: ["input"] }), $defs };
    return [fn.tool, sluiceTool(fn.description, schema, (input) => fn(isObject ? input : input.input))];
  });
  return Object.fromEntries(entries);
}

/** Returns the tools of the cluster's configuration, or those named. */
export function catalogTools(client: Client, names = client.tools.map((tool) => tool.name)): ToolSet {
  const entries = names.map((name) => {
    const tool = client.tools.find((tool) => tool.name === name);
    if (!tool) throw new SluiceError("UNKNOWN_TOOL", `the catalog has no ${name}, only ${client.tools.map((tool) => tool.name).join(", ")}`);
    // A model that has seen its first call may make the same one again.
    const call = (input: object) => requireRun(`the tool ${name}`).call(name, input, { repeat: true });
    return [name, sluiceTool(tool.description, { type: "object", properties: {}, ...tool.schema }, call)];
  });
  return Object.fromEntries(entries);
}

/**
 * Makes each call of a tool a step. Use it for one that is slow or costly. A later run may skip the tool,
 * so it must leave nothing behind but its result, which must be plain data.
 */
export function recordedTool<T extends Tool>(tool: T, { pure }: StepOptions = {}): T {
  return { ...tool, [kind]: pure ? "pure" : "recorded" };
}

const watched = new AsyncLocalStorage<boolean>();

function sluiceTool(description: string, schema: object, call: (input: any) => Promise<unknown>): Marked {
  const execute = (input: unknown) => {
    if (watched.getStore()) return watched.run(false, call, input);
    const error = new SluiceError("INVALID", "an agent with Sluice's tools needs its settings to pass through recorded(), or half of its work could commit");
    return requireRun("an agent with Sluice's tools").abort(error); // the SDK would only tell the model of an error
  };
  adaptedTools.add(execute);
  return { [kind]: "sluice", description, inputSchema: jsonSchema(schema), execute };
}

interface Output {
  parseCompleteOutput(...args: any[]): Promise<unknown>;
}

interface Settings {
  model: LanguageModel;
  tools?: ToolSet;
  prepareStep?: (options: any) => any;
  experimental_prepareStep?: (options: any) => any;
  output?: Output;
  experimental_output?: Output;
  experimental_repairToolCall?: (options: any) => any;
}

/** How an agent may end. */
export interface RecordedOptions {
  /** The tools at which stopWhen ends the agent. The workflow commits if every call of that turn succeeded. */
  finalTools?: string[];
}

/**
 * Returns settings for generateText, streamText or a ToolLoopAgent, under which model requests
 * are recorded steps, and the workflow commits only if the agent finishes. Call it inside the workflow.
 */
export function recorded<const S extends Settings>(settings: S, { finalTools = [] }: RecordedOptions = {}): S {
  const agents = Agents.of(requireRun("recorded"));
  const [final, inWorkflow] = [new Set(finalTools), AsyncLocalStorage.snapshot()];
  const start = {};
  // A stream's callbacks may run in the context of whoever reads it.
  const ask = <T>(request: () => T): T => (agents.starting.delete(start), inWorkflow(request));
  const record = (given: LanguageModel) => {
    const model = recordModel(given, agents, final);
    const bound: typeof model = { ...model, doGenerate: (r) => ask(() => model.doGenerate(r)), doStream: (r) => ask(() => model.doStream(r)) };
    ours.add(bound);
    return bound;
  };
  const prepareStep = async (options: unknown) => {
    agents.starting.delete(start);
    agents.turnsBegun++;
    const prepared = await (settings.prepareStep ?? settings.experimental_prepareStep)?.(options);
    return prepared?.model && !ours.has(prepared.model) ? { ...prepared, model: record(prepared.model) } : prepared;
  };
  const own = Object.entries(settings.tools ?? {}).map(([name, tool]) => [name, watch(agents, name, tool, final.has(name), inWorkflow)]);
  const tools = { ...Object.fromEntries(own), [abortTool]: abortWorkflow(agents) };
  // By default streamText prints every error. A pause or an abort is the workflow's to report.
  const onError = ({ error }: { error: unknown }) => void (error instanceof AbortedError || console.error(error));
  const output = settings.output ?? settings.experimental_output;
  // The SDK checks a model's version before all else. If it then rejects the prompt or a setting, it calls nothing of the adapter's.
  const model = Object.defineProperty(record(settings.model), "specificationVersion", { enumerable: false, get: () => (agents.starting.add(start), "v3") });
  const repair = settings.experimental_repairToolCall && { experimental_repairToolCall: watchRepair(agents, settings.experimental_repairToolCall) };
  return { onError, ...settings, model, tools, prepareStep, ...repair, ...(output && { output: watchOutput(agents, output) }) };
}

function watchRepair(agents: Agents, repair: (options: any) => any) {
  return async (options: any) => {
    const key = JSON.stringify([options.toolCall.toolCallId, options.toolCall.input]);
    const call = await repair(options);
    if (call) agents.repairs.set(key, agents.repairs.has(key) && agents.repairs.get(key) !== call.input ? null : call.input);
    return call;
  };
}

/** An answer that does not fit the output's schema ends the agent with an error, after its last response has been heard. */
function watchOutput(agents: Agents, output: Output): Output {
  const parseCompleteOutput = async (...args: unknown[]) => {
    try {
      return await output.parseCompleteOutput(...args);
    } catch (error) {
      agents.noteUnusableAnswer(describe(error));
      throw error;
    }
  };
  return Object.assign(Object.create(output), { parseCompleteOutput });
}

const ours = new WeakSet<object>();

function abortWorkflow(agents: Agents): Tool {
  return {
    description: "Undo everything done so far, and stop. Use it if the task cannot be completed: when you give your final answer, all your calls take effect.",
    inputSchema: jsonSchema({ type: "object", required: ["reason"], properties: { reason: { type: "string" } } }),
    execute: () => agents.check(), // which throws, since the response has aborted the run already
  };
}

/** What a model is told of a call that did nothing. */
class Refusal {
  constructor(
    readonly error: string,
    readonly status?: number,
    readonly body?: unknown,
  ) {}
}

function watch(agents: Agents, name: string, tool: Marked, final: boolean, inWorkflow: <T>(fn: () => T) => T): Tool {
  if (typeof tool === "function") throw new TypeError(`the tool ${name} is a function: give an app's functions as tools: tools(${name})`);
  if (!tool.execute && (tool.type === "provider" || !(final || agents.run.submitted))) return tool;

  const run = async (use: ToolUse, input: unknown, options: ToolExecutionOptions) => {
    const given = () => argumentsOf(agents, use, name, tool, input);
    const asks = typeof tool.needsApproval === "function" ? await tool.needsApproval(input, options) : tool.needsApproval;
    const denial = asks ? askApproval(agents, name, await given()) : undefined;
    if (denial) return new Refusal(denial);
    let value: unknown = null;
    if (tool[kind] === "sluice") value = await watched.run(true, () => tool.execute!(exactly(use.argumentsJson, input), options));
    else if (tool.execute) value = await runOwn(agents, use, name, tool, input, options);
    else if (!final) value = agents.run.pause({ result_of: name, arguments: await given() });
    use.succeeded = true;
    return value instanceof Placeholder ? describeHeld(value) : value;
  };

  const execute = (input: unknown, options: ToolExecutionOptions) => {
    forgetToolCall(options);
    const use = agents.use(options.toolCallId) ?? agents.refuse(`${name} was called, but no model of this run had asked for it`);
    return inWorkflow(() => agents.execute(use, () => run(use, input, options))).catch((error) => refusalOf(agents, error));
  };

  adaptedTools.add(execute);

  const toModelOutput: Tool["toModelOutput"] = async (call) => {
    const output = await present(tool, call);
    const use = agents.use(call.toolCallId);
    if (use) [use.output, use.refused] = [output, call.output instanceof Refusal];
    return output;
  };
  return { ...tool, needsApproval: undefined, execute, toModelOutput } as Tool;
}

/** Runs a tool that is not Sluice's. It is workflow code, unless its author has made it a step. */
async function runOwn(agents: Agents, use: ToolUse, name: string, tool: Marked, input: unknown, options: ToolExecutionOptions): Promise<unknown> {
  const call = async () => lastOf(await unwatched(tool.execute!).call(tool, input, options));
  if (!tool[kind]) return call();
  return agents.run.step(`tool ${name}`, [use.id, await argumentsOf(agents, use, name, tool, input)], call, { pure: tool[kind] === "pure" });
}

/** A tool may yield preliminary results. Only its last is kept. */
async function lastOf(result: any): Promise<unknown> {
  if (!result?.[Symbol.asyncIterator]) return result;
  let last;
  for await (last of result);
  return last;
}

/** Returns undefined if the person's answer is true, and otherwise what to tell the model. */
function askApproval(agents: Agents, tool: string, args: unknown): string | undefined {
  if (!agents.run.submitted) agents.refuse(`the agent was interrupted for an approval of ${tool}, and only a submitted workflow can pause`);
  const answer = agents.run.pause({ approve: tool, arguments: args });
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
async function argumentsOf(agents: Agents, use: ToolUse, name: string, tool: Tool, input: unknown): Promise<unknown> {
  if (use.tool === name && (await fits(tool, use.argumentsJson))) return decode(use.argumentsJson);
  const repaired = agents.repairs.get(JSON.stringify([use.id, use.argumentsJson]));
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

function refusalOf(agents: Agents, error: unknown): Refusal {
  // Nothing that a model can mend, so the workflow is tried again.
  if (error instanceof CallError && error.cause.retryable && !error.cause.raised) agents.run.abort(error);
  const message = `${describe(error)}. ${nothingChanged}`;
  if (error instanceof RefusedError) return new Refusal(message, error.status || undefined, error.body ?? undefined);
  if (error instanceof Refused) return new Refusal(message, undefined, error.data ?? undefined);
  if (error instanceof CallError || error instanceof BadKey) return new Refusal(message);
  throw error;
}

async function present(tool: Marked, call: Parameters<NonNullable<Tool["toModelOutput"]>>[0]): Promise<any> {
  const { output } = call;
  if (output instanceof Refusal) return { type: "error-text", value: encode({ ...output }, "a refusal") };
  if (tool.toModelOutput) return tool.toModelOutput(call);
  if (typeof output === "string") return { type: "text", value: output };
  if (tool[kind] === "sluice") return { type: "text", value: encode(output ?? null, "a tool's result") }; // which rounds no number
  return { type: "json", value: JSON.parse(JSON.stringify(output) ?? "null") };
}

function describeHeld(held: Placeholder): string {
  return `Held: this takes effect when you finish. In a later held call, ${held} stands for its result, and ${held.ref("FIELD")} for one field of it.`;
}
