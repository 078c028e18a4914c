// What a function is given, and what its caller and its undo are given back. A case may be named for its file in journal/bugs.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { EventEmitter, on, once } from "node:events";
import { test } from "node:test";
import { setImmediate as nextTurn } from "node:timers/promises";
import { z } from "zod";
import { App, CallError, Placeholder, type Tx } from "../src/index.js";
import { erasable, expectEffects, held, makeApp, maxWaitMs, repaired, unique, until } from "./shop.js";

const app = makeApp();
const call = async (tool: string, args: object) => (await app.run((tx) => tx.call(tool, args))).value;
const echo = app.read("echo", z.any(), (value) => value, { resources: [] });
const echoLater = app.read("echoLater", z.object({ at: z.any() }).refine(async () => true), ({ at }) => typeof at, { resources: [] });
const limitOf = app.read("limitOf", z.string(), (name) => new Map([["ada", 5]]).get(name), { resources: [] });
const references: string[] = [];
const Seat = z.object({ seat: z.object({ reference: z.string().default(() => randomUUID()) }) });
const undone = new EventEmitter();
const hold = app.reversible("hold", Seat, ({ seat }) => void references.push(seat.reference), { ...erasable, undo: (_, { seat }) => undone.emit("undone", seat.reference) });
let today = "Monday";
const Stay = z.object({ day: z.string().default(() => today), nights: z.number().default(1) });
const stay = app.reversible("stay", Stay, () => {}, { ...erasable, undo: (result, { day }) => undone.emit("stay", result, day) });
const day = z.string().default(() => today);
const Leg = z.object({ day: day.transform((name) => `on ${name}`) });
/** Schemas with a default that changes, each with an input that leaves it out. */
const dependOnToday: Record<string, [z.ZodType, object]> = {
  plain: [z.object({ day }), {}],
  transformed: [Leg, {}],
  renamed: [z.object({ day }).transform(({ day }) => ({ when: day })), {}],
  asynchronous: [z.object({ day }).refine(async () => true), {}],
  nested: [z.object({ legs: z.array(Leg.nullable()), byName: z.record(z.string(), Leg) }), { legs: [{}, null], byName: { a: {} } }],
  union: [z.object({ leg: z.discriminatedUnion("by", [z.object({ by: z.literal("air"), gate: day }), Leg.extend({ by: z.literal("sea") })]) }), { leg: { by: "sea" } }],
  list: [z.array(Leg), { input: [{}] }],
  nullish: [z.object({ day: z.string().nullish().transform((given) => given ?? today) }), { day: null }],
  nullable: [z.object({ days: z.array(z.string().nullable().transform((given) => given ?? today)) }), { days: [null] }],
  prefault: [z.object({ day: z.string().transform((name) => name.length).prefault(() => today) }), {}],
};
for (const [name, [schema]] of Object.entries(dependOnToday)) {
  const undoSchema = name === "asynchronous" ? z.object({ day }) : schema;
  app.reversible(`${name}Day`, schema, (input) => input, { ...erasable, undoSchema, undo: (held, input) => undone.emit(name, held, input) });
}
const Late = z.object({ day: z.string().transform((name) => name.length).default(() => today.length) });
app.reversible("late", Late, () => {}, { ...erasable, undoSchema: Late, undo: () => {} });
const LateForNull = z.object({ day: z.string().nullable().transform((name) => (name ?? today).length) });
app.reversible("lateForNull", LateForNull, () => {}, { ...erasable, undoSchema: LateForNull, undo: () => {} });
let releases = 0;
const release = async () => (++releases === 1 ? Promise.reject(new Error("it is busy")) : undone.emit("seat"));
const seats = app.reversible("seats", z.array(z.string()), () => {}, { ...erasable, undo: (_, all) => all.map(release) });
const runs: string[] = [];
const runTwice = (input: { day: string }) => {
  today = "Tuesday";
  if (runs.push(input.day) === 1) throw new Error("its answer was lost");
};
app.reversible("twice", z.object({ day }), runTwice, { ...erasable, undo: (_, { day }) => undone.emit("twice", day) });
const silent = app.workflow("silent", z.void(), () => {});
const notified = new EventEmitter();
const notify = app.irreversible("notify", z.object({ to: z.string().refine((to) => to.endsWith("!")) }), ({ to }) => (notified.emit(to), `${to}!`), { ...held, returns: z.string() });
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
const erase = app.read("erase", z.object({ $unset: z.array(z.string()).optional() }), ({ $unset }) => $unset ?? null, { resources: [] });
const Count = z.object({ n: z.number() });
const child = app.workflow("child", Count, (_, { n }) => n);

