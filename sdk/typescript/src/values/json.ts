// JSON that keeps a value's meaning, or refuses the value. A workflow's input and a step's input are
// recognised by their JSON. If two different values had the same JSON, as all Maps do, a repair
// would reuse a step that was made from stale data, and an id would report another input's commit.
//
// A fraction may be money, so it is decoded as an ExactNumber. A JavaScript number that code hands to other code is
// marked, as in 0.5e0, and comes back as a number. See journal/exact-decimals.md.
import { randomUUID } from "node:crypto";
import { inspect, isDeepStrictEqual } from "node:util";
import { isUint8Array } from "node:util/types";

const floatMark = "e0";

/** A number with a fraction or an exponent, as its JSON spells it. It is sent back as it came. */
export class ExactNumber {
  /** Gives JSON.stringify a number of the same value, or else the digits. As an own member it also stops structuredClone, which would make a plain object of a number. */
  readonly toJSON = anExactNumberCannotBeCloned;

  constructor(readonly text: string) {
    if (!/^-?(0|[1-9]\d*)(\.\d+)?([eE][-+]?\d+)?$/.test(text)) throw new TypeError(`${text} is not a JSON number`);
    Object.freeze(this);
  }

  toString(): string {
    return this.text;
  }

  /** Refuses arithmetic, which would round. Give `text` to a decimal library, or to Number if rounding will do. */
  valueOf(): never {
    throw new TypeError(`a JavaScript number would not be exact, so ${this.text} is an ExactNumber: give its text to a decimal library, or declare it as z.number()`);
  }

  [inspect.custom](): string {
    return `ExactNumber(${this.text})`;
  }
}

function anExactNumberCannotBeCloned(this: ExactNumber): number | string {
  return fitsANumber(this.text) ? Number(this.text) : this.text;
}

/** Returns the JSON of a number that is to come back as a number. */
export function markedFloat(value: number): string {
  const [, sign, whole, fraction = "", exponent] = /^(-?)(\d+)(?:\.(\d+))?(?:e(.+))?$/.exec(String(value))!;
  if (!exponent) return fraction ? value + floatMark : String(value);
  const shift = Number(exponent);
  return sign + (shift < 0 ? `0.${"0".repeat(-shift - 1)}${whole}${fraction}` : (whole + fraction).padEnd(shift + 1, "0")) + floatMark;
}

/** Is JSON.stringify that throws where that would lose something, and that writes a bigint as a number and bytes as base64. */
export function encode(value: unknown, path: string): string {
  return spell(value, path, false);
}

function spell(value: unknown, path: string, marked: boolean): string {
  if (value === undefined || value === null) return "null";
  if (typeof value === "bigint" || value instanceof ExactNumber) return value.toString();
  if (marked && Number.isFinite(value)) return markedFloat(value as number);
  if (typeof value === "string" || typeof value === "boolean" || Number.isFinite(value)) return JSON.stringify(value);
  if (isUint8Array(value)) return `"${Buffer.from(value).toString("base64")}"`;
  if (hasToJSON(value)) {
    return spell(value.toJSON() ?? refuse(value, path), path, marked); // an invalid Date gives null
  }
  if (Array.isArray(value)) return `[${Array.from(value, (item, i) => spell(item, `${path}[${i}]`, marked)).join(",")}]`;
  if (!isObject(value)) refuse(value, path);
  const members = Object.entries(value).filter(([, member]) => member !== undefined);
  return `{${members.map(([key, member]) => `${JSON.stringify(key)}:${spell(member, `${path}.${key}`, marked)}`).join(",")}}`;
}

/** Is encode for a value that only code will read, which is given its numbers as numbers. */
export function encodeMarked(value: unknown, path: string): string {
  return spell(value, path, true);
}

/** Refuses JSON that the cluster would: one with half of a surrogate pair, which JSON.stringify writes as an escape. */
export function wellFormed(json: string, path: string): string {
  for (const [, half] of json.matchAll(/\\(?:\\|(ud[89a-f]))/g)) {
    if (half) throw new TypeError(`${path} has half of a surrogate pair, as when a string is cut inside an emoji: use its toWellFormed()`);
  }
  return json;
}

/** A result of undefined is null with a space after it, which every other language reads as null. The cluster keeps that space. */
const undefinedResult = "null ";

/** Is encode for the result of a function or of a workflow. */
export function encodeReturned(value: unknown, path: string): string {
  return value === undefined ? undefinedResult : encodeMarked(value, path);
}

/** Is decode for such a result. */
export function decodeReturned(json = ""): any {
  return json === undefinedResult ? undefined : decode(json || "null");
}

/** Returns a value as it would come back from JSON. */
export function throughJson(value: unknown, path: string): any {
  return value === undefined ? undefined : decode(encodeMarked(value, path));
}

