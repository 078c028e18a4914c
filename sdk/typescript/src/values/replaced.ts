// A schema's outline does not show every place that wants a number. After a preprocess has renamed a member, z.number().catch(0)
// is handed an ExactNumber, and makes 0 of it. So the schema itself is asked what it would have made of a number.
import { isDeepStrictEqual } from "node:util";
import { ExactNumber, isObject, snapshot } from "./json.js";
import type { Validated } from "./validated.js";

type Answer<T> = Validated<T> | Promise<Validated<T>>;
/** Yields each value that the schema is to parse. It is sent what came of that, or undefined for an error. */
type Questions<R> = Generator<unknown, R, { value: unknown } | undefined>;

/** Parses a value that holds an ExactNumber, and refuses it if the schema has put something else in that number's place. */
export function refuseReplaced<T>(given: unknown, parse: (value: unknown) => Answer<T>): Answer<T> {
  const before = snapshot(given); // a preprocess may change its input
  const judge = (result: Validated<T>) => (result.issues ? result : answer(check(before, result), parse));
  const result = parse(given);
  return result instanceof Promise ? result.then(judge) : judge(result);
}

function* check<T>(given: unknown, result: { value: T }): Questions<Validated<T>> {
  const unread = exactNumbersIn(given);
  yield replaceExact(given, (number) => watched(number, () => unread.delete(number)));
  if (unread.size === 0) return result;

  const withNumbers = () => replaceExact(given, (number) => (unread.has(number) ? Number(number.text) : number));
  let other = yield withNumbers();
  if (!other) { // some member must be an ExactNumber
    for (const number of exactNumbersIn(result.value)) unread.delete(number);
    other = yield withNumbers();
  }
  if (!other || !placeOfChange(result.value, result.value, other.value)) return result;

  const again = yield snapshot(given);
  const path = placeOfChange(result.value, (again ?? result).value, other.value);
  const message = "its schema was handed a fraction as an ExactNumber, and put another value in its place. " +
    "Convert it with Number(fraction.text) in a preprocess, or keep its digits with z.coerce.string()";
  return path ? { issues: [{ path, message }] } : result;
}

/** Stays synchronous if the schema is. */
function answer<T>(questions: Questions<Validated<T>>, parse: (value: unknown) => Answer<T>, last?: Validated<T>): Answer<T> {
  const step = questions.next(last?.issues ? undefined : last);
  if (step.done) return step.value;
  const goOn = (result?: Validated<T>) => answer(questions, parse, result);
  let result;
  try {
    result = parse(step.value);
  } catch {
    return goOn();
  }
  return result instanceof Promise ? result.then(goOn, () => goOn()) : goOn(result);
}

/** A schema that reads the digits knows what it has been handed. valueOf only throws, so its reading does not count. */
function watched(number: ExactNumber, onRead: () => void): ExactNumber {
  return new Proxy(number, {
    get(_, name) {
      if (name === "text") onRead();
      return name === "valueOf" ? () => number.valueOf() : Reflect.get(number, name);
    },
  });
}

/** Finds where other differs from made, though made has no ExactNumber there. A part that differs again, as a random default does, says nothing. */
function placeOfChange(made: unknown, again: unknown, other: unknown, outer: unknown[] = []): string[] | undefined {
  if (made instanceof ExactNumber || outer.includes(made) || isDeepStrictEqual(made, other)) return undefined;
  const [mine, repeated, theirs] = [partsOf(made), partsOf(again), partsOf(other)];
  if (mine.size === 0 || theirs.size === 0) return exactNumbersIn(made).size === 0 && isDeepStrictEqual(made, again) ? [] : undefined;
  for (const name of new Set([...mine.keys(), ...theirs.keys()])) {
    const place = placeOfChange(mine.get(name), repeated.get(name), theirs.get(name), [...outer, made]);
    if (place) return [name, ...place];
  }
  return undefined;
}

function partsOf(value: unknown): Map<string, unknown> {
  if (typeof value !== "object" || value === null || ArrayBuffer.isView(value)) return new Map();
  return new Map(Object.entries(value instanceof Map || value instanceof Set ? [...value] : value));
}

function exactNumbersIn(value: unknown): Set<ExactNumber> {
  const parts = new Set([value]);
  for (const part of parts) if (!(part instanceof ExactNumber)) for (const inner of partsOf(part).values()) parts.add(inner);
  return new Set([...parts].filter((part) => part instanceof ExactNumber));
}

function replaceExact(value: unknown, replace: (number: ExactNumber) => unknown): unknown {
  if (value instanceof ExactNumber) return replace(value);
  if (Array.isArray(value)) return value.map((item) => replaceExact(item, replace));
  return isObject(value) ? Object.fromEntries(Object.entries(value).map(([name, member]) => [name, replaceExact(member, replace)])) : value;
}
