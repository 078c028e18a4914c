// Mistakes with records that only JavaScript allows. TestTypeScriptRecordMistakes in sdk/scenarios runs this.
import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { EventEmitter } from "node:events";
import { after, test } from "node:test";
import { z } from "zod";
import { App, step } from "../src/index.js";

const app = new App({ signal: AbortSignal.timeout(120_000) });
const counts = app.records("counts", z.number());
const get = app.transactional("get", z.string(), (key) => counts.get(key));
const increment = app.transactional("increment", z.string(), async (key) => counts.set(key, ((await counts.get(key)) ?? 0) + 1));
const stored = async (key: string) => (await app.run(() => get(key))).value;
after(() => app.stop());

test("a read outside a function is refused, as is a write outside a workflow", async () => {
  await assert.rejects(counts.set("alone", 2), /outside a workflow/);
  await app.run(() => counts.set("alone", 1));
  await assert.rejects(counts.get("alone"), /app.transactional/);
  assert.equal(await stored("alone"), 1);
});

test("a workflow that has not awaited a function does not commit", async () => {
  const workflow = async () => {
    await increment("left");
    void increment("left");
  };
  await assert.rejects(app.run(workflow), /before it had awaited increment/);
  assert.equal(await stored("left"), undefined);
});

test("an input that does not fit is the function's own error", async () => {
  await assert.rejects(stored(7 as never), TypeError);
});

test("a repair repeats a step that has used records, though it made no call", async () => {
  await app.run(() => counts.set("read", 0));
  let rival: Promise<unknown> | undefined;
  const outside = AsyncResource.bind(() => app.run(() => increment("read")));
  const raced = app.transactional("raced", z.null(), async () => {
    await counts.get("read");
    await step("write", null, () => counts.set("written", 7));
    await counts.set("sum", await step("read", null, async () => (await counts.get("read"))! + 10));
    await (rival ??= outside());
  });
  assert.equal((await app.run(() => raced(null))).repairs, 1);
  assert.deepEqual([await stored("written"), await stored("sum")], [7, 11]);
});

test("a call from a listener does not commit apart from its workflow", async () => {
  const events = new EventEmitter();
  const timer = setInterval(() => events.emit("tick"), 1);
  const workflow = () => new Promise((resolve) => events.once("tick", () => resolve(increment("heard"))));
  await assert.rejects(app.run(workflow), /increment was called outside a workflow/).finally(() => clearInterval(timer));
  await assert.rejects(increment("heard"), /outside a workflow/); // after the last workflow has ended
  assert.equal(await stored("heard"), undefined);
});

test("a step that takes no input is run again after a stale read", async () => {
  const client = await app.client();
  await app.run(async () => {
    const count = (await get("captured")) ?? 0;
    const next = await step("think", null, () => count + 1);
    if (count === 0) await client.run({ id: "rival" }, (tx) => tx.call("counts.put", { key: "captured", value: 100 }));
    await counts.set("captured", next);
  });
  assert.equal(await stored("captured"), 101);
});

test("errors say what to do", async () => {
  assert.throws(() => new App().records("posts", z.object({ tags: z.array(z.string()).nullable() }), { index: ["tags"] }), /never matches a list/);
  assert.throws(() => (step as any)("think", () => 1), /step\(name, input, fn\)/);
  await assert.rejects(app.answer("sale/17" as any, true), /app.status/);
  await assert.rejects(new App({ gateways: ["http://127.0.0.1:7420"] }).start(), /host:port/);
  await assert.rejects(new App({ gateways: ["127.0.0.1:1"], signal: AbortSignal.timeout(100) }).start(), /sluice dev/);
});
