// A value is taken when it is given, and is stored, searched and named as its schema reads it. TestTypeScriptValues in sdk/scenarios runs this.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { EventEmitter, on, once } from "node:events";
import { after, test } from "node:test";
import { z } from "zod";
import { App, CallError } from "../src/index.js";

const app = new App({ signal: AbortSignal.timeout(120_000) });
after(() => app.stop());
const call = async (tool: string, args: object) => (await (await app.client()).run({ id: randomUUID() }, (tx) => tx.call(tool, args))).value;
const inFunction = async <T>(body: () => Promise<T>) => (await app.run(app.transactional("test", z.void(), body))).value;
const held = { dedupe: "key" as const, resources: [], neverRefuses: true };

const items = app.records("items", z.preprocess((item: any) => ("qty" in item ? { count: item.qty } : item), z.object({ count: z.number() })));
const tickets = app.records("tickets", z.object({ open: z.boolean().default(true) }), { index: ["open"] });
const counts = app.records("counts", z.object({ n: z.number() }));
const notified = new EventEmitter();
const notify = app.irreversible("notify", z.object({ to: z.string().refine((to) => to.endsWith("!")) }), ({ to }) => (notified.emit(to), `${to}!`), held);
const Who = z.object({ email: z.string().toLowerCase() });
const resources = ["customer/{email}"];
const credit = app.read("credit", Who, ({ email }) => email, { resources });
const creditLater = app.read("creditLater", Who.refine(async () => true), ({ email }) => email, { resources });
app.irreversible("close", Who, () => {}, { ...held, resources });
app.read("booked", z.object({ day: z.iso.date().pipe(z.coerce.date()) }), () => true, { resources: ["day/{day}"] });
const Move = z.object({ id: z.string(), at: z.any() });
const moves = new EventEmitter();
const onOrder = { ...held, resources: ["order/{id}"] };
const pack = app.irreversible("pack", Move.extend({ at: z.coerce.string() }).refine(async ({ id }) => id !== "none"), () => void moves.emit("move", "pack"), onOrder);
const packOn = app.irreversible("packOn", Move.extend({ at: z.preprocess((at: any) => new Date(at), z.any()) }).refine(async () => true), () => void moves.emit("move", "pack"), onOrder);
const ship = app.irreversible("ship", Move, () => void moves.emit("move", "ship"), onOrder);
const erase = app.read("erase", z.object({ $unset: z.array(z.string()).optional() }), ({ $unset }) => $unset ?? null);
const Count = z.object({ n: z.number() });
const child = app.workflow("child", Count, ({ n }) => n);

test("the old name of a field does not undo a write", async () => {
  await call("items.put", { key: "k", value: { qty: 10, note: "kept" } });
  await inFunction(async () => ((await items.get("k"))!.count -= 3));
  assert.deepEqual(await call("items.get", { key: "k" }), { count: 7, note: "kept" });
});

test("a search finds its function's own write by a default", async () => {
  assert.ok(await inFunction(async () => (await tickets.set("k", {} as any), (await tickets.find({ open: true })).has("k"))));
});

test("a held call that its function could not parse fails before the commit", async () => {
  await app.run(() => assert.rejects(notify({ to: "ada" }), CallError));
  await assert.rejects(call("notify", { to: "ada" }), /do not fit the schema of notify/);
  const followed = once(notified, "ada!!");
  await app.run(async () => void (await notify({ to: String(await notify({ to: "ada!" })) })));
  await followed;
});

test("an argument that names a resource has one spelling", async () => {
  for (const tool of ["credit", "creditLater", "close"]) await assert.rejects(call(tool, { email: "Ada" }), /must be spelled "ada"/);
  assert.equal((await app.run(() => credit({ email: "Ada" }))).value, "ada");
  await app.run(() => assert.rejects(creditLater({ email: "Ada" }), /must be spelled "ada"/));
  assert.ok(await call("booked", { day: "2030-01-02" }));
});

test("a call with an asynchronous schema keeps its place, and is still checked before the commit", async () => {
  for (const first of [() => pack({ id: "1", at: "noon" }), () => packOn({ id: "1", at: new Date(0) })]) {
    const delivered = on(moves, "move");
    await app.run(async () => void (await Promise.all([first(), ship({ id: "1", at: null })])));
    assert.deepEqual([(await delivered.next()).value, (await delivered.next()).value], [["pack"], ["ship"]]);
  }
  await app.run(() => assert.rejects(pack({ id: "none", at: "noon" }), CallError));
  await assert.rejects(app.run(() => pack({ id: "1", at: new Date(0) }).catch(() => null)), /pass plain data/);
});

test("a function's own argument may be named $unset", async () => {
  assert.deepEqual((await app.run(() => erase({ $unset: ["email"] }))).value, ["email"]);
});

test("an input is taken at the call", async () => {
  const twice = <T>(use: (count: { n: number }) => Promise<T>, count = { n: 0 }) => Promise.all([1, 2].map(() => (count.n++, use(count))));
  const run = async <T>(use: (count: { n: number }) => Promise<T>) => (await app.run(() => twice(use))).value;
  assert.deepEqual(await run(app.transactional("copied", Count, ({ n }) => n)), [1, 2]);
  await assert.rejects(run(app.transactional("shared", z.any(), ({ n }) => n)), /give each call its own object/);
  const ids = await run(async (count) => (await child.submit(count)).id);
  assert.deepEqual(await Promise.all(ids.map((id) => app.result(id))), [1, 2]);
  await run((count) => counts.set(`k${count.n}`, count).then(() => null));
  assert.deepEqual(await inFunction(async () => [...(await counts.find()).values()]), [{ n: 1 }, { n: 2 }]);
});

test("nested functions still share a record", async () => {
  const add = app.transactional("add", z.any(), (count) => ++count.n);
  assert.deepEqual(await inFunction(async (count = { n: 0 }) => Promise.all([add(count), add(count)])), [1, 2]);
});
