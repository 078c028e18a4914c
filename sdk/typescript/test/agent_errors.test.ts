// The AI SDK shows a model every error of a tool. An agent still does not finish past a changing tool that has thrown.
import assert from "node:assert/strict";
import { test } from "node:test";
import { generateText } from "ai";
import { z } from "zod";
import { recorded, tools } from "../src/ai.js";
import { Refused, type Tx } from "../src/index.js";
import { generate, Order, scripted, settings, type Turn, withTx } from "./scripted.js";
import { makeApp } from "./shop.js";

const app = makeApp();
const chats = app.records("conversations", z.any());
const truck = (to: unknown): Turn => [["truck", { to }]];

function shipping(order: Order, errors: Error[], ...turns: Turn[]): (tx: Tx) => Promise<string> {
  const book = app.transactional("truck", z.object({ to: z.string() }), (_tx, _input) => (errors.length > 0 ? Promise.reject(errors.pop()) : "booked"));
  return (tx) => generate(recorded(tx, settings(scripted(order.charge(), ...turns, "That is all."), { tools: tools(book) })));
}

test("a charge does not commit without the call that threw", async () => {
  for (const then of [[], [truck("Leith")]]) {
    const order = new Order();
    await order.undoes(/did not finish: its call of truck threw .*no route/, shipping(order, [new Error("no route")], truck("Hull"), ...then));
  }
});

test("nor without a tool of the program's own that has taken its tx", () => {
  const [order, own] = [new Order(), withTx(() => Promise.reject(new Error("no route")))];
  return order.undoes(/its call of own threw/, (tx) => generate(recorded(tx, settings(scripted(order.charge(), [["own", {}]], "Sorry."), { tools: { own } }))));
});

const answers: Record<string, [Error[], ...Turn[]]> = {
  "the call later succeeds": [[new Error("no route")], truck("Hull"), truck("Hull")],
  "the call was refused": [[new Refused("no route")], truck("Hull")],
  "the model mends arguments that did not fit": [[], truck(7), truck("Hull")],
};
for (const [how, script] of Object.entries(answers)) {
  test(`it commits if ${how}`, async () => {
    const order = new Order();
    await app.run(shipping(order, ...script));
    await order.settlesAs("charge()");
  });
}

test("a record can keep a conversation with a held call, but not only its placeholder", async () => {
  const order = new Order();
  const keeping = (pick: (text: string) => string) => async (tx: Tx) => {
    const { response } = await generateText(recorded(tx, settings(scripted([["book", { order: order.id }]], "Done."))));
    await chats.set(tx, order.id, [pick(JSON.stringify(response.messages))]);
  };
  await assert.rejects(app.run(keeping((text) => /\{\{.*?\}\}/.exec(text)![0])), /placeholder/);
  await app.run(keeping((text) => text));
  assert.match((await app.run((tx) => chats.get(tx, order.id))).value[0], /\[result of held call 0\] stands for/);
});
