/**
 * Makes an agent of the Vercel AI SDK a part of the workflow that runs it. docs/frameworks.md is the guide.
 *
 *     await generateText(recorded(tx, { model, prompt, tools: tools(getStock, setStock), stopWhen: stepCountIs(8) }));
 *
 * @module
 */
import { jsonSchema, type LanguageModel, type Tool, type ToolSet } from "ai";
import { Agent } from "./agents/agent.js";
import { Conversations } from "./agents/conversation.js";
import { abortTool, type Goal, recordModel } from "./agents/model.js";
import { type Marked, type Marks, marks, needsAdapter, Toolbox, txOf, withTx } from "./agents/toolbox.js";
import type { HostedFunction } from "./app/functions.js";
import { AbortedError, SluiceError } from "./errors.js";
import { handleOf, type TxHandle } from "./handle/handle.js";
import type { Tx } from "./run/tx.js";
import { jsonSchemaOf, parse } from "./values/schema.js";
import type { Client } from "./worker/client.js";

export { txOf };

/** Makes tools of an app's functions. */
export function tools(...functions: HostedFunction<any, any>[]): ToolSet {
  const entries = functions.map((fn) => {
    const { $schema: _, $defs, ...own } = jsonSchemaOf(fn.schema, `the input of ${fn.tool}`);
    const isObject = own.type === "object";
    const schema = { ...(isObject ? own : { type: "object", properties: { input: own }, required: ["input"] }), $defs };
    const inputOf = (given: any) => (isObject ? given : given.input);
    const more = { changesNothing: fn.changesNothing, listedAs: fn.isConfigured ? fn.tool : undefined, validate: async (given: unknown) => parse(fn.schema, inputOf(given)) };
    return [fn.tool, sluiceTool(fn, schema, (tx, given) => fn(tx, inputOf(given)), more)];
  });
  return Object.fromEntries(entries);
}

/** Returns the tools of the cluster's configuration, or those named. */
export function catalogTools(client: Client, names = client.tools.map((tool) => tool.name)): ToolSet {
  const entries = names.map((name) => {
    const tool = client.tools.find((tool) => tool.name === name);
    if (!tool) throw new SluiceError("UNKNOWN_TOOL", `the catalog has no ${name}, only ${client.tools.map((tool) => tool.name).join(", ")}`);
    return [name, sluiceTool(tool, { type: "object", properties: {}, ...tool.schema }, (tx, input) => tx.call(name, input))];
  });
  return Object.fromEntries(entries);
}

function sluiceTool({ description, repeat }: { description: string; repeat?: boolean }, schema: object, call: (tx: Tx, input: any) => Promise<unknown>, more?: Partial<Marks>): Marked {
  return { [marks]: { kind: "sluice", repeat, ...more }, description, inputSchema: jsonSchema(schema), needsApproval: needsAdapter, execute: (input, options) => call(txOf(options), input) };
}

/**
 * Makes each call of a tool a step. Use it for one that is slow or costly. A later run may skip the tool,
 * so it must leave nothing behind but its result, which must be plain data.
 */
export function recordedTool<T extends Tool>(tool: T, { pure }: { pure?: boolean } = {}): T {
  return { ...tool, [marks]: { kind: pure ? "pure" : "recorded" } };
}

/**
 * Says that the agents which fn runs have different tasks, so each may make a change that another has made.
 * Otherwise the second is taken for a retry of the first, and aborts the workflow.
 */
export function separateTasks<T>(tx: Tx, fn: (tx: Tx) => T): Promise<Awaited<T>> {
  const caller = handleOf(tx, "await separateTasks(tx, (tx) => …)");
  const body = (own: TxHandle) => {
    Conversations.of(own.state).separate.add(own.layer);
    return fn(own);
  };
  return caller.lend("separateTasks", () => caller.enter("separateTasks", body));
}

interface Settings {
  model: LanguageModel;
  tools?: ToolSet;
  prepareStep?: (options: any) => any;
  experimental_prepareStep?: (options: any) => any;
  output?: Goal["output"];
  experimental_output?: Goal["output"];
  experimental_repairToolCall?: (options: any) => any;
}

/** A tool's name, or the function of an app that it was made of. */
type ToolName = string | { readonly tool: string };

/** How an agent may end, and what it may repeat. */
export interface RecordedOptions {
  /** The tools at which stopWhen ends the agent. It has finished if every call of that turn succeeded. */
  finalTools?: ToolName[];
  /** The agent has not finished unless a call of each of these has succeeded. */
  require?: ToolName[];
  /** These are run again if the model repeats a call that has changed something. It is otherwise given the first result. */
  repeat?: ToolName[];
}