/** Copies plain data, Dates and ExactNumbers. It refuses other classes, whose methods and getters a copy would lack. */
export function copy<T>(value: T, path: string): T {
  if (value instanceof ExactNumber || Object(value) !== value) return value;
  if (value instanceof Date) return new Date(value) as T;
  if (Array.isArray(value)) return value.map((item, i) => copy(item, `${path}[${i}]`)) as T;
  if (!isObject(value)) refuse(value, path);
  const result = Object.create(Object.getPrototypeOf(value));
  for (const key of Reflect.ownKeys(value)) {
    const member = copy(Reflect.get(value, key), `${path}.${String(key)}`);
    const enumerable = Object.getOwnPropertyDescriptor(value, key)?.enumerable;
    Object.defineProperty(result, key, { value: member, enumerable, writable: true, configurable: true });
  }
  return result;
}

/** Takes a value as it is now, for work that starts later. It copies plain data and Dates, and shares all else. */
export function snapshot<T>(value: T): T {
  if (value instanceof Date) return new Date(value) as T;
  if (Array.isArray(value)) return value.map(snapshot) as T;
  return isObject(value) ? (Object.fromEntries(Object.entries(value).map(([key, member]) => [key, snapshot(member)])) as T) : value;
}

const notPlain = /\d[.eE]|\d{16}/; // matches every number but a short integer
const stringOrNumber = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[-+.\deE]*/g;

/** Is JSON.parse that rounds no number: a large integer becomes a bigint, and a fraction an ExactNumber unless it is marked. */
export function decode(json: string): any {
  if (!notPlain.test(json)) return JSON.parse(json);
  const isNumber = (text: string) => (isInteger(text) || text.endsWith(floatMark)) && fitsANumber(text);
  return parseWith(json, isNumber, (text) => (isInteger(text) ? BigInt(text) : new ExactNumber(text)));
}

/** Parses JSON that is only to be encoded again. Each number keeps its text, so 1e16 stays a float, and 10.50 keeps its scale. */
export function decodeStored(json: string): any {
  return parseWith(json, (text) => String(Number(text)) === text, (text) => new ExactNumber(text));
}

/** Node 20 does not show a reviver the digits, so the numbers that are not plain pass through JSON.parse as marked strings. */
function parseWith(json: string, isPlain: (text: string) => boolean, make: (text: string) => unknown): any {
  const mark = randomUUID();
  const marked = json.replace(stringOrNumber, (token) => (token.startsWith('"') || isPlain(token) ? token : `"${mark}${token}"`));
  if (marked.length === json.length) return JSON.parse(json);
  return JSON.parse(marked, (_, value) => (typeof value === "string" && value.startsWith(mark) ? make(value.slice(mark.length)) : value));
}

export function fitsANumber(text: string): boolean {
  const rounded = Number(text);
  return isInteger(text) ? Number.isSafeInteger(rounded) : significantDigits(text) === significantDigits(String(rounded));
}

function isInteger(text: string): boolean {
  return /^-?\d+$/.test(text);
}

function significantDigits(text: string): string {
  return text.replace(/[eE].*|[-.]/g, "").replace(/^0+|0+$/g, "");
}

function hasToJSON(value: unknown): value is { toJSON(): unknown } {
  return typeof (value as { toJSON?: unknown }).toJSON === "function";
}

/** The prototype is not compared with Object.prototype, because a test runner's sandbox has its own. */
export function isObject(value: unknown): value is Record<string, unknown> {
  if (typeof value !== "object" || value === null) return false;
  const prototype = Object.getPrototypeOf(value);
  return prototype === null || Object.getPrototypeOf(prototype) === null;
}

function refuse(value: unknown, path: string): never {
  const what = typeof value === "number" ? String(value) : `a ${(value as object).constructor?.name || typeof value}`;
  throw new TypeError(`${path} is ${what}, which would lose its meaning: use plain objects, arrays, strings and numbers`);
}

/** Compares two JSON texts as a service would: 1 is 1.0, and the order of an object's members does not count. */
export function sameValue(a: string, b: string): boolean {
  return a === b || isDeepStrictEqual(comparable(a), comparable(b));
}

/** Is sameValue for a service that takes a null member for an omitted one. */
export function sameButForNulls(a: string, b: string): boolean {
  const withoutNulls = (_: string, value: unknown) => value ?? undefined;
  return a === b || isDeepStrictEqual(comparable(a, withoutNulls), comparable(b, withoutNulls));
}

/** Is sameValue for decoded JSON. What is absent counts as null. */
export function sameJson(a: unknown, b: unknown): boolean {
  return a === b || sameValue(encode(a, "a value"), encode(b, "a value"));
}

/** Turns each number into a string of its exact value, and marks the real strings to keep the two apart. */
function comparable(json: string, reviver?: (name: string, value: unknown) => unknown): unknown {
  const exactly = (token: string) => (token.startsWith('"') ? `"'${token.slice(1)}` : `"${exactValue(token)}"`);
  return JSON.parse(json.replace(stringOrNumber, exactly), reviver);
}

/** Spells all equal numbers alike, by their digits and the place of the first. */
function exactValue(number: string): string {
  const [, sign = "", whole = "", fraction = "", exponent = "0"] = /^(-?)(\d+)(?:\.(\d+))?(?:e([-+]?\d+))?/i.exec(number) ?? [];
  const first = (whole + fraction).search(/[1-9]/);
  return first < 0 ? "0" : `${sign}.${significantDigits(number)}e${BigInt(exponent) + BigInt(whole.length - first)}`;
}
