// A model repeats a call that has changed something: see "A repeated call" in docs/contract.md.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type { MockLanguageModelV3 } from "ai/test";
import { z } from "zod";
import { recorded, type RecordedOptions, tools } from "../src/ai.js";
import { Refused, type Tx } from "../src/index.js";
import { counts, generate, Order, scripted, settings, styles, type Turn, withTx } from "./scripted.js";
import { erasable, held, makeApp, repaired, unique, until } from "./shop.js";

const app = makeApp();
const notice = "Not made again. You made this very call earlier, and this is what it returned then.";
const made: string[] = [];
const Named = z.object({ order: z.string(), n: z.number() });
const note = ({ order }: { order: string }) => (made.push(order), "done");
const count = async (tx: Tx, { order }: { order: string }) => counts.set(tx, order, ((await counts.get(tx, order)) ?? 0) + 1);
const hold = app.reversible("hold", Named, note, { ...erasable, undo: () => {} });
const all = tools(
  hold,
  app.reversible("hold_again", Named, note, { ...erasable, undo: () => {}, repeat: true }),
  app.irreversible("mail", Named, note, held),
  app.irreversible("mail_again", Named, note, { ...held, repeat: true }),
  app.transactional("count", Named, count),
  app.transactional("count_again", Named, count, { repeat: true }),
  app.transactional("sell", Named, hold),
  app.transactional("sell_again", Named, hold, { repeat: true }),
  app.transactional("set", Named, (tx, { order, n }) => counts.set(tx, order, n)),
  app.transactional("take", Named, async (tx, { order }) => ((await counts.has(tx, order)) ? counts.delete(tx, order) : Promise.reject(new Refused("none")))),
);
const stored = async (order: string) => (await app.run((tx) => counts.get(tx, order))).value;
const play = (model: MockLanguageModelV3, options?: RecordedOptions, more = {}) => app.run((tx) => generate(recorded(tx, settings(model, { tools: { ...all, ...more } }), options)));

function resultsShownTo(model: MockLanguageModelV3): string[] {
  const { prompt } = [...model.doGenerateCalls, ...model.doStreamCalls].at(-1)!;
  return prompt.flatMap((message) => (message.role === "tool" ? message.content.map((part: any) => part.output.value) : []));
}

/** Makes one call twice in a turn, and once more in the next, in another spelling. */
function thrice(tool: string, order: string): MockLanguageModelV3 {
  return scripted([[tool, { order, n: 1 }], [tool, { order, n: 1 }]], [[tool, `{"n": 1.0, "order": "${order}"}`]], "Done.");
}

for (const [style, ask] of Object.entries(styles)) {
  for (const tool of ["hold", "mail", "count", "sell"].flatMap((name) => [name, `${name}_again`])) {
    const times = tool.endsWith("again") ? 3 : 1;
    test(`${style}: ${tool} takes effect ${times} of 3 times, and a repair asks no model`, async () => {
      const order = unique();
      const model = thrice(tool, order);
      await repaired(app, (tx) => ask(recorded(tx, settings(model, { tools: all }))));
      const effects = async () => (await stored(order)) ?? made.filter((each) => each === order).length;
      await until(async () => (await effects()) >= times);
      const notices = resultsShownTo(model).filter((text) => text.includes(notice));
      assert.deepEqual([await effects(), notices.length, model.doGenerateCalls.length + model.doStreamCalls.length], [times, 3 - times, 3]);
    });
  }
}

test("a configured tool is not called again, and the model is given the first result or placeholder", async () => {
  for (const tool of ["charge", "book"]) {
    const order = new Order();
    const model = thrice(tool, order.id);
    await play(model);
    await order.settlesAs(`${tool}()`);
    const [first, ...repeats] = resultsShownTo(model);
    const told = { repeat: notice, result: tool === "book" ? first : JSON.parse(first) };
    assert.deepEqual(repeats.map((text) => JSON.parse(text)), [told, told]);
  }
});

test("a tool of the program's own is not run again, unless the agent declares that", async () => {
  for (const repeat of [[], ["pay"]]) {
    const order = new Order();
    await play(scripted([["pay", {}]], [["pay", {}]], "Done."), { repeat }, { pay: withTx((tx) => tx.call("charge", { order: order.id })) });
    await order.settlesAs("charge()", ...repeat.map(() => "charge()"));
  }
});

test("a configured tool may declare repeat", async () => {
  const order = new Order();
  await play(thrice("charge", order.id), {}, tools(app.configured("charge", Named, z.any(), { repeat: true })));
  await order.settlesAs("charge()", "charge()", "charge()");
});

test("open, close, open aborts, unless its tool declares repeat", async () => {
  const order = unique();
  const model = () => scripted(...[1, 0, 1].map((n): Turn => [["set", { order, n }]]), "Done.");
  await assert.rejects(play(model()), /a repeat or a new call/);
  assert.equal(await stored(order), undefined);
  await play(model(), { repeat: ["set"] });
  assert.equal(await stored(order), 1);
});

const changes: Record<string, (tx: Tx, order: string) => Promise<unknown>> = {
  "a call with no resources": (tx, order) => tx.call("book", { order }),
  "a write of a record": (tx, order) => counts.set(tx, order, 1),
  afterCommit: async (tx) => tx.afterCommit(() => {}),
};
for (const [name, change] of Object.entries(changes)) {
  test(`${name} puts a repeat in doubt`, async () => {
    const order = new Order();
    const between = withTx((tx) => change(tx, order.id));
    await assert.rejects(play(scripted(order.charge(), [["between", {}]], order.charge(), "Done."), {}, { between }), /a repeat or a new call/);
    await order.settlesAs("charge()", "refund()");
  });
}

