// A logged call means what it meant when it was logged, whichever release of its function is given it.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { z } from "zod";
import { Retry } from "../src/index.js";
import { Shapes } from "../src/values/shapes.js";
import { erasable, held, makeApp, paused, unique, until } from "./shop.js";

test("each run of a held call gets the same defaults, also beside a placeholder", async (t) => {
  const [app, runs] = [makeApp(t), [] as unknown[]];
  const quote = app.irreversible(unique(), z.object({}), () => ({ cents: "500" }), { ...held, returns: z.object({ cents: z.string() }) });
  const pay = app.irreversible(unique(), z.object({ cents: z.string().refine((text) => text.length < 9), reference: z.string().default(() => randomUUID()) }), (input) => {
    if (runs.push(input) % 2 === 1) throw new Retry();
  }, held);
  await app.run(async (tx) => void (await pay(tx, { cents: "500" })));
  await until(() => runs.length === 2);
  await app.run(async (tx) => void (await pay(tx, { cents: (await quote(tx, {})).ref("cents") })));
  await until(() => runs.length === 4);
  assert.deepEqual([runs[0], runs[2]], [runs[1], runs[3]]);
  assert.notDeepEqual(runs[0], runs[2]);
});

for (const [what, cents] of [["takes", z.string()], ["refuses", z.string().refine((text) => text.length < 9)]] as const) {
  test(`a held call's defaults are those of its final input, if its schema ${what} a placeholder`, async (t) => {
    const [app, runs] = [makeApp(t), [] as unknown[]];
    const quote = app.irreversible(unique(), z.object({}), () => ({ cents: "500" }), { ...held, returns: z.object({ cents: z.string() }) });
    const members = { cents, end: z.string().optional(), note: z.string().refine((text) => text !== "").default(""), currency: z.string().toUpperCase().default("usd") };
    const schema = z.object(members).transform((input) => ({ ...input, end: input.end ?? input.cents.slice(-2) }));
    const pay = app.irreversible(unique(), schema, (input) => void runs.push(input), held);
    await app.run(async (tx) => void (await pay(tx, { cents: (await quote(tx, {})).ref("cents") })));
    await until(() => runs.length === 1);
    assert.deepEqual(runs, [schema.parse({ cents: "500" })]);
  });
}

test("a release cannot rename a member of a reversible function's declared result", async (t) => {
  const name = unique();
  const release = (member: string) => {
    const app = makeApp(t);
    app.reversible(name, z.object({}), () => ({ [member]: "ch_1" }), { ...erasable, undo: () => {}, returns: z.object({ [member]: z.string() }) });
    return app;
  };
  await release("id").start();
  await assert.rejects(release("charge_id").start(), /whether its result has "id"/);
});

test("a member that another release's result lacks is an error, and not undefined", async () => {
  const shapes = new Shapes("charge");
  shapes.note({ charge_id: "ch_1", lines: [{ cents: 5 }] });
  const stored = (result: object): any => shapes.guard(result);
  assert.equal(stored({ charge_id: "ch_2", lines: [] }).coupon, undefined);
  assert.throws(() => stored({ id: "ch_2" }).charge_id, /has no member charge_id/);
  assert.throws(() => stored({ charge_id: "ch_2", lines: [{ amount: 5 }] }).lines[0].cents, /lines\[\] of charge has no member cents/);
  assert.equal(JSON.stringify(await stored({ id: "ch_2" })), '{"id":"ch_2"}');
});

for (const isNew of [true, false]) {
  test(`a step ${isNew ? "runs again for a new" : "is reused with its own"} default`, async (t) => {
    let runs = 0;
    const name = unique();
    const release = (more: object) => {
      const app = makeApp(t);
      const assess = app.recorded("assess", z.void(), () => ({ cents: ++runs }), { result: z.object({ cents: z.int(), ...more }) });
      return { app, price: app.workflow(name, z.void(), async (tx) => [(await assess(tx)).cents, tx.pause("Pay?")]) };
    };
    const tax = { tax: z.int().default(0) };
    const old = release(isNew ? {} : tax);
    const handle = await old.price.start();
    const question = await paused(handle);
    await old.app.stop();
    const { app, price } = release(tax);
    await app.answer(question, true);
    assert.deepEqual(await price.handle(handle.id).result(), [isNew ? 2 : 1, true]);
  });
}
