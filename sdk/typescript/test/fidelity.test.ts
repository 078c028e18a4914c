// Nothing is respelled, lost or withdrawn that the program did not change.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { z } from "zod";
import { Latch } from "../src/context.js";
import { ExactNumber, Retraction, type Tx } from "../src/index.js";
import { erasable, makeApp, unique, until } from "./shop.js";

const app = makeApp();
const limits = app.records("limits", z.object({ note: z.string(), most: z.number(), price: z.number() }));
const refunded: string[] = [];
const pay = app.reversible("pay_by_name", z.string(), (name) => ({ receipt: name, label: name.slice(0, 4) }), { ...erasable, undo: ({ receipt }) => refunded.push(receipt) });

test("an update keeps the text of the numbers that it does not name", async () => {
  const key = unique();
  await app.run((tx) => tx.call("limits.put", { key, value: { note: "", most: new ExactNumber("1e+16"), price: new ExactNumber("10.50") } }));
  await app.run((tx) => limits.update(tx, key, { note: "checked" }));
  const { value } = await app.run(async (tx) => [(await tx.tryCall("limits.get", { key })).json, (await limits.get(tx, key))!.most]);
  assert.deepEqual(value, ['{"note":"checked","most":1e+16,"price":10.50}', 1e16]);
});

test("half an emoji in a result does not lose its undo", async () => {
  await assert.rejects(app.run((tx) => pay(tx, "Ada\u{1F600}")), /surrogate/);
  await until(async () => refunded.length > 0);
  assert.equal((await app.run((tx) => pay(tx, "\\ud83d"))).value.receipt, "\\ud83d");
});

test("a workflow cannot return a Date, which a repeat of its id would be given as a string", () => assert.rejects(app.run(() => ({ at: new Date() }) as any, { id: unique() }), TypeError));

test("a loser's retraction leaves the winner's text", async () => {
  const [shown, lost] = [[] as string[], new Latch()];
  const send = (event: string | Retraction) => (event instanceof Retraction ? shown.splice(0) : shown.push(event));
  const stream = async (tx: Tx) => {
    tx.provisional<string>(send)(`branch ${tx.branch}`);
    if (tx.branch === 0) lost.set();
    await (tx.branch === 0 ? once(tx.signal, "abort") : lost.promise);
  };
  await app.run(stream, { branches: 2 });
  assert.deepEqual(shown, ["branch 1"]);
});