test("the input of an asynchronous schema is compared too", async () => {
  await assert.rejects(app.run((tx) => echoLater(tx, { at: new Date() })), /would come back from JSON as/);
  assert.equal((await app.run((tx) => echoLater(tx, { at: 7 }))).value, "number");
});

test("a result of undefined arrives as undefined, and one of null as null", async () => {
  const [id, limitOfBob] = [randomUUID(), (tx: Tx) => limitOf(tx, "bob")];
  const limit: number | undefined = (await app.run(limitOfBob, { id })).value;
  assert.equal(limit, undefined);
  const again = await app.run(limitOfBob, { id });
  assert.deepEqual([again.repeat, again.value], [true, undefined]);
  assert.equal((await app.run((tx) => echo(tx, null))).value, null);
  assert.equal(await (await silent.start()).result(), undefined);
  const released = once(undone, "stay");
  await assert.rejects(app.run((tx) => stay(tx, {}).then(() => Promise.reject(new RangeError()))), RangeError);
  assert.equal((await released)[0], undefined);
});

test("an undo gets the defaults of its call", async () => {
  const released = once(undone, "undone");
  await assert.rejects(app.run((tx) => hold(tx, { seat: {} }).then(() => Promise.reject(new RangeError()))), RangeError);
  assert.deepEqual(await released, references);
  const releasedAgain = once(undone, "undone");
  await abortTomorrow("hold", { seat: {} });
  assert.deepEqual(await releasedAgain, references.slice(1));
});

/** Makes a call as a caller without the function does, and aborts on the next day. */
async function abortTomorrow(tool: string, args: object): Promise<void> {
  today = "Monday";
  const workflow = (tx: Tx) => tx.call(tool, args).then(() => ((today = "Tuesday"), Promise.reject(new RangeError())));
  await assert.rejects((await app.client()).run({ id: randomUUID() }, workflow), RangeError);
}

for (const [name, [, args]] of Object.entries(dependOnToday)) {
  test(`a default that has changed is not given to the undo of a caller without the function: ${name}`, async () => {
    const released = once(undone, name);
    await abortTomorrow(`${name}Day`, args);
    const [held, input] = await released;
    assert.deepEqual(input, held);
  });
}

test("each run of a call gets the same defaults as its undo", async () => {
  const released = once(undone, "twice");
  await abortTomorrow("twice", {});
  assert.deepEqual([...runs, ...(await released)], ["Monday", "Monday", "Monday"]);
});

test("a default that no input can stand for must be given", async () => {
  const client = await app.client();
  await assert.rejects(client.run({ id: randomUUID() }, (tx) => tx.call("late", {})), /put the default before the transform/);
  await assert.rejects(client.run({ id: randomUUID() }, (tx) => tx.call("lateForNull", { day: null })), /cannot be kept for the undo/);
  await client.run({ id: randomUUID() }, (tx) => tx.call("late", { day: today }));
});

test("a generator is not taken for a function", async () => {
  async function* lazy() {}
  assert.throws(() => new App().transactional("lazy", z.void(), lazy), /is a generator/);
  assert.throws(() => new App().reversible("lazy", z.object({}), () => null, { ...erasable, undo: lazy }), /is a generator/);
  await assert.rejects(app.run((tx) => app.transactional("wrapped", z.void(), () => lazy())(tx)), /returned a generator/);
});

