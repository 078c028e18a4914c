// A program appends to a list that it has read. Its schema has made a Date of each old item's time, which lacks the microseconds and
// the offset. Those items were not changed, so they keep their stored JSON.
import { encode, isObject, sameJson } from "./json.js";

/** Puts the stored spelling in place of each single value that is written as it was read. known is the JSON of what was read. */
export function withStoredParts(written: unknown, stored: unknown, known: unknown): unknown {
  if (Array.isArray(written)) return Array.isArray(stored) && Array.isArray(known) ? withStoredItems(written, stored, known) : written;
  if (!isObject(written)) return stored !== undefined && known !== undefined && sameJson(written, known) ? stored : written;
  if (!isObject(stored) || !isObject(known)) return written;
  return Object.fromEntries(Object.entries(written).map(([name, member]) => [name, Object.hasOwn(stored, name) ? withStoredParts(member, stored[name], known[name]) : member]));
}

/** An unchanged item is found wherever it has moved. One that has changed is known only by its place. */
function withStoredItems(written: unknown[], stored: unknown[], known: unknown[]): unknown[] {
  const places = new Map<string, number[]>();
  for (const [i, item] of known.entries()) {
    const text = encode(item, "an item");
    if (!places.has(text)) places.set(text, []);
    places.get(text)!.push(i);
  }
  const origins = written.map((item) => places.get(encode(item, "an item"))?.shift());
  const taken = new Set(origins);
  return written.map((item, i) => {
    const origin = origins[i] ?? (taken.has(i) ? undefined : i);
    return origin === undefined ? item : withStoredParts(item, stored[origin], known[origin]);
  });
}
