// A record has one object, which all the functions of a unit share. But most schemas make a copy of what they are given.
// So a nested function gets the record in the place of an equal copy. Any other copy becomes an object of a record only if it is set as the one from which it was made.
import { isDeepStrictEqual } from "node:util";
import { snapshot } from "./json.js";
import { ownValue } from "./setters.js";
import type { Unit } from "./unit.js";
import { isObject } from "./values.js";

/** The objects that stand for a record, or for a part of one, and are not that. A change to one would be lost, so it is refused. */
export class Copies {
  readonly #guarded = new Map<object, { refusal: string; surface: unknown[] }>();
  readonly #origins = new Map<unknown, { name: string; record: unknown; surfaces: unknown[]; parts: Set<object> }>();
  readonly #unread = new Map<unknown, { name: string; isChanged: () => boolean }>(); // the copies that have been set and not read since

  /** Takes objects that must stay as they are now, with the message of the error if one does not. */
  guard(refusal: string, parts: Iterable<object>): void {
    for (const part of parts) if (!this.#guarded.has(part)) this.#guarded.set(part, { refusal, surface: surfaceOf(part) });
  }

  has(part: object): boolean {
    return this.#guarded.has(part);
  }

  /** Takes a copy of a record, with those of its objects that the schema has made. */
  noteOrigin(name: string, copy: unknown, parts: object[], record: unknown): void {
    this.#origins.set(copy, { name, record, surfaces: surfacesIn(record), parts: new Set(parts) });
  }

  noteRead(record: unknown): void {
    this.#unread.delete(record);
  }

  /** Follows a tool's change, which gives a record a new object. A copy that was unread stays so. */
  noteReplaced(record: unknown, fresh: unknown): void {
    const setter = this.#unread.get(record);
    if (setter && typeof fresh === "object" && fresh) this.#unread.set(fresh, setter);
  }

  /**
   * Returns the object that a record has after a set, which holds no copy. A record's own copy takes its place, as any value would.
   * The caller still holds the old object, and may take it for the record. So that must not change, nor be the basis of the next set.
   */
  toStore(value: unknown, record: unknown, resource: string, otherRecords: () => unknown[]): unknown {
    const [origin, setter] = [this.#origins.get(value), this.#unread.get(record)];
    if (value !== undefined && value !== record && setter?.isChanged()) {
      throw new TypeError(`${setter.name} has set ${resource} to a copy, and if this value came from the old object, the copy's changes would be lost: read the record again before you set it`);
    }
    if (!origin || origin.record !== record) return this.#withoutCopies(value);
    if (!isSameList(surfacesIn(record), origin.surfaces)) {
      throw new TypeError(`${resource} has changed since the schema of ${origin.name} made a copy of it, and to set that copy would undo the change: ${advice}`);
    }
    const parts = [...objectsIn(value)].filter((part) => origin.parts.has(part));
    const wasChanged = parts.some((part) => this.#hasChanged(part));
    for (const part of parts) this.#guarded.delete(part);
    this.#origins.delete(value);
    const stored = this.#withoutCopies(value);
    const surfaces = surfacesIn(stored);
    this.#unread.set(stored, { name: origin.name, isChanged: () => wasChanged || !isSameList(surfacesIn(stored), surfaces) });
    const live = objectsIn([stored, otherRecords()]);
    const refusal = `${origin.name} has set ${resource} to a copy, and a change to its old object would be lost: read the record again, and change what that returns`;
    this.guard(refusal, [...objectsIn(record)].filter((part) => !live.has(part)));
    return stored;
  }

  #hasChanged(part: object): boolean {
    const guarded = this.#guarded.get(part);
    return !!guarded && !isSameList(surfaceOf(part), guarded.surface);
  }

  #withoutCopies(value: unknown): unknown {
    if (this.#guarded.size === 0) return value;
    if (this.has(value as object)) return snapshot(value);
    for (const holder of objectsIn(value)) {
      if (this.has(holder) || !(isObject(holder) || Array.isArray(holder))) continue;
      for (const [key, part] of partsOf(holder)) if (this.has(part as object)) Reflect.set(holder, key as string, snapshot(part));
    }
    return value;
  }

  refuseChanges(): void {
    for (const [part, { refusal }] of this.#guarded) if (this.#hasChanged(part)) throw new TypeError(refusal);
  }
}

const advice = "give it the collection's schema or the record's key";

/** Returns what a schema has made of an input, with each record, or part of one, in the place of its equal copy. */
export function withOwnRecords(unit: Unit, name: string, input: unknown, parsed: unknown): unknown {
  const [records, shared] = [objectsIn(unit.values()), objectsIn(input)];
  const isRecord = (part: object) => records.has(part) || unit.copies.has(part); // a copy may be passed on
  const holdsARecord = (value: unknown) => [...objectsIn(value)].some(isRecord);

  const guard = (made: unknown, record?: unknown): unknown => {
    const parts = [...objectsIn(made)].filter((part) => !shared.has(part));
    unit.copies.guard(`${name} was given what its schema makes of a record, and a change to that would be lost: ${advice}, or have it return a new value and leave its input as it is`, parts);
    if (record && isObject(made) && !shared.has(made)) unit.copies.noteOrigin(name, made, parts, record);
    return made;
  };

  const restore = (given: any, made: any): unknown => {
    if (given === made || !holdsARecord(given)) return made;
    if (isRecord(given)) return isDeepStrictEqual(given, made) ? given : guard(made, given);
    if (Array.isArray(given) && Array.isArray(made) && given.length === made.length) return made.map((item, i) => restore(given[i], item));
    if (given instanceof Map && made instanceof Map) return new Map([...made].map(([key, item]) => [key, given.has(key) ? restore(given.get(key), item) : guard(item)]));
    if (!isObject(given) || !isObject(made)) return guard(made);
    const dropsARecord = holdsARecord(Object.keys(given).flatMap((key) => (key in made ? [] : [given[key]]))); // which may have been renamed
    const member = (key: string) => (key in given ? restore(given[key], made[key]) : dropsARecord ? guard(made[key]) : made[key]);
    return Object.fromEntries(Object.keys(made).map((key) => [key, member(key)]));
  };

  return restore(input, parsed);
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

function surfacesIn(value: unknown): unknown[] {
  return [...objectsIn(value)].flatMap((part) => [part, ...surfaceOf(part)]);
}

function isSameList(a: unknown[], b: unknown[]): boolean {
  return a.length === b.length && a.every((item, i) => Object.is(item, b[i]));
}

/** Calls no getter, since z.any() lets anything through. */
export function partsOf(value: object): [unknown, unknown][] {
  if (value instanceof Map || value instanceof Set) return [...value.entries()];
  return ArrayBuffer.isView(value) ? [] : Object.keys(value).map((key) => [key, ownValue(value, key)]);
}
