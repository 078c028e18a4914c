// A program appends to a list that it has read. Its schema has made a Date of each old item's time, which lacks the microseconds and
// the offset. Those items were not changed, so they keep their stored JSON.
import { encode, isObject, sameJson } from "./json.js";

const textOf = (item: unknown): string => encode(item, "an item");

/**
 * Puts the stored JSON for each list, object and item that is written wholly as it was read, which is known.
 * One that has changed cannot be told from a new one in its place, so its single values are written as they are given.
 */
export function withStoredParts(written: unknown, stored: unknown, known: unknown): unknown {
  if (Array.isArray(written) && Array.isArray(stored) && Array.isArray(known)) return stored.length === known.length ? withStoredItems(written, stored, known) : written;
  if (!isObject(written) || !isObject(stored) || !isObject(known)) return written;
  if (sameJson(written, known)) return asStored(written, stored);
  if (!holds(written, known) && !holds(known, written)) return written;
  return Object.fromEntries(Object.entries(written).map(([name, member]) => [name, Object.hasOwn(stored, name) ? withStoredParts(member, stored[name], known[name]) : member]));
}

/** Takes two values that read alike. A member that only the written one has, such as a default, is written. */
function asStored(written: unknown, stored: unknown): unknown {
  if (Array.isArray(written) && Array.isArray(stored) && written.length === stored.length) return stored.map((item, i) => asStored(written[i], item));
  if (!isObject(written) || !isObject(stored)) return stored;
  return { ...written, ...Object.fromEntries(Object.entries(stored).map(([name, member]) => [name, asStored(written[name], member)])) };
}

/** Reports whether two values differ only by members and items that the first has in addition. */
function holds(whole: unknown, part: unknown): boolean {
  if (isObject(whole) && isObject(part)) return Object.entries(part).every(([name, member]) => Object.hasOwn(whole, name) && holds(whole[name], member));
  if (!Array.isArray(whole) || !Array.isArray(part)) return sameJson(whole, part);
  const texts = new Set(whole.map(textOf));
  return part.every((item) => texts.has(textOf(item)));
}

/** An unchanged item is found wherever it has moved, unless it could be any of several that only read alike. */
function withStoredItems(written: unknown[], stored: unknown[], known: unknown[]): unknown[] {
  const [texts, read, added] = [written.map(textOf), known.map(textOf), written.length - known.length];
  if (read.every((text, i) => text === texts[i])) return [...stored.map((item, i) => asStored(written[i], item)), ...written.slice(read.length)];
  if (read.every((text, i) => text === texts[added + i])) return [...written.slice(0, added), ...stored.map((item, i) => asStored(written[added + i], item))];
  const [items, origins] = [[...written], placesOf(read)];
  for (const [text, places] of placesOf(texts)) {
    const alike = (origins.get(text) ?? []).map((i) => stored[i]);
    const isCertain = places.length === alike.length || (places.length < alike.length && new Set(alike.map(textOf)).size === 1);
    if (isCertain) for (const [i, place] of places.entries()) items[place] = asStored(written[place], alike[i]);
  }
  return items;
}

function placesOf(texts: string[]): Map<string, number[]> {
  const places = new Map<string, number[]>(texts.map((text) => [text, []]));
  for (const [i, text] of texts.entries()) places.get(text)!.push(i);
  return places;
}