test("a deposit is not made again because its account has changed", async () => {
  const order = unique();
  await assert.rejects(play(scripted([["count", { order, n: 1 }], ["set", { order, n: 5 }], ["count", { order, n: 1 }]], "Done.")), /a repeat or a new call/);
});

test("a function does not inherit repeat from the tools that it calls", async () => {
  const order = new Order();
  await play(scripted([["pay", {}]], [["pay", {}]], "Done."), {}, { pay: withTx((tx) => tx.call("charge", { order: order.id }, { repeat: true })) });
  await order.settlesAs("charge()");
});

test("a call is no repeat once a tool has changed its resources, but a later change leaves it one", async () => {
  const key = unique();
  const checkout = withTx(async (tx) => (await tx.call("get", { key }), tx.call("charge", { order: key })));
  for (const tool of ["reserve", "checkout"]) {
    await assert.rejects(play(scripted([[tool, { key, qty: 1 }], ["put", { key, value: 5 }], [tool, { key, qty: 1 }]], "Done."), {}, { checkout }), /a repeat or a new call/);
  }
  await play(scripted([1, 1, 2].map((qty): [string, object] => ["reserve", { key, qty }]), "Done."));
  assert.equal((await app.run((tx) => tx.call("get", { key }))).value, 7);
});

test("a repeat may spell out a default", async () => {
  const order = unique();
  const more = tools(app.transactional("tally", z.object({ order: z.string(), n: z.number().default(1) }), count));
  await play(scripted([["tally", { order }]], [["tally", { order, n: 1 }]], "Done."), {}, more);
  assert.equal(await stored(order), 1);
});

test("a charge that spells other nulls is not made twice", async () => {
  const Charge = z.object({ order: z.string(), text: z.string(), note: z.string().nullish(), coupon: z.string().nullish() });
  const bill = tools(app.transactional("bill", Charge, (tx, { order, text }) => tx.call("charge", { order, text })));
  for (const tool of ["charge", "bill"]) {
    const order = new Order();
    const turns = ["note", "coupon"].map((name): Turn => [[tool, { order: order.id, text: "", [name]: null }]]);
    await assert.rejects(play(scripted(...turns, "Done."), {}, bill), /a repeat or a new call/);
    await order.settlesAs("charge()", "refund()");
  }
});

test("a read and a refused call are run again", async () => {
  const order = new Order();
  const take: Turn = [["take", { order: order.id, n: 1 }]];
  const model = scripted(order.get, take, [["set", { order: order.id, n: 1 }], ["put", { key: order.id, value: 3 }]], take, order.get, "Done.");
  await play(model);
  assert.deepEqual([resultsShownTo(model).slice(-2), await stored(order.id)], [["null", "3"], undefined]);
});

test("a model's repeat of what code has done aborts", () => {
  const order = new Order();
  return order.undoes(/called twice/, async (tx) => {
    await tx.call("charge", { order: order.id, text: "" });
    await generate(recorded(tx, settings(scripted(order.charge(), "Done."))));
  });
});

const carts = app.records("trolleys", z.number());
const Line = z.object({ key: z.string(), qty: z.number(), value: z.number() });
const pay = (tx: Tx, order: string, amount?: number) => tx.call("charge", { order, text: `${amount}` });
const cartFunctions = tools(
  app.transactional("checkout", Line, async (tx, { key }) => pay(tx, key, await carts.get(tx, key))),
  app.transactional("checkout_all", Line, async (tx, { key, qty }) => pay(tx, key, [...(await carts.find(tx, {}, { prefix: key, limit: qty })).values()].reduce((a, b) => a + b))),
  app.transactional("fill", Line, (tx, { key, qty }) => carts.set(tx, key, qty)),
  app.transactional("buy", Line, async (tx, { key, qty }) => (await carts.set(tx, key, qty), pay(tx, key, qty))),
  app.transactional("deposit", Line, async (tx, { key, qty }) => carts.set(tx, key, (await carts.get(tx, key))! + qty)),
  app.transactional("top_up", Line, async (tx, { key, qty }) => carts.set(tx, key, (await tx.call<number>("count_items", { key })) + qty)),
  app.transactional("copy", Line, async (tx, { key }) => carts.set(tx, key, await tx.call<number>("get", { key }))),
  app.transactional("grow", Line, async (tx, { key, qty }) => void ((await carts.get(tx, key)) && (await tx.call("add_items", { key, qty })))),
  app.transactional("refill", Line, async (tx, { key, qty }) => void (await carts.set(tx, key, 5), await tx.call("add_items", { key, qty }))),
  app.transactional("wrap", Line, async (tx, { key }) => void (await tx.call("set_gifts", { key, value: (await carts.find(tx, {}, { prefix: key })).size }))),
);
for (const row of JSON.parse(readFileSync(new URL("../../../scenarios/testdata/repeats.json", import.meta.url), "utf8"))) {
  test(`the table of repeats: ${row.name}`, async () => {
    const order = new Order();
    const key = order.id;
    await app.run((tx) => carts.set(tx, key, 1));
    const turns = row.calls.map((call: string) => call.split(" ")).map(([tool, n]: string[]): Turn => [[tool, { key, qty: Number(n), value: Number(n) }]]);
    const played = play(scripted(...turns, "Done."), {}, cartFunctions);
    await (row.aborts ? assert.rejects(played, /a repeat or a new call/) : played);
    await order.settlesAs(...(row.effects ?? []));
    assert.deepEqual((await app.run(async (tx) => [await tx.call("get", { key }), await carts.get(tx, key)])).value, [row.stock ?? 10, row.cart ?? 1]);
  });
}