test("an undo that returns a list of promises is done only when they all are", async () => {
  const released = once(undone, "seat");
  await assert.rejects(app.run((tx) => seats(tx, ["1a"]).then(() => Promise.reject(new RangeError()))), RangeError);
  await released;
});

test("a held call that its function could not parse fails before the commit", async () => {
  await app.run((tx) => assert.rejects(notify(tx, { to: "ada" }), CallError));
  await assert.rejects(call("notify", { to: "ada" }), /do not fit the schema of notify/);
  const followed = once(notified, "ada!!");
  await app.run(async (tx) => void (await notify(tx, { to: String(await notify(tx, { to: "ada!" })) })));
  await followed;
});

test("an argument that names a resource has one spelling", async () => {
  for (const tool of ["credit", "creditLater", "close"]) await assert.rejects(call(tool, { email: "Ada" }), /must be spelled "ada"/);
  assert.equal((await app.run((tx) => credit(tx, { email: "Ada" }))).value, "ada");
  assert.equal((await app.run((tx) => creditLater(tx, { email: "Ada" }))).value, "ada");
  assert.ok(await call("booked", { day: "2030-01-02" }));
});

test("a call with an asynchronous schema keeps its place, and is still checked before the commit", async () => {
  for (const first of [(tx: Tx) => pack(tx, { id: "1", at: "noon" }), (tx: Tx) => packOn(tx, { id: "1", at: new Date(0) })]) {
    const delivered = on(moves, "move");
    await app.run(async (tx) => void (await tx.all(first, (tx) => ship(tx, { id: "1", at: null }))));
    assert.deepEqual([(await delivered.next()).value, (await delivered.next()).value], [["pack"], ["ship"]]);
  }
  await app.run((tx) => assert.rejects(pack(tx, { id: "none", at: "noon" }), CallError));
  await assert.rejects(app.run((tx) => pack(tx, { id: "1", at: new Date(0) })), /pass plain data/);
});

test("a function's own argument may be named $unset", async () => {
  assert.deepEqual((await app.run((tx) => erase(tx, { $unset: ["email"] }))).value, ["email"]);
});

test("a function is not done while a promise that it returns has failed", async (t) => {
  const app = makeApp(t);
  let tries = 0;
  const send = async () => assert.ok(++tries > 1, "it is busy");
  const mail = app.irreversible(unique(), z.array(z.string()), (to) => ({ sent: to.map(send) }), { dedupe: "key", keyLifetimeMs: 86_400_000, resources: [], neverRefuses: true });
  await app.run((tx) => mail(tx, ["ada"]).then(() => {}));
  for (const deadline = Date.now() + maxWaitMs; tries < 2; await nextTurn()) assert.ok(Date.now() < deadline);
});

test("the queries that a function returns are run once, at any depth", async (t) => {
  const [app, ran] = [makeApp(t), [] as string[]];
  // oxlint-disable-next-line no-thenable -- as a query builder has
  const query = (to: string) => ({ then: (done: (value: number) => void) => done(ran.push(to)) });
  const book = app.reversible(unique(), z.string(), () => 1, { ...erasable, undo: (_, to) => [query(to), Promise.resolve([query("bob")])] });
  await assert.rejects(app.run((tx) => book(tx, "ada").then(() => Promise.reject(new Error("sold out")))), /sold out/);
  for (const deadline = Date.now() + maxWaitMs; ran.length < 2; await nextTurn()) assert.ok(Date.now() < deadline);
  assert.deepEqual(ran, ["ada", "bob"]);
});

test("values-change: an argument or a result that would come back as another value is refused", async (t) => {
  const own = makeApp(t);
  // @ts-expect-error the compiler refuses it too
  const expiry = own.read(unique(), z.string(), () => new Date(0), { resources: [] });
  await assert.rejects(own.run((tx) => expiry(tx, "card")), /would come back from JSON as/);
  for (const value of [{ at: new Date() }, [undefined], 7n]) await assert.rejects(app.run((tx) => echo(tx, value)), /would come back from JSON as/);
});

