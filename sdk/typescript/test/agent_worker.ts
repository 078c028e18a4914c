// Offers the workflow "agent" to sdk/scenarios/agents_test.go, as sdk/python/tests/agent_worker.py does.
import { randomUUID } from "node:crypto";
import { createOpenAI } from "@ai-sdk/openai";
import { generateText, stepCountIs, streamText, tool } from "ai";
import { z } from "zod";
import { catalogTools, recorded, recordedTool, tools } from "../src/ai.js";
import { App, Refused, Retraction } from "../src/index.js";

const [gateways, url] = process.argv.slice(2);
const app = new App({ gateways: gateways.split(","), signal: AbortSignal.timeout(120_000) });
const crates = app.records("crates", z.number());
const Order = z.object({ order: z.string() });
const model = createOpenAI({ baseURL: `${url}/v1`, apiKey: "unused" }).chat("gpt-4o");

let reports: Promise<unknown> = Promise.resolve(); // which keeps them in order
const report = (order: string, body: string, kind = "events") => (reports = reports.then(() => fetch(`${url}/${kind}/${order}`, { method: "POST", body })));

const note = recordedTool(tool({ inputSchema: Order, execute: ({ order }) => report(order, "note").then(() => randomUUID()) }));
const ship = tool({ inputSchema: Order, needsApproval: true, execute: ({ order }) => report(order, "ship").then(() => "shipped") });
const notify = app.irreversible("notify", Order, async ({ order }) => void (await report(order, "notify")), { dedupe: "key", keyLifetimeMs: 86_400_000, resources: [], mayRefuse: true });
const take = app.transactional("take", Order.extend({ qty: z.number() }), async (tx, { order, qty }) => {
  const left = (await crates.get(tx, order)) ?? 10;
  if (left < qty) throw new Refused("too few are left", { left });
  await crates.set(tx, order, left - qty);
  return left - qty;
});

app.workflow("agent", Order.extend({ streamed: z.boolean() }), async (tx, { order, streamed }) => {
  const all = { note, ship, ...tools(take, notify), ...catalogTools(await app.client(), ["get", "put", "charge", "credit"]) };
  const settings = recorded(tx, { model, prompt: order, tools: all, stopWhen: stepCountIs(8) });
  let text = "";
  if (streamed) {
    const show = tx.provisional<string>((event) => report(order, event instanceof Retraction ? "<retracted>" : event, "text"));
    for await (const piece of streamText({ ...settings, onError: () => {} }).textStream) {
      show(piece);
      text += piece;
    }
  } else {
    text = (await generateText(settings)).text;
  }
  tx.afterCommit(() => report(order, `saved: ${text}`));
  return text;
});

await app.start();
await report("worker", "started");
