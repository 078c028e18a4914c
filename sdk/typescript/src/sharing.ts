// A nested transactional function shares its caller's records, but most schemas make a copy of what they are given.
import { isDeepStrictEqual } from "node:util";
import type { Unit } from "./unit.js";
import { isObject } from "./values.js";

/**
 * Returns what a schema has made of an input, with each record, or part of one, in the place of its equal copy.
 * If the schema has made something else of a record, nobody can write a change of that back, so the unit refuses one.
 */
export function withOwnRecords(unit: Unit, name: string, input: unknown, parsed: unknown): unknown {
  const [records, shared] = [objectsIn(unit.values()), objectsIn(input)];
  const guarded: [copy: object, before: unknown[]][] = [];
  const holdsARecord = (value: unknown) => [...objectsIn(value)].some((part) => records.has(part));

  const guard = (made: unknown): unknown => {
    for (const part of objectsIn(made)) if (!shared.has(part)) guarded.push([part, surfaceOf(part)]);
    return made;
  };

  // A set of the record is no excuse, since nothing shows whether its new value has the change.
  const refuseLostChanges = () => {
    const changed = guarded.filter(([copy, before]) => !isSameList(surfaceOf(copy), before));
    if (changed.length === 0) return;
    const stored = objectsIn(unit.values());
    if (changed.every(([copy]) => stored.has(copy))) return;
    throw new TypeError(`${name} was given what its schema makes of a record, and a change to that would be lost: give it the collection's schema or the record's key, or have it return a new value and leave its input as it is`);
  };

  const restore = (given: any, made: any): unknown => {
    if (given === made || !holdsARecord(given)) return made;
    if (records.has(given)) return isDeepStrictEqual(given, made) ? given : guard(made);
    if (Array.isArray(given) && Array.isArray(made) && given.length === made.length) return made.map((item, i) => restore(given[i], item));
    if (given instanceof Map && made instanceof Map) return new Map([...made].map(([key, item]) => [key, given.has(key) ? restore(given.get(key), item) : guard(item)]));
    if (!isObject(given) || !isObject(made)) return guard(made);
    const dropsARecord = holdsARecord(Object.keys(given).flatMap((key) => (key in made ? [] : [given[key]]))); // which may have been renamed
    const member = (key: string) => (key in given ? restore(given[key], made[key]) : dropsARecord ? guard(made[key]) : made[key]);
    return Object.fromEntries(Object.keys(made).map((key) => [key, member(key)]));
  };

  const restored = restore(input, parsed);
  if (guarded.length > 0) unit.checkAtEnd(refuseLostChanges);
  return restored;
}

/** Lists a value, if it is an object, and every object that it holds. */
export function objectsIn(value: unknown): Set<object> {
  const found = new Set<object>();
  const add = (part: unknown) => Object(part) === part && found.add(part as object);
  add(value);
  for (const object of found) for (const [, part] of partsOf(object)) add(part);
  return found;
}

/** Lists an object's own keys and members, without looking inside those. */
function surfaceOf(value: object): unknown[] {
  return value instanceof Date ? [value.getTime()] : partsOf(value).flat();
}

function isSameList(a: unknown[], b: unknown[]): boolean {
  return a.length === b.length && a.every((item, i) => Object.is(item, b[i]));
}

/** Calls no getter, since z.any() lets anything through. */
function partsOf(value: object): [unknown, unknown][] {
  if (value instanceof Map || value instanceof Set) return [...value.entries()];
  return ArrayBuffer.isView(value) ? [] : Object.keys(value).map((key) => [key, Object.getOwnPropertyDescriptor(value, key)?.value]);
}