/**
 * Returns settings for generateText, streamText or a ToolLoopAgent, under which model requests are recorded
 * steps. From its start the agent has tx to itself, and gives it back only when it has finished.
 */
export function recorded<const S extends Settings>(tx: Tx, settings: S, options: RecordedOptions = {}): S {
  const caller = handleOf(tx, "recorded(tx, settings)");
  const given = settings.tools ?? {};
  const named = (option: keyof RecordedOptions) => namesOf(options[option] ?? [], option, given);
  const goal = { finalTools: new Set(named("finalTools")), required: named("require"), output: settings.output ?? settings.experimental_output };
  const toolbox = new Toolbox(caller, goal, new Set(named("repeat")));
  const adapted = { ...Object.fromEntries(Object.entries(given).map(([name, tool]) => [name, toolbox.adapt(name, tool)])), [abortTool]: abortWorkflow(caller) };

  // The SDK checks a model's version before all else. If it then rejects the prompt or a setting, it calls nothing of the adapter's.
  const start = { enumerable: false, get: () => (Agent.on(caller), "v3") };
  const model = Object.defineProperty(recordModel(settings.model, caller, goal), "specificationVersion", start);
  const prepare = settings.prepareStep ?? settings.experimental_prepareStep;
  const prepareStep = async (step: { model: unknown }) => {
    // A fallback or a cache around the recorded model would answer for an agent that has thrown.
    if (step.model !== model) caller.state.refuse("the agent's model was replaced, so Sluice cannot see its answers: wrap or choose the model before you pass it to recorded");
    if (!prepare) return undefined;
    const agent = await Agent.on(caller).tx;
    const prepared = await agent.lend("prepareStep", () => agent.enter("prepareStep", (own) => prepare(withTx(step, own))));
    return prepared?.model && prepared.model !== model ? { ...prepared, model: recordModel(prepared.model, caller, goal) } : prepared;
  };
  const repair = settings.experimental_repairToolCall && { experimental_repairToolCall: watchRepair(caller, settings.experimental_repairToolCall) };
  // The adapter retries inside its step. Once a request has failed there, the agent has thrown.
  return { onError, ...settings, ...watchCallbacks(caller, settings), model, tools: adapted, maxRetries: 0, prepareStep, ...repair };
}

/** The SDK ignores the error of a callback such as onFinish, so the workflow would commit without the rest of that callback's work. */
function watchCallbacks({ state }: TxHandle, settings: object): object {
  const watch = (callback: (event: unknown) => unknown) => async (event: unknown) => {
    try {
      await callback(event);
    } catch (error) {
      state.decline(error);
      throw error;
    }
  };
  const callbacks = Object.entries(settings).filter(([name, value]) => /^(experimental_)?on\w*(Start|Finish)$/.test(name) && typeof value === "function");
  return Object.fromEntries(callbacks.map(([name, callback]) => [name, watch(callback)]));
}

function namesOf(listed: ToolName[], option: string, given: ToolSet): string[] {
  const names = listed.map((tool) => (typeof tool === "string" ? tool : tool.tool));
  const unknown = names.find((name) => !Object.hasOwn(given, name));
  if (unknown !== undefined) throw new TypeError(`${option} names ${unknown}, but the agent's tools are ${Object.keys(given).join(", ") || "none"}`);
  return names;
}

/** By default streamText prints every error. A pause or an abort is the workflow's to report. */
function onError({ error }: { error: unknown }): void {
  if (!(error instanceof AbortedError)) console.error(error);
}

function watchRepair(caller: TxHandle, repair: (options: any) => any): (options: any) => Promise<unknown> {
  const { repairs } = Conversations.of(caller.state);
  return async (options: any) => {
    const key = JSON.stringify([options.toolCall.toolCallId, options.toolCall.input]);
    const call = await repair(options);
    if (call) repairs.set(key, repairs.has(key) && repairs.get(key) !== call.input ? null : call.input);
    return call;
  };
}

function abortWorkflow(caller: TxHandle): Tool {
  return {
    description: "Undo everything done so far, and stop. Use it if the task cannot be completed: when you give your final answer, all your calls take effect.",
    inputSchema: jsonSchema({ type: "object", required: ["reason"], properties: { reason: { type: "string" } } }),
    execute: () => caller.state.check(), // which throws, since the response has aborted the run already
  };
}
