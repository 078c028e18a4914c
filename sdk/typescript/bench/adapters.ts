/**
 * Prints a worker's CPU time for a run of the Vercel AI SDK, with and without Sluice. It is the twin of sdk/python/bench/adapters.py.
 *
 *     SLUICE_BINARY=bin/sluice node sdk/typescript/dist/bench/adapters.js [--client]
 *
 * @module
 */
import { strictEqual } from "node:assert";
import { createOpenAI } from "@ai-sdk/openai";
import { generateText, type LanguageModel, stepCountIs, tool } from "ai";
import { z } from "zod";
import { recorded, tools } from "../src/ai.js";
import { App } from "../src/index.js";
import { Cluster } from "../src/testing.js";

const atOnce = 10;
const turnsInARound = 350; // ten times Python's, since a turn costs a tenth as much
const Order = z.object({ order: z.string(), pallets: z.int() });
type Order = z.infer<typeof Order>;

const functions = {
  quote: async ({ pallets }: Order) => ({ cents: 500 * pallets, days: 2 }),
  charge: async ({ order }: Order) => `receipt of ${order}`,
  email: async () => {},
};

const app = new App();
const hosted = [
  app.read("quote", Order, functions.quote, { resources: [] }),
  app.reversible("charge", Order, functions.charge, { undo: () => {}, undoLeavesTrace: false, dedupe: "key", keyLifetimeMs: 86_400_000, resources: [] }),
  app.irreversible("email", Order, functions.email, { neverRefuses: true, dedupe: "none", resources: [] }),
];
const hostedTools = tools(...hosted);
const plainTools = Object.fromEntries(Object.entries(functions).map(([name, execute]) => [name, tool<Order, any>({ inputSchema: Order, execute })]));

/** The prompt is the number of turns. The last turn answers. */
function nextCall(turns: string, turn: number): { name: string; arguments: string } | undefined {
  if (turn === Number(turns) - 1) return undefined;
  return { name: Object.keys(functions)[turn % 3], arguments: JSON.stringify({ order: `order-${turn}`, pallets: turn }) };
}

const scripted: LanguageModel = {
  specificationVersion: "v3",
  provider: "scripted",
  modelId: "scripted",
  supportedUrls: {},
  doStream: () => Promise.reject(new Error("the benchmark does not stream")),
  async doGenerate({ prompt }: any): Promise<any> {
    const call = nextCall(prompt[0].content[0].text, prompt.length >> 1);
    const part = call ? { type: "tool-call", toolCallId: `c${prompt.length}`, toolName: call.name, input: call.arguments } : { type: "text", text: "Done." };
    return { content: [part], finishReason: { unified: call ? "tool-calls" : "stop" }, usage: { inputTokens: {}, outputTokens: {} }, warnings: [] };
  },
};

/** Stands for the network beneath OpenAI's client. */
async function complete(_: unknown, request?: RequestInit): Promise<Response> {
  const { messages } = JSON.parse(request!.body as string);
  const call = nextCall(messages[0].content, messages.length >> 1);
  const message = call ? { tool_calls: [{ id: `c${messages.length}`, type: "function", function: call }] } : { content: "Done." };
  return Response.json({ id: "r", created: 1, model: "m", choices: [{ index: 0, message: { role: "assistant", ...message }, finish_reason: call ? "tool_calls" : "stop" }] });
}

const model = process.argv.includes("--client") ? createOpenAI({ apiKey: "none", baseURL: "http://127.0.0.1:9", fetch: complete }).chat("m") : scripted;
const settings = (turns: number) => ({ model, prompt: String(turns), stopWhen: stepCountIs(turns) });
const agent = app.workflow("agent", z.int(), async (tx, turns) => (await generateText(recorded(tx, { ...settings(turns), tools: hostedTools }))).text);

async function milliseconds(turns: number, withSluice: boolean): Promise<number> {
  const one = async () => strictEqual(withSluice ? await (await agent.start(turns)).result() : (await generateText({ ...settings(turns), tools: plainTools })).text, "Done.");
  const [rounds, began] = [Math.floor(turnsInARound / turns), process.cpuUsage()];
  for (let round = 0; round < rounds; round++) await Promise.all(Array.from({ length: atOnce }, one));
  const { user, system } = process.cpuUsage(began);
  return (user + system) / 1000 / (rounds * atOnce);
}

const cluster = await Cluster.start({ apps: [app], real: hosted });
try {
  for (const withSluice of [false, true]) await milliseconds(7, withSluice); // for the compiler
  for (const turns of [2, 7, 35]) {
    const shown = [];
    for (let pair = 0; pair < 3; pair++) {
      const [plain, own] = [await milliseconds(turns, false), await milliseconds(turns, true)];
      shown.push(`${own.toFixed(2)} / ${plain.toFixed(2)} ms = ${(own / plain).toFixed(2)}`);
    }
    console.log(`vercel_ai, ${turns} turns: ${shown.join(", ")}`);
  }
} finally {
  await cluster.stop();
}
