// A Date has no offset and no microseconds, and cannot be a bare day or lack a zone. And a search compares texts.
// So a time that another worker has stored, and that this one has not changed, keeps its stored text.
import { encode } from "./json.js";
import { isObject } from "./values.js";

const aTime = /^\d{4}-\d\d-\d\d.\d\d:\d\d/;
const beyondADate = /:\d\d\.\d{3}0*[1-9]|:\d\d(\.\d+)?[+-](?!00:?00)\d\d:?\d\d$/; // digits after the milliseconds, or an offset
const withoutAZone = /^\d{4}-\d\d-\d\d([T ][\d:.]+)?$/;
const ofADate = /^\d{4}-\d\d-\d\dT[\d:.]+Z$/;

/** Returns a record's new JSON, with each unchanged time as it was stored. loaded is what the schema has made of stored, and known is its JSON. */
export function keepTimes(stored: unknown, known: unknown, next: unknown, loaded: unknown): unknown {
  if (isObject(stored) && isObject(known) && isObject(next)) {
    return Object.fromEntries(Object.entries(next).map(([name, member]) => [name, keepTimes(stored[name], known[name], member, partOf(loaded, name))]));
  }
  if (Array.isArray(stored) && Array.isArray(known) && Array.isArray(next)) return keepInList(stored, known, next, loaded);
  return next === known && isSameTime(stored, known, loaded) ? stored : next;
}

/** Items may have moved. An unchanged item is found by its value, and each time of a changed one among those of the items that are left. */
function keepInList(stored: unknown[], known: unknown[], next: unknown[], loaded: unknown): unknown[] {
  if (encode(next.slice(0, stored.length), "") === encode(stored, "")) return next; // as keepUnknown leaves it
  const [places, spellings] = [new Map<string, number[]>(), new Map<string, unknown[]>()];
  known.forEach((item, i) => enqueue(places, encode(item, ""), i));
  const found = next.map((item) => places.get(encode(item, ""))?.shift());

  const note = (was: unknown, read: unknown, value: unknown, path: string): void => {
    if (Array.isArray(was) && Array.isArray(read)) read.forEach((item, i) => note(was[i], item, partOf(value, i), path));
    else if (isObject(was) && isObject(read)) for (const name of Object.keys(read)) note(was[name], read[name], partOf(value, name), `${path}.${name}`);
    else if (isSameTime(was, read, value)) enqueue(spellings, `${path} ${read}`, was);
  };
  const respell = (value: unknown, path: string): unknown => {
    if (Array.isArray(value)) return value.map((item) => respell(item, path));
    if (isObject(value)) return Object.fromEntries(Object.entries(value).map(([name, member]) => [name, respell(member, `${path}.${name}`)]));
    return (typeof value === "string" ? spellings.get(`${path} ${value}`)?.shift() : undefined) ?? value;
  };
  for (const i of [...places.values()].flat().sort((a, b) => a - b)) note(stored[i], known[i], partOf(loaded, i), "");
  return next.map((item, i) => (found[i] === undefined ? respell(item, "") : keepTimes(stored[found[i]], known[found[i]], item, partOf(loaded, found[i]))));
}

/**
 * Reports whether a stored value is the time that was loaded from it, in whatever form. If that value is a string, nobody can see
 * whether it has been assigned, so its stored text counts only if a write would lose an offset or digits.
 */
function isSameTime(stored: unknown, known: unknown, value: unknown): boolean {
  if (typeof known !== "string") return false;
  const loaded = Date.parse(known);
  if (typeof stored === "number") return ofADate.test(known) && [stored, stored * 1000].some((ms) => Math.abs(ms - loaded) < 1);
  if (typeof stored !== "string") return false;
  if (withoutAZone.test(stored) && ofADate.test(known)) return [stored, `${stored}Z`].some((text) => Date.parse(text) === loaded); // a schema may take it for UTC
  return (typeof value === "object" ? aTime : beyondADate).test(stored) && Date.parse(stored) === loaded;
}

function partOf(value: unknown, name: string | number): unknown {
  return (value as Record<string | number, unknown> | undefined)?.[name];
}

function enqueue<T>(queues: Map<string, T[]>, key: string, item: T): void {
  if (!queues.get(key)?.push(item)) queues.set(key, [item]);
}
