// Finds what a trip through JSON would do to a value, or to a record that another worker has written.
import { inspect, types } from "node:util";
import { decode, encode, encodeReturned, ExactNumber, isObject, sameJson } from "./json.js";
import { type Schema, validate } from "./schema.js";

/** What a function's caller is given: its result as it comes back from JSON, in which bytes are a string of base64. */
export type Returned<R> = FromJson<Awaited<R>>;
type FromJson<T> = 0 extends 1 & T ? T : T extends Uint8Array ? string : T extends Scalar ? T : T extends object ? MembersFromJson<T> : T;
// The compiler maps an array at once, so one that holds itself, as a type for any JSON does, must be spelled as an array.
type MembersFromJson<T> = T extends readonly (infer Item)[] ? (Item[] extends T ? FromJson<Item>[] : { [K in keyof T]: FromJson<T[K]> }) : { [K in keyof T]: FromJson<T[K]> };
type Scalar = string | number | boolean | bigint | ExactNumber;

/** Makes the compiler refuse a function whose result JSON would lose, such as a Date, a Map or anything else that has methods. */
export type Sendable<R> = [Awaited<R>] extends [Plain<Awaited<R>>] ? unknown : "a result must be made of plain objects, arrays, strings, numbers and bytes";
type Plain<T> = T extends Uint8Array | Scalar ? T : T extends (...args: never[]) => unknown ? never : T extends object ? PlainMembers<T> : T;
type PlainMembers<T> = T extends readonly (infer Item)[] ? readonly Plain<Item>[] : { [K in keyof T]: Plain<T[K]> };

/**
 * Describes the first part of a value that has not come back as it was given. Defaults may have been added. A string may
 * come back as what its schema makes of it, if that is spelled alike: a model gives "7" for a number.
 */
export function difference(given: unknown, back: unknown, path: string, same = isSame): string | undefined {
  if (given === back) return undefined;
  let parts: [given: unknown, back: unknown, path: string][] | undefined;
  if (Array.isArray(given)) {
    if (Array.isArray(back) && given.length === back.length) parts = Array.from(given, (item, i) => [item, back[i], `${path}[${i}]`]);
  } else if (isObject(given)) {
    if (isObject(back)) parts = Object.entries(given).flatMap(([name, member]) => (member === undefined ? [] : [[member, back[name], `${path}.${name}`]]));
  } else if (same(given, back)) {
    return undefined;
  }
  const show = (value: unknown) => inspect(value, { breakLength: Infinity }).slice(0, 80);
  if (!parts) return `${path} would come back from JSON as ${show(back)}, and not as ${show(given)}`;
  return parts.map((part) => difference(...part, same)).find(Boolean);
}

function isSame(given: unknown, back: unknown): boolean {
  if (given === undefined || given === null || back === undefined || back === null) return false;
  if (typeof given === "string" && (typeof back === "number" || typeof back === "bigint")) return given === String(back);
  if ([given, back].every((each) => Number.isFinite(each) || each instanceof ExactNumber)) return sameJson(given, back);
  const sameKind = Object.getPrototypeOf(given) === Object.getPrototypeOf(back);
  return (sameKind || typeof given === "string") && encode(given, "the value") === encode(back, "the value");
}

/** Returns the JSON of a result, which has no schema to restore it, and so must be plain data or bytes. */
export function encodeResult(value: unknown, path: string, mayBeText: (part: unknown) => boolean = () => false): string {
  const json = encodeReturned(value, path);
  const changed = value === undefined ? undefined : difference(value, decode(json), path, (given, back) => types.isUint8Array(given) || mayBeText(given) || isSame(given, back));
  if (changed) throw new TypeError(`${changed}: return plain objects, arrays, strings and numbers`);
  return json;
}

/** Is for a result that its first caller is given as it is, while a repeat of its id is given its JSON. */
export function refuseDates(value: unknown, path: string): void {
  if (value instanceof Date) throw new TypeError(`${path} is a Date, which a repeat of the workflow's id would be given as a string: return its text`);
  if (Array.isArray(value) || isObject(value)) for (const [name, part] of Object.entries(value)) refuseDates(part, `${path}.${name}`);
}

/** Returns what a schema makes of a value, unless the value does not fit or the schema is asynchronous. */
export function parseNow(schema: Schema<any, unknown>, value: unknown): { value: unknown } | undefined {
  const result = validate(schema, value);
  if (result instanceof Promise) return void result.catch(() => {});
  return result.issues ? undefined : result;
}

/**
 * Refuses an input of which its schema would make something else after the trip, as z.any() does of a Date.
 * It returns a promise only if it has to ask a schema that is asynchronous.
 */
export function checkInput(schema: Schema<any, unknown>, input: unknown, path: string): Promise<void> | void {
  const sent = decode(encode(input, path));
  if (input === undefined || !difference(input, sent, path)) return;
  const parsed = [input, sent].map((value) => validate(schema, value));
  const compare = ([here, there]: Awaited<(typeof parsed)[number]>[]) => {
    const changed = !here!.issues && !there!.issues && difference(here!.value, there!.value, path);
    if (changed) throw new TypeError(`${changed}: pass plain data, or give it a schema that restores it, such as z.iso.datetime().pipe(z.coerce.date())`);
  };
  return parsed.some((result) => result instanceof Promise) ? Promise.all(parsed.map(async (result) => result)).then(compare) : compare(parsed as Parameters<typeof compare>[0]);
}

/** Reports whether some stored JSON has a member or an item, at any depth, that its schema has dropped in making known. */
export function hasUnknown(stored: unknown, known: unknown): boolean {
  if (Array.isArray(stored) && Array.isArray(known)) return stored.length > known.length || stored.some((item, i) => hasUnknown(item, known[i]));
  return isObject(stored) && isObject(known) && Object.entries(stored).some(([name, member]) => !Object.hasOwn(known, name) || hasUnknown(member, known[name]));
}

/** Refuses a generator function. Calling one runs none of its code, and would count as having done its work. */
export function refuseGenerator(fn: unknown, what: string): void {
  if (/GeneratorFunction/.test(Object.prototype.toString.call(fn))) throw new TypeError(`${what} is a generator, whose code would never run: make it a function with one result`);
}

/** Is refuseGenerator for what a function has returned. */
export function finished<T>(value: T, what: string): T {
  if (/Generator|Iterator Helper/.test(Object.prototype.toString.call(value))) throw new TypeError(`${what} returned a generator, whose code has not run`);
  return value;
}
