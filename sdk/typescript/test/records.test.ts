// Rule 4 of docs/contract.md. A case is named for its file in journal/bugs, and record_tools.test.ts has those that need a tool.
import assert from "node:assert/strict";
import { test } from "node:test";
import { runInThisContext } from "node:vm";
import { inspect } from "node:util";
import { z } from "zod";
import { App, type Tx } from "../src/index.js";
import { inFunction, makeApp, unique } from "./shop.js";

const app = makeApp();
const Place = z.object({ city: z.string() });
const Order = z.object({ to: Place, stops: z.array(Place), at: z.coerce.date(), shipped: z.boolean().default(false), note: z.string().nullish(), seats: z.coerce.number().optional() });
const orders = app.records("orders", Order, { index: ["at", "shipped"] });
const anything = app.records("anything", z.any());
const items = app.records("items", z.preprocess((item: any) => ("qty" in item ? { count: item.qty } : item), z.object({ count: z.number() })));
const prices = app.records("prices", z.object({ price: z.number().transform((cents) => cents / 100), sold: z.boolean() }));
const wallets = app.records("wallets", z.object({ wallet: z.object({ vouchers: z.array(z.string()) }).default({ vouchers: [] }) }));
const routes = app.records("routes", z.array(Place));
class Account {
  constructor(public entries: number[]) {}
}
const accounts = app.records("accounts", z.object({ entries: z.array(z.number()) }).transform(({ entries }) => new Account(entries)));

const at = "2027-01-06T00:30:00.123456+02:00";
/** An order as a newer worker in another language has stored it. */
const foreign = { to: { city: "Oslo", street: "Kai 1" }, stops: [{ city: "Moss" }], at, extra: [1] };
const raw = async (key: string, name = "orders") => (await app.run((tx) => tx.call(`${name}.get`, { key }))).value;

async function given(value: unknown = foreign, name = "orders"): Promise<string> {
  const key = unique();
  await app.run((tx) => tx.call(`${name}.put`, { key, value }));
  return key;
}

const assignments: Record<string, (order: any, tx: Tx) => unknown> = {
  "change-in-place-unseen, frozen-record-takes-an-assignment": (order) => (order.shipped = true),
  "equal-assignment-is-unseen": (order) => (order.shipped = false),
  "a nested member": (order) => (order.to.city = "Rome"),
  "left-behind-copy-goes-stale, shared-look-up-gives-a-copy: a list": (order) => order.stops.push({ city: "Son" }),
  "a date": (order) => order.at.setFullYear(2030),
  "nested-function-gets-a-copy: a part that a schema passes through": (order, tx) => app.transactional("ship", z.any(), (_, own) => (own.shipped = true))(tx, order),
};
for (const [name, assign] of Object.entries(assignments)) {
  test(`${name}: a record is read-only, from get and from find`, async () => {
    const key = await given();
    await app.run(async (tx) => {
      for (const order of [await orders.get(tx, key), (await orders.find(tx, {}, { prefix: key })).get(key)]) await assert.rejects(async () => assign(order, tx), TypeError);
    });
    assert.deepEqual(await raw(key), foreign);
  });
}

test("an assignment to a record throws in sloppy code too, and a record can be cloned and printed", async () => {
  const key = await given();
  const { value: order } = await app.run((tx) => orders.get(tx, key));
  for (const line of ["order.shipped = true", "order.to.city += '!'", "order.stops[0] = null"]) {
    assert.throws(() => runInThisContext(`(order) => { ${line}; }`)(order), /write a record with update/);
  }
  assert.deepEqual(structuredClone(order), order);
  assert.equal(inspect(order), inspect(structuredClone(order)));
});

const reshapings = ['order.note = "fragile"', "order.to.zip = 1", "order.stops[1] = order.stops[0]", "delete order.to", "delete order.stops[0].city", "delete order.shipped; order.shipped = true", "order.stops.length = 0", "order.stops.length = 2"];
for (const line of reshapings.flatMap((each) => [each, `"use strict"; ${each}`])) {
  test(`sloppy-code-adds-a-member: nothing commits after ${line}`, async () => {
    const [key, reshape] = [await given(), runInThisContext(`(order) => { ${line}; }`)];
    const read = app.transactional("read", z.void(), (tx) => orders.get(tx, key));
    const passThrough = app.transactional("pass", z.object({ order: z.any(), rush: z.boolean().default(false) }), (_, { order }) => reshape(order));
    const programs: ((tx: Tx) => Promise<unknown>)[] = [
      async (tx) => reshape(await orders.get(tx, key)),
      async (tx) => reshape((await orders.find(tx, {}, { prefix: key })).get(key)),
      async (tx) => reshape(await read(tx)),
      async (tx) => passThrough(tx, { order: structuredClone(await orders.get(tx, key)) }),
    ];
    for (const program of programs) await assert.rejects(app.run((tx) => program(tx).then(() => orders.update(tx, key, { shipped: true }))), /a read-only copy of the (record|input)/);
    assert.deepEqual(await raw(key), foreign);
  });
}

