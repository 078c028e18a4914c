// A fraction may be money, so it is a JavaScript number only where a schema, or the code that made it, says so.
import assert from "node:assert/strict";
import { test } from "node:test";
import { z } from "zod";
import { ExactNumber } from "../src/index.js";
import { parse } from "../src/values/schema.js";
import { erasable, makeApp, unique, until } from "./shop.js";

const app = makeApp();
const [paid, each] = [new ExactNumber("100.10"), new ExactNumber("11.06")];
const loose = app.records("loose_prices", z.record(z.string(), z.unknown()));
const typed = app.records("typed_prices", z.object({ paid: z.coerce.string(), each: z.number(), rest: z.array(z.union([z.number(), z.null()])) }));
const seen: unknown[] = [];
const note = <T>(value: T): T => (seen.push(value), value);
const step = app.recorded("note", z.any(), (value): any => note(value), { result: z.any() });
const hosted = app.reversible("note", z.any(), (value): any => note(value), { ...erasable, undo: (result, input) => void seen.push(result, input) });
const passOn = app.workflow("pass_on", z.any(), async (tx, value) => note(await step(tx, note(await tx.snapshot(() => note(value))))));

test("money with no type is exact in an answer, a record and a search", async () => {
  const key = unique();
  await app.run((tx) => tx.call("loose_prices.put", { key, value: { paid, each } }));
  await app.run(async (tx) => {
    const rows = [await tx.call("loose_prices.get", { key }), await loose.get(tx, key), (await loose.find(tx, {})).get(key)];
    for (const row of rows) assert.deepEqual({ ...(row as object) }, { paid, each });
  });
});

test("a schema chooses between a number and the digits", async () => {
  const key = unique();
  await app.run((tx) => tx.call("typed_prices.put", { key, value: { paid, each, rest: [each, null] } }));
  const { value } = await app.run(async (tx) => JSON.stringify(await typed.get(tx, key)));
  assert.equal(value, '{"paid":"100.10","each":11.06,"rest":[11.06,null]}');
});

test("an ExactNumber does not lose its digits unnoticed", () => {
  assert.throws(() => (paid as any) - 3 * (each as any), /decimal library/);
  assert.throws(() => structuredClone({ paid }), /ExactNumber/);
  assert.equal(JSON.stringify({ paid }), '{"paid":100.1}');
  assert.equal(JSON.stringify([new ExactNumber("0.10000000000000000001")]), '["0.10000000000000000001"]');
});

test("a record that is copied through JSON.stringify still has numbers", async () => {
  const [key, copy] = [unique(), unique()];
  await app.run((tx) => loose.set(tx, key, { paid, each }));
  await app.run(async (tx) => loose.set(tx, copy, JSON.parse(JSON.stringify(await loose.get(tx, key)))));
  const { value } = await app.run(async (tx) => JSON.stringify(await loose.get(tx, copy), ["paid", "each"]));
  assert.equal(value, '{"paid":100.1,"each":11.06}');
});

test("a choice of a union gets its numbers though a member is left to catch", async () => {
  const Quote = z.object({ each: z.number(), currency: z.string().catch("USD") });
  assert.deepEqual(await parse(Quote.nullable().catch(null), { each }), { each: 11.06, currency: "USD" });
});

const renamed = <T extends z.ZodType>(schema: T) => z.preprocess((old: any) => ({ ...old, each: old.price }), schema);

test("no schema replaces a number for being an ExactNumber", async () => {
  const orZero = z.number().catch(0);
  const schemas: z.ZodType[] = [
    renamed(z.object({ each: orZero })),
    renamed(z.looseObject({ each: orZero })),
    renamed(z.object({ each: z.coerce.number().catch(0) })),
    renamed(z.object({ each: z.number() })).nullable().catch(null),
    renamed(z.union([z.object({ each: z.number() }), z.object({})])),
    renamed(z.object({ each: orZero, id: z.number().default(Math.random), paid: z.coerce.string() })),
    renamed(z.object({ each: orZero, paid: z.instanceof(ExactNumber) })),
    renamed(z.object({ each: orZero })).refine(async () => true),
    z.preprocess((old: any) => ((old.each = old.price), delete old.price, old), z.object({ each: orZero })),
    z.object({ price: z.unknown().pipe(orZero) }),
    z.object({ price: z.unknown().transform((price) => (typeof price === "number" ? price : 0)) }),
  ];
  for (const [i, schema] of schemas.entries()) await assert.rejects(parse(schema, { price: each, paid }), /put another value in its place/, `schema ${i}`);
  await assert.rejects(parse(orZero, new ExactNumber("0.10000000000000000001")), /put another value in its place/);
});

test("a schema may convert, keep or ignore an ExactNumber", async () => {
  const cases: [z.ZodType, unknown][] = [
    [z.preprocess((old: any) => ({ each: Number(old.price.text) }), z.object({ each: z.number().catch(0) })), { each: 11.06 }],
    [renamed(z.object({ each: z.coerce.string().catch("0") })), { each: "11.06" }],
    [z.object({ price: z.string().catch("none") }), { price: "none" }],
    [z.object({ price: z.any().transform((price) => Number(price.text) > 5) }), { price: true }],
    [z.object({ price: z.instanceof(ExactNumber) }).nullable().catch(null), { price: each }],
    [z.any().transform((all) => new Map(Object.entries(all))), new Map(Object.entries({ price: each, paid }))],
  ];
  for (const [schema, made] of cases) assert.deepEqual(await parse(schema, { price: each, paid }), made);
  await parse(z.object({ id: z.number().default(Math.random) }), { paid });
});

test("a number and an ExactNumber with no type each reach other code as they were", async () => {
  const [given, id] = [{ paid, each, scores: [0.8, 2, -1.5e-7, 1.25e22] }, unique()];
  note(await (await passOn.start(given)).result());
  for (const _ of ["first", "repeat"]) note((await app.run(() => given, { id })).value);
  await assert.rejects(app.run(async (tx) => Promise.reject(new RangeError(String(note(await hosted(tx, given)))))), RangeError);
  await until(() => seen.length >= 11);
  assert.deepEqual(seen, Array(11).fill(given));
});