test("a result keeps its type, even a recursive one or a tuple", async () => {
  type Json = string | Json[] | { [name: string]: Json };
  const tree = new App().recorded("tree", z.void(), (): [Json, number] => [[{ leaf: "a" }], 1]);
  assert.deepEqual((await app.run((tx) => tree(tx))).value satisfies [Json, number], [[{ leaf: "a" }], 1]);
});

test("bytes reach a caller, an undo and a later run as base64", async (t) => {
  const [own, bytes] = [makeApp(t), Buffer.from("89504efbff", "hex")];
  const make = () => ({ number: "B-17", label: bytes, pages: [new Uint8Array(bytes).subarray(3)] });
  const book = own.reversible(unique(), z.string(), make, { ...erasable, undo: (booking) => undone.emit("label", booking) });
  const print = own.recorded("print", z.void(), make);
  const want = { number: "B-17", label: "iVBO+/8=", pages: ["+/8="] };
  assert.deepEqual((await own.run((tx) => book(tx, "17"))).value satisfies typeof want, want);
  assert.deepEqual(await repaired(own, (tx) => print(tx)), want);
  const cancelled = once(undone, "label");
  await assert.rejects(own.run((tx) => book(tx, "18").then(() => Promise.reject(new RangeError()))), RangeError);
  assert.deepEqual(await cancelled, [want]);
});

for (const [what, label] of Object.entries({ "too large": Buffer.alloc(300_000), "not JSON": new Map() })) {
  test(`refund-lost-to-a-type: an undo is given the rest of a result of which a part is ${what}`, async (t) => {
    const own = makeApp(t);
    const book = own.reversible(unique(), z.string(), () => ({ number: "B-17", parts: [{ label: label as any }] }), { ...erasable, undo: (booking) => undone.emit(what, booking) });
    const cancelled = once(undone, what);
    await assert.rejects(own.run((tx) => book(tx, "17")), /has taken effect, but/);
    const [booking] = await cancelled;
    assert.equal(booking.number, "B-17");
    assert.throws(() => booking.parts[0].label, /needs the member label/);
  });
}

class Booking {
  readonly #number = "B-17";
  readonly seats = ["1a"];
  readonly client = new EventEmitter();
  get number() {
    return this.#number;
  }
  cancel() {}
}
for (const Result of [Booking, Map]) {
  test(`refund-lost-to-a-type: an undo is run if the whole result is a ${Result.name}`, async (t) => {
    const [own, given] = [makeApp(t), [] as any[]];
    const book = own.reversible(unique(), z.string(), (): any => new Result(), { ...erasable, undo: (result) => void given.push(result) });
    await assert.rejects(own.run((tx) => book(tx, "17")), /has taken effect, but/);
    await until(() => given.length > 0);
    if (Result === Map) assert.throws(() => Array.from(given[0]), /needs the member/);
    else assert.deepEqual([given[0].number, given[0].seats], ["B-17", ["1a"]]);
    for (const name of Result === Map ? ["get"] : ["cancel", "client"]) assert.throws(() => given[0][name], /needs the member/);
  });
}

test("an input is refused if its union would drop a member that a later choice has", async (t) => {
  const [own, Load] = [makeApp(t), z.object({ ref: z.string() })];
  const Hazardous = Load.extend({ hazardous: z.boolean() });
  const schemas = [z.union([Load, Hazardous]), z.union([Hazardous, Load]), z.union([Hazardous.transform(({ hazardous }) => ({ risky: hazardous })), Load])];
  const [narrow, wide, renaming] = schemas.map((load) => own.workflow(unique(), z.object({ loads: z.array(load) }), (_, { loads }) => loads));
  const loads = [{ ref: "1", hazardous: true }];
  await assert.rejects(narrow.start({ loads }), /loads\.0\.hazardous/);
  assert.deepEqual([await (await wide.start({ loads })).result(), await (await renaming.start({ loads })).result()], [loads, [{ risky: true }]]);
});

