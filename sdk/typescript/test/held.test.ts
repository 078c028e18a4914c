// A conversation only tells of a placeholder. Anywhere else one stands for a value.
import assert from "node:assert/strict";
import { test } from "node:test";
import { generateText } from "ai";
import { z } from "zod";
import { recorded } from "../src/ai.js";
import { asHistory, explain } from "../src/handle/held.js";
import { Placeholder } from "../src/run/answer.js";
import { Order, scripted, settings, withTx } from "./scripted.js";
import { held as irreversible, makeApp, unique, until } from "./shop.js";

const app = makeApp();
const chats = app.records("chats", z.array(z.any()));

test("a placeholder beside a conversation is left for the gateway to refuse", () => {
  const held = new Placeholder("{{sluice:5f0c2a91be07:0}}");
  const tracking = held.ref("tracking");
  const messages = [{ content: [{ text: explain(held) }] }, { content: [{ text: tracking }] }];
  const [run] = asHistory([{ messages, tracking }], [held]);
  assert.equal(run.tracking, tracking);
  assert.doesNotMatch(JSON.stringify(run.messages), /sluice:/);
  assert.deepEqual(asHistory([messages, tracking], [held]), [run.messages, tracking]);
});

test("a workflow can return a conversation in which its own tool has told a reference", async () => {
  const order = new Order();
  const ship = withTx(async (tx) => `Booked as ${(await tx.call<Placeholder>("book", { order: order.id })).ref("reference")}`);
  const model = scripted([["ship", {}]], "Done.");
  const { value } = await app.run(async (tx) => JSON.stringify((await generateText(recorded(tx, settings(model, { tools: { ship } })))).response.messages));
  assert.match(value, /Booked as .*stands for its result/);
  await order.settlesAs("book()");
});

test("a record can keep a conversation in which a tool's object has a reference", async () => {
  const order = new Order();
  const ship = withTx(async (tx) => ({ booking: await tx.call("book", { order: order.id }) }));
  await app.run(async (tx) => {
    const { response } = await generateText(recorded(tx, settings(scripted([["ship", {}]], "Done."), { tools: { ship } })));
    await chats.set(tx, order.id, JSON.parse(JSON.stringify(response.messages)));
  });
  assert.match(JSON.stringify((await app.run((tx) => chats.get(tx, order.id))).value), /"booking":"\[result of held call 0\]"/);
});

test("a placeholder quotes only what a function says that it returns", async () => {
  const [own, mailed] = [makeApp(), [] as string[]];
  const returns = z.object({ tracking: z.string(), note: z.string().optional() });
  const book = own.irreversible(unique(), z.object({}), () => ({ tracking: "T1" }), { ...irreversible, returns });
  const mail = own.irreversible(unique(), z.string(), (text) => void mailed.push(text), irreversible);
  const ship = (member: string) => own.run(async (tx) => void (await mail(tx, (await book(tx, {})).ref(member))));
  for (const member of ["trackng", "note"]) await assert.rejects(ship(member), /option returns/);
  await ship("tracking");
  await until(() => mailed.length > 0);
  assert.deepEqual(mailed, ["T1"]);
});

test("a read must say what it reads", async () => {
  const own = makeApp();
  const price = own.read(unique(), z.object({}), () => 5);
  await assert.rejects(own.run((tx) => price(tx, {})), /must say what it reads/);
});

test("a quote finds its part of a result that is too large to keep", async (t) => {
  const [own, mailed] = [makeApp(t), [] as string[]];
  const book = own.irreversible(unique(), z.object({}), () => ({ tracking: "T1", label: "x".repeat(300_000) }), { ...irreversible, returns: z.object({ tracking: z.string() }) });
  const mail = own.irreversible(unique(), z.string(), (text) => void mailed.push(text), irreversible);
  await own.run(async (tx) => void (await mail(tx, (await book(tx, {})).ref("tracking"))));
  await until(() => mailed.length > 0);
  assert.deepEqual(mailed, ["T1"]);
});