test("nested-member-dropped: set does not replace a list that has been read without some of its items' members", async () => {
  const extend = (key: string) => app.run(async (tx) => routes.set(tx, key, [...(await routes.get(tx, key))!, { city: "Son" }]));
  const [newer, known] = [await given([foreign.to], "routes"), await given(foreign.stops, "routes")];
  await assert.rejects(extend(newer), /this change would lose them/);
  await extend(known);
  assert.deepEqual([await raw(newer, "routes"), await raw(known, "routes")], [[foreign.to], [...foreign.stops, { city: "Son" }]]);
});

test("schema-default-shared-between-workflows: a record's default is read-only, as is a record of a class", async () => {
  const [wallet, account] = [await given({}, "wallets"), await given({ entries: [] }, "accounts")];
  await app.run(async (tx) => {
    const [defaulted, instance]: any[] = [await wallets.get(tx, wallet), await accounts.get(tx, account)];
    assert.ok(instance instanceof Account);
    for (const change of [() => defaulted.wallet.vouchers.push("5"), () => instance.entries.push(1), () => (instance.entries = [])]) assert.throws(change, TypeError);
  });
});

const updates: Record<string, [members: any, stored: object | RegExp]> = {
  "set-rewrites-an-untouched-member, untouched-time-is-rewritten, nested-member-dropped": [{ note: "hi" }, { note: "hi" }],
  "kept-time-undoes-a-set": [{ at: new Date(at) }, { at: new Date(at).toISOString() }],
  "a default that is written": [{ shipped: false }, { shipped: false }],
  "a string for a number": [{ seats: "7" }, { seats: 7 }],
  "a whole list": [{ stops: [] }, { stops: [] }],
  "a null": [{ note: null }, { note: null }],
  "nested-member-dropped": [{ to: { city: "Bergen" } }, /this change would lose them/],
  "a misspelled name": [{ shiped: true }, /shiped would come back from JSON as undefined/],
  "a wrong type": [{ shipped: "yes" }, /does not fit/],
  "an undefined member": [{ note: undefined }, /leave it out to keep it, or write null/],
};
for (const [name, [members, stored]] of Object.entries(updates)) {
  test(`${name}: an update writes only what it names, or is refused`, async () => {
    const key = await given();
    await app.run(async (tx) => {
      await orders.get(tx, key);
      const updating = orders.update(tx, key, members);
      await (stored instanceof RegExp ? assert.rejects(updating, stored) : updating);
    });
    assert.deepEqual(await raw(key), stored instanceof RegExp ? foreign : { ...foreign, ...stored });
  });
}

test("untouched-naive-time-is-shifted, untouched-indexed-time-is-respelled: every spelling of a time stays", async () => {
  for (const time of ["2027-01-06T10:00:00", "2027-01-06T10:00:00Z", "2027-01-06", 1800000000000]) {
    const key = await given({ ...foreign, at: time });
    await app.run((tx) => orders.update(tx, key, { shipped: true }));
    assert.deepEqual(await raw(key), { ...foreign, at: time, shipped: true });
  }
});

test("kept-text-undoes-an-assignment: a search finds its function's own write, even by a default", async () => {
  const key = await given();
  const found = await app.run((outer) =>
    inFunction(outer, async (tx) => {
      await orders.update(tx, key, { at: new Date(at) });
      await orders.set(tx, `${key}/new`, { to: { city: "Son" }, stops: [], at: new Date(0) } as never);
      const searches = [orders.find(tx, { at: new Date(at) }, { prefix: key }), orders.find(tx, { shipped: false }, { prefix: key })];
      return (await Promise.all(searches)).map((rows) => [...rows.keys()]);
    }),
  );
  assert.deepEqual(found.value, [[key], [`${key}/new`]]);
});