test("a configured tool has types, and a change whose result does not fit them ends the workflow", async () => {
  const [order, Order] = [unique(), z.object({ order: z.string(), text: z.string().default("hi") })];
  const [get, book] = [app.configured("get", z.object({ key: z.string() }), z.number()), app.configured("book", Order)];
  await app.run(async (tx) => {
    assert.equal((await get(tx, { key: order })) satisfies number, 10);
    await assert.rejects(get(tx, { key: 7 as never }), /key: .*expected string/);
    assert.ok((await book(tx, { order })) instanceof Placeholder);
  });
  await expectEffects(order, ["book(hi)"]);
  await assert.rejects(app.run((tx) => app.configured("charge", Order, z.date())(tx, { order }).catch(() => null)), /the result of charge does not fit/);
  await expectEffects(order, ["book(hi)", "charge(hi)", "refund(hi)"]);
});

test("input-read-late, lone-call-arguments: an input is taken at the call, and a repair finds it as it was", async () => {
  const count = { n: 1 };
  const changing = <T>(work: Promise<T>) => (count.n++, work);
  const { value } = await app.run(async (tx) => {
    count.n = 1;
    await assert.rejects(app.transactional("raise", z.any(), (_, own) => own.n++)(tx, count), TypeError);
    await assert.rejects(app.transactional("drain", z.any(), (_, own) => [...own])(tx, [1].values()), /is an iterator/);
    const read = await changing(app.transactional("read", z.any(), (_, { n }) => n)(tx, count));
    return [read, (await changing(echo(tx, count))).n, (await changing(child.submit(tx, count))).id];
  });
  assert.deepEqual([value[0], value[1], await app.result(value[2])], [1, 2, 3]);
});

const Wallet = z.object({ vouchers: z.array(z.string()) });
const outbox: string[] = [];
const defaults: Record<string, [schema: z.ZodType, change: (part: any) => unknown, ending: number | "read-only"]> = {
  "a default that each parse copies": [z.array(z.string()).default([]), (list) => list.push("a"), 1],
  "schema-default-shared-between-workflows": [Wallet.default({ vouchers: [] }), (wallet) => wallet.vouchers.push("a"), "read-only"],
  "a value of catch": [z.any().optional().pipe(Wallet.catch({ vouchers: [] })), (wallet) => wallet.vouchers.push("a"), "read-only"],
  "copied-default-swallows-an-effect": [z.any().default(() => outbox), (list) => list.push("a"), "read-only"],
  "part-of-a-default-is-copied": [z.any().default(() => ({ outbox })), (via) => via.outbox.push("a"), "read-only"],
  "date-default-drifts-between-calls": [z.any().default(new Date(0)), (date) => date.setTime(1), "read-only"],
};
for (const [name, [part, change, ending]] of Object.entries(defaults)) {
  test(`${name}: a change to a default reaches no other call, and is not swallowed`, async (t) => {
    const [own, schema] = [makeApp(t), z.object({ part })];
    const attempt = async (input: any) => change(input.part);
    const use = (input: unknown) => attempt(input).catch((error) => (error instanceof TypeError ? "read-only" : String(error)));
    const calls = [own.read(unique(), schema, use, { resources: [] }), own.recorded("use", schema, use), own.transactional("use", schema, (_, input) => use(input))];
    const workflow = own.workflow(unique(), schema, (_, input) => use(input));
    for (let i = 0; i < 2; i++) {
      for (const each of calls) assert.equal((await own.run((tx) => each(tx, {} as never))).value, ending);
      assert.equal(await (await workflow.start({} as never)).result(), ending);
    }
    assert.ok(!Object.isFrozen(outbox));
  });
}

test("linked-input-blocks-the-worker: an input's objects are not walked once for each path to them", async (t) => {
  const app = makeApp(t);
  let walks = 0;
  const link = (stages: number) => {
    let task: object = new Proxy({}, { ownKeys: () => (walks++, []) });
    for (let i = 0; i < stages; i++) task = { needs: [task, task] };
    return task;
  };
  await (await app.workflow(unique(), z.number().transform(link), () => {}).start(10)).result();
  assert.ok(walks < 100, `${walks} walks`);
});
