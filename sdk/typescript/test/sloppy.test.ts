// The program of sloppy-code-adds-a-member.
import assert from "node:assert/strict";
import { test } from "node:test";
import { runInThisContext } from "node:vm";
import { z } from "zod";
import { makeApp } from "./shop.js";

test("a member that sloppy code adds to a record is stored or refused", async (t) => {
  const app = makeApp(t);
  const orders = app.records("orders", z.object({ qty: z.number(), note: z.string().optional() }));
  const annotate = runInThisContext('(order) => { order.note = "fragile"; return order; }');
  await app.run((tx) => orders.set(tx, "17", { qty: 1 }));
  const refused = await app.run(async (tx) => orders.update(tx, "17", annotate(await orders.get(tx, "17")))).then(() => false, () => true);
  assert.equal((await app.run((tx) => orders.get(tx, "17"))).value!.note, refused ? undefined : "fragile", "it committed without the note");
});