test("any-set-hides-a-lost-change, set-after-a-copy-is-refused: set replaces no object that any function has read, until it is deleted", async () => {
  const key = await given();
  await app.run(async (tx) => {
    const order = (await inFunction(tx, (inner) => orders.get(inner, key)))!;
    await assert.rejects(inFunction(tx, (inner) => orders.set(inner, key, order)), /orders\.update\(tx, key/);
    await assert.rejects(orders.update(tx, `${key}/none`, { shipped: true }), /does not exist/);
    await orders.delete(tx, key);
    await orders.set(tx, key, order);
  });
  assert.deepEqual(await raw(key), { to: { city: "Oslo" }, stops: foreign.stops, at: new Date(at).toISOString(), shipped: false });
});

test("set-of-a-copy-rewrites-the-callers-object, one-object-in-two-records-is-watched-once, input-read-late: a write stores the value as it is then", async () => {
  const [order, history, later] = [await given({ cents: 100 }, "anything"), unique(), unique()];
  await app.run((outer) =>
    inFunction(outer, async (tx) => {
      await anything.set(tx, history, await anything.get(tx, order));
      await anything.update(tx, order, { cents: 70 });
      const value = { cents: 1 };
      const setting = anything.set(tx, later, value);
      value.cents = 2;
      await setting;
    }),
  );
  assert.deepEqual(await Promise.all([order, history, later].map((key) => raw(key, "anything"))), [{ cents: 70 }, { cents: 100 }, { cents: 1 }]);
});

test("a write cannot undo that of a nested function, or of another branch of tx.all", async () => {
  const key = await given(10, "anything");
  const take = async (tx: Tx, between?: () => unknown) => {
    const left = await anything.get(tx, key);
    await between?.();
    await anything.set(tx, key, left - 1);
  };
  await assert.rejects(app.run((tx) => take(tx, () => inFunction(tx, (inner) => take(inner)))), /was read as 10, and is now 9/);
  await assert.rejects(app.run((tx) => anything.get(tx, key).then(() => tx.all(take, take))), /was read as 10, and is now 9/);
  assert.equal(await raw(key, "anything"), 10);
});

test("renamed-member-undoes-writes: a write that a field's old name would hide is refused", async () => {
  const key = await given({ qty: 10 }, "items");
  await assert.rejects(app.run((tx) => items.update(tx, key, { count: 7 })), /count would come back from JSON as 10/);
});

test("values-change, record-reads-back-as-another: a value that would be read as another is refused", async () => {
  const changed = /would come back from JSON as/;
  for (const value of [{ at: new Date() }, [undefined], 7n, Buffer.from("a")]) await assert.rejects(app.run((tx) => anything.set(tx, "one", value)), changed);
  await assert.rejects(app.run((tx) => prices.set(tx, "one", { price: 2500, sold: false })), changed);
  const key = await given({ price: 2500, sold: false }, "prices");
  await app.run((tx) => prices.update(tx, key, { sold: true }));
  assert.deepEqual(await raw(key, "prices"), { price: 2500, sold: true });
});

test("union-record-reads-back-as-another, enum-tagged-union-is-refused: a record that would read back as another choice of its union is refused", async (t) => {
  const Paid = z.object({ cents: z.number(), at: z.coerce.date() });
  const Refunded = Paid.extend({ by: z.string() });
  const Tagged = z.discriminatedUnion("is", [Paid.extend({ is: z.literal("paid") }), Refunded.extend({ is: z.literal("refunded") })]);
  const refund = { cents: 100, at: new Date(), by: "ada" };
  const cases: [schema: z.ZodType, value: object, refused?: boolean][] = [
    [z.union([Paid, Refunded]), refund, true],
    [z.union([Paid, z.record(z.string(), z.any())]), refund, true],
    [z.lazy(() => z.union([Paid.meta({ id: "Paid" }), Refunded.meta({ id: "Refunded" })])).transform((payment) => payment), refund, true],
    [z.union([Refunded, Paid]), { ...refund, note: "unknown to both" }],
    [Tagged, { ...refund, is: "paid" }],
    ...[z.enum(["refunded", "void"]), z.literal(["refunded", "void"]), z.union([z.literal("refunded"), z.literal("void")])].flatMap((is): typeof cases => [
      [z.discriminatedUnion("is", [Paid.extend({ is: z.literal("paid") }), Refunded.extend({ is })]), { ...refund, is: "paid" }],
      [z.union([Paid.extend({ is }), Refunded.extend({ is })]), { ...refund, is: "void" }, true],
    ]),
    [z.unknown().pipe(z.union([Paid, Refunded])), refund, true],
    [Paid, refund],
  ];
  const own = makeApp(t);
  const collections = cases.map(([schema], i) => own.records(`payments${i}`, schema));
  for (const [i, [, value, refused]] of cases.entries()) {
    const setting = own.run((tx) => collections[i].set(tx, "1", value));
    await (refused ? assert.rejects(setting, /1\.by would come back from JSON as undefined/) : setting);
  }
});

test("errors say what to do", async () => {
  assert.throws(() => new App().records("posts", z.object({ tags: z.array(z.string()).nullable() }), { index: ["tags"] }), /never matches a list/);
  await assert.rejects(app.answer("sale/17" as any, true), /app.status/);
  await assert.rejects(new App({ gateways: ["http://127.0.0.1:7420"] }).start(), /host:port/);
  await assert.rejects(new App({ gateways: ["127.0.0.1:1"], signal: AbortSignal.timeout(100) }).start(), /sluice dev/);
});
