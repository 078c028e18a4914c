// Nothing is respelled, lost or withdrawn that the program did not change.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { z } from "zod";
import { Latch } from "../src/context.js";
import { App, ExactNumber, Retraction, type Tx } from "../src/index.js";
import { withStoredParts } from "../src/values/kept.js";
import { erasable, makeApp, unique, until } from "./shop.js";

const app = makeApp();
const limits = app.records("limits", z.object({ note: z.string(), most: z.number(), price: z.number() }));
const Events = z.array(z.object({ at: z.coerce.date() })).catch([]);
const [loads, logs] = [app.records("timed_loads", z.object({ events: Events })), app.records("timed_logs", Events)];
const quoted = new Set<string>();
const unexpired = z.string().refine((quote) => !quoted.has(quote));
const accept = app.reversible("accept_quote", unexpired, (quote) => void quoted.add(quote), { ...erasable, undoSchema: z.string(), undo: (_, quote) => quoted.delete(quote) });
const refunded: string[] = [];
const pay = app.reversible("pay_by_name", z.string(), (name) => ({ receipt: name, label: name.slice(0, 4) }), { ...erasable, undo: ({ receipt }) => refunded.push(receipt) });

test("an update keeps the text of the numbers that it does not name", async () => {
  const key = unique();
  await app.run((tx) => tx.call("limits.put", { key, value: { note: "", most: new ExactNumber("1e+16"), price: new ExactNumber("10.50") } }));
  await app.run((tx) => limits.update(tx, key, { note: "checked" }));
  const { value } = await app.run(async (tx) => [(await tx.tryCall("limits.get", { key })).json, (await limits.get(tx, key))!.most]);
  assert.deepEqual(value, ['{"note":"checked","most":1e+16,"price":10.50}', 1e16]);
});

test("an append keeps the other items as they are stored, and erases none that its schema has hidden", async () => {
  const [key, old, added] = [unique(), { at: "2027-01-02T01:30:00.123456+02:00" }, { at: new Date(0) }];
  const prepend = (events: object[]) => async (tx: Tx) => {
    await tx.call("timed_loads.put", { key, value: { events } });
    await tx.call("timed_logs.put", { key, value: events });
    await loads.update(tx, key, { events: [added, ...(await loads.get(tx, key))!.events] });
    await logs.set(tx, key, [added, ...(await logs.get(tx, key))!]);
    return [(await tx.call<any>("timed_loads.get", { key })).events[1], (await tx.call<any>("timed_logs.get", { key }))[1]];
  };
  assert.deepEqual((await app.run(prepend([old]))).value, [old, old]);
  await assert.rejects(app.run(prepend([old, { at: "soon" }])), /would lose them/);
});

test("an undo has its own schema for an input that has lapsed", async () => {
  await assert.rejects(app.run((tx) => accept(tx, "a").then(() => Promise.reject(new Error("its own error")))), /its own error/);
  await until(async () => quoted.size === 0);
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

test("no item is given the stored value of another that reads alike", async () => {
  const [first, second, asRead] = ["123456", "123999", "123"].map((fraction) => ({ at: `2027-01-02T01:30:00.${fraction}Z` }));
  for (const [events, reads] of [[[first, second], true], [[first], false]] as const) {
    const key = unique();
    const { value } = await app.run(async (tx) => {
      await tx.call("timed_loads.put", { key, value: { events } });
      if (reads) await loads.get(tx, key);
      await loads.update(tx, key, { events: [{ at: new Date(second.at) }] });
      return tx.call("timed_loads.get", { key });
    });
    assert.deepEqual(value, { events: [asRead] });
  }
});

test("an item keeps its stored text and gains the members that are written", () => {
  const lines = (names: string, more = {}) => names.split("").map((name) => ({ name, taxes: [{ rate: 7, ...more }], ...more }));
  const euros = { currency: "EUR" };
  for (const [order, kept] of [["ab", "AB"], ["abc", "ABc"], ["cab", "cAB"], ["ba", "BA"]]) {
    assert.deepEqual(withStoredParts(lines(order, euros), lines("AB"), lines("ab", euros)), lines(kept, euros));
  }
});

test("an undo whose schema could refuse its input later is refused when it is declared", () => {
  const declare = (schema: z.ZodType, undoSchema?: z.ZodType) => new App().reversible("charge", schema, () => {}, { ...erasable, undoSchema, undo: () => {} });
  const soon = z.iso.datetime().pipe(z.coerce.date<string>().min(new Date()));
  for (const schema of [unexpired, z.object({ quotes: z.lazy(() => z.array(unexpired).optional()) }), z.string().superRefine(() => {}), soon]) {
    assert.throws(() => declare(schema), /give it an undoSchema/);
    assert.throws(() => declare(schema, schema), /leave out its refinements/);
  }
  assert.throws(() => declare(z.string().transform(Number)), /give it an undoSchema/);
  declare(z.object({ to: z.email().toLowerCase(), at: z.iso.datetime(), cents: z.int().min(1).default(1), site: z.url(), ip: z.ipv6() }));
});

test("a call is refused if its undoSchema would make another input", async (t) => {
  const own = makeApp(t);
  const charge = own.reversible(unique(), unexpired.toLowerCase(), (): void => assert.fail("it has run"), { ...erasable, undoSchema: z.string(), undo: () => {} });
  await assert.rejects(own.run((tx) => charge(tx, "SPRING")), /would not give its undo what the function gets/);
});
