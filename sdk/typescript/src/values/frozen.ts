// Read-only copies. A change to a copy would be lost, so it is an error at its own line.
import { inspect } from "node:util";
import { type ExactNumber, isObject } from "./json.js";

/** A value that is read-only at every depth. */
export type Frozen<T> = 0 extends 1 & T ? T : T extends Whole ? T : T extends object ? { readonly [K in keyof T]: Frozen<T[K]> } : T;
type Whole = string | number | bigint | boolean | Date | Uint8Array | ExactNumber | ((...args: never[]) => unknown);

function refuseChange(): never {
  throw new TypeError("this value is read-only: change a copy of it, and write a record with update");
}

/** Object.freeze does not reach the contents of a Date, a Map or a Set, so these hide the methods that change them. */
function guardsFor(prototype: object): PropertyDescriptorMap {
  const changers = Object.getOwnPropertyNames(prototype).filter((name) => /^(set|add$|delete$|clear$)/.test(name));
  return Object.fromEntries(changers.map((name) => [name, { value: refuseChange }]));
}

const guards = new Map<unknown, PropertyDescriptorMap>([Date, Map, Set].map((kind) => [kind, guardsFor(kind.prototype)]));

/** Has console.log show members, and not their accessors. */
const printable: PropertyDescriptorMap = {
  [inspect.custom]: {
    value(this: object) {
      return shallowCopy(this);
    },
  },
};

/** Copies and freezes plain objects, arrays, dates, maps and sets. An instance of any other class is not data, and is left as it is. */
export function frozenCopy(value: any, copies = new Map<object, object>()): any {
  const holdsMembers = Array.isArray(value) || isObject(value);
  if (!holdsMembers && !guards.has(value?.constructor)) return value;
  if (copies.has(value)) return copies.get(value);
  const copy = holdsMembers ? shallowCopy(value) : new value.constructor(value);
  copies.set(value, copy);
  if (copy instanceof Map) for (const [key, member] of copy) copy.set(key, frozenCopy(member, copies));
  for (const key of Object.keys(value)) {
    const member = frozenCopy(value[key], copies);
    Object.defineProperty(copy, key, { enumerable: true, get: () => member, set: refuseChange }); // sloppy code's assignment to a frozen member is ignored
  }
  return Object.freeze(Object.defineProperties(copy, holdsMembers ? printable : guards.get(value.constructor)!));
}

/** Freezes what a collection's schema has just made, which may be an instance of the program's own class. */
export function frozenRecord<T>(made: T): Frozen<T> {
  const record = frozenCopy(made);
  if (Object.isFrozen(record) || ArrayBuffer.isView(record)) return record as Frozen<T>;
  const members = Object.entries(Object.getOwnPropertyDescriptors(frozenCopy({ ...record })));
  return Object.freeze(Object.defineProperties(record, Object.fromEntries(members)));
}

/** Takes two parses of one input. It returns the first, with a frozen copy in the place of each part that both have. */
export function freezeShared<T>(made: T, twin: any, visited = new Map<unknown, unknown>()): T {
  if (made === twin) return frozenCopy(made);
  if (!Array.isArray(made) && !isObject(made)) return made;
  if (visited.has(made)) return visited.get(made) as T;
  const own = shallowCopy(made);
  visited.set(made, own);
  for (const key of Object.keys(own)) own[key] = freezeShared(own[key], twin?.[key], visited);
  return Object.isFrozen(made) ? Object.freeze(own) : own;
}

function shallowCopy(value: object): any {
  return Array.isArray(value) ? [...value] : { ...value };
}
