// Prints how a workflow ends whose agent has a tool that captures its tx, and one whose agent has the adapter. bundle.test.ts builds it.
import { generateText, stepCountIs, tool } from "ai";
import { MockLanguageModelV3 } from "ai/test";
import { z } from "zod";
import { recorded, txOf } from "../src/ai.js";
import { App, type Tx } from "../src/index.js";

const app = new App({ gateways: process.env.GATEWAYS!.split(","), signal: AbortSignal.timeout(120_000) });
const charge = (tx: Tx) => tx.call("charge", { order: "bundled" });
const report = (fn: (tx: Tx) => Promise<unknown>) => app.run(async (tx) => void (await fn(tx))).then(() => "committed", (error) => error.message).then(console.log);

function settings(pay: (options: object) => Promise<unknown>) {
  const response = (part: object, unified: string): any => ({ content: [part], finishReason: { unified }, usage: { inputTokens: {}, outputTokens: {} }, warnings: [] });
  const turns = [response({ type: "tool-call", toolCallId: "1", toolName: "pay", input: "{}" }, "tool-calls"), response({ type: "text", text: "Paid." }, "stop")];
  const tools = { pay: tool({ inputSchema: z.object({}), execute: (_, options) => pay(options) }) };
  return { model: new MockLanguageModelV3({ doGenerate: async () => turns.shift() }), prompt: "Pay.", tools, stopWhen: stepCountIs(2) };
}

async function main() {
  await report((tx) => generateText(settings(() => charge(tx))));
  await report((tx) => generateText(recorded(tx, settings((options) => charge(txOf(options))))));
  await generateText(settings(() => report(charge)));
  await app.stop();
}
void main();
