// Finds the agents of the Vercel AI SDK that use Sluice without its adapter. Nothing would tell whether they finish.
// The SDK tells its global integrations of each agent that starts, so this needs no import of it.
import { AsyncLocalStorage } from "node:async_hooks";
import { currentTx } from "./current.js";
import { SluiceError } from "./errors.js";
import type { Run, Tx } from "./tx.js";

type Execute = (...args: unknown[]) => any;

/** The tools' functions that are the adapter's. */
export const adaptedTools = new WeakSet<object>();

const originals = new WeakMap<object, Execute>(); // by their wrappers
const inToolOf = new AsyncLocalStorage<Tx | undefined>();

/** A model's call of a tool, as the SDK describes it. One turn's calls have one list of messages. */
interface ToolCall {
  toolCallId: string;
  messages: unknown;
}

/** A run's tools that could not be wrapped, and their calls that are in progress. Any call of Sluice meanwhile may be theirs. */
const unwrapped = new WeakMap<Tx, { names: Set<string>; running: ToolCall[] }>();

type ToolEvent = { toolCall: { toolName: string; toolCallId: string }; messages: unknown };

const globals = globalThis as { AI_SDK_TELEMETRY_INTEGRATIONS?: object[] };
(globals.AI_SDK_TELEMETRY_INTEGRATIONS ??= []).push({
  onStart: watchAll,
  onStepStart: watchAll, // a tool may have added another to the set
  onToolCallStart({ toolCall: { toolName, toolCallId }, messages }: ToolEvent) {
    const tools = unwrapped.get(currentTx()!);
    if (tools?.names.has(toolName)) tools.running.push({ toolCallId, messages });
  },
  onToolCallFinish: ({ toolCall: { toolCallId }, messages }: ToolEvent) => forgetToolCall({ toolCallId, messages }),
});

function watchAll({ tools }: { tools?: Record<string, { execute?: Execute }> }): void {
  const tx = currentTx();
  if (!tools || !tx) return;
  for (const [name, tool] of Object.entries(tools)) {
    if (!isUnseen(tool)) continue;
    if (Object.isFrozen(tool) && Object.getPrototypeOf(tool) === Object.prototype) Reflect.set(tools, name, { ...tool });
    watch(tools[name]!);
    if (!isUnseen(tools[name])) continue;
    if (!unwrapped.has(tx)) unwrapped.set(tx, { names: new Set(), running: [] });
    unwrapped.get(tx)!.names.add(name);
  }
}

function isUnseen(tool?: { execute?: Execute }): boolean {
  const execute = tool?.execute;
  return !!execute && !adaptedTools.has(execute) && !originals.has(execute);
}

/** Says that a call has ended, or that it is the adapter's, of a tool with the same name as one that could not be wrapped. */
export function forgetToolCall({ toolCallId, messages }: ToolCall): void {
  const running = unwrapped.get(currentTx()!)?.running ?? [];
  const place = running.findIndex((call) => call.toolCallId === toolCallId && call.messages === messages);
  if (place >= 0) running.splice(place, 1);
}

/** Has a tool's code run in a context that says so. Outside a workflow nothing changes. */
function watch(tool: { execute?: Execute }): void {
  const execute = tool.execute!;
  const watched: Execute = function (this: unknown, ...args) {
    const tx = currentTx();
    if (!tx) return execute.apply(this, args);
    const result = inToolOf.run(tx, () => execute.apply(this, args));
    if (!result?.[Symbol.asyncIterator]) return result;
    const parts = result[Symbol.asyncIterator](); // whose code runs in the context of whoever reads it
    return { [Symbol.asyncIterator]: () => ({ next: () => inToolOf.run(tx, () => parts.next()), return: parts.return?.bind(parts) }) };
  };
  originals.set(watched, execute);
  Reflect.set(tool, "execute", watched);
}

/** Returns a tool's own function, for the adapter to call. An agent without the adapter may have used the tool too. */
export function unwatched<F extends object>(execute: F): F {
  return (originals.get(execute) as F | undefined) ?? execute;
}

/** Aborts at a call by an agent that has no adapter. */
export function requireAdapter(run: Run, name: string): void {
  if (inToolOf.getStore() !== run && !unwrapped.get(run)?.running.length) return;
  run.abort(new SluiceError("INVALID", `an agent called ${name} without Sluice's adapter, so half of its work could commit: pass its settings through recorded()`));
}
