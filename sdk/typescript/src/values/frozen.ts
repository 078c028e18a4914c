// Read-only copies. A change to a copy would be lost, so it is an error. Object.freeze would not do, since sloppy code's
// changes to a frozen object are ignored. So each member has a setter that throws, and Copies finds what a setter cannot.
import { inspect } from "node:util";
import { type ExactNumber, isObject } from "./json.js";

/** A value that is read-only at every depth. */
export type Frozen<T> = 0 extends 1 & T ? T : T extends Whole ? T : T extends object ? { readonly [K in keyof T]: Frozen<T[K]> } : T;
type Whole = string | number | bigint | boolean | Date | Uint8Array | ExactNumber | ((...args: never[]) => unknown);

function refuseChange(): never {
  throw new TypeError("this value is read-only: change a copy of it, and write a record with update");
}

/** Hides the methods that change an array, a Date, a Map or a Set without assigning to a member. */
function guardsFor(prototype: object): PropertyDescriptorMap {
  const changers = Object.getOwnPropertyNames(prototype).filter((name) => /^(set|add$|delete$|clear$|push$|pop$|shift$|unshift$|splice$)/.test(name));
  return Object.fromEntries(changers.map((name) => [name, { value: refuseChange }]));
}

const arrayGuards = guardsFor(Array.prototype);
const guards = new Map<unknown, PropertyDescriptorMap>([Date, Map, Set].map((kind) => [kind, guardsFor(kind.prototype)]));

/** Has console.log show members, and not their accessors. */
const printable: PropertyDescriptorMap = {
  [inspect.custom]: {
    value(this: object) {
      return shallowCopy(this);
    },
  },
};

function isReadOnly(value: object): boolean {
  return Reflect.get(value, inspect.custom) === printable[inspect.custom].value;
}

/** Makes the read-only copies of one run, and remembers their members. */
export class Copies {
  readonly #given: { copy: any; name: string; keys: string[]; length: unknown }[] = [];

  /** Copies plain objects, arrays, dates, maps and sets. An instance of any other class is not data, and is left as it is. */
  of(value: any, name: string, copies = new Map<object, object>()): any {
    const holdsMembers = Array.isArray(value) || isObject(value);
    if (!holdsMembers && !guards.has(value?.constructor)) return value;
    if (copies.has(value)) return copies.get(value);
    const copy = holdsMembers ? shallowCopy(value) : Object.assign(new value.constructor(value), value);
    copies.set(value, copy);
    if (copy instanceof Map) for (const [key, member] of copy) copy.set(key, this.of(member, name, copies));
    if (Array.isArray(copy)) Object.defineProperties(copy, arrayGuards);
    this.#protect(copy, name, copies);
    return Object.defineProperties(copy, holdsMembers ? printable : guards.get(value.constructor)!);
  }

  /** Takes what a collection's schema has just made, which may be an instance of the program's own class. */
  ofRecord<T>(made: T, name: string): Frozen<T> {
    const record = this.of(made, name);
    if (record === made && !Object.isFrozen(record) && !ArrayBuffer.isView(record)) this.#protect(record, name, new Map());
    return record;
  }

  #protect(copy: any, name: string, copies: Map<object, object>): void {
    const keys = Object.keys(copy);
    for (const key of keys) {
      const member = this.of(copy[key], name, copies);
      Object.defineProperty(copy, key, { get: () => member, set: refuseChange });
    }
    this.#given.push({ copy, name, keys, length: Array.isArray(copy) && copy.length });
  }

  /** Describes a member that has been added to a copy or deleted from one, if there is any. */
  findChange(): string | undefined {
    for (const { copy, name, keys, length } of this.#given) {
      const isChanged = (key: string) => Object.getOwnPropertyDescriptor(copy, key)?.set !== refuseChange;
      const changed = keys.find(isChanged) ?? Object.keys(copy).find((key, i) => key !== keys[i]);
      if (changed !== undefined) return `the member ${changed} was ${keys.includes(changed) ? "deleted from" : "added to"} a read-only copy of ${name}`;
      if (Array.isArray(copy) && copy.length !== length) return `the length of a list was changed in a read-only copy of ${name}`;
    }
    return undefined;
  }
}

/** Takes two parses of one input. It returns the first, with a frozen copy in the place of each part that both have. */
export function freezeShared<T>(made: T, twin: any, visited = new Map<unknown, unknown>()): T {
  if (made === twin) return new Copies().of(made, "a default"); // nobody else has this copy, so a member that is added is not lost
  if ((!Array.isArray(made) && !isObject(made)) || isReadOnly(made)) return made;
  if (visited.has(made)) return visited.get(made) as T;
  const own = shallowCopy(made);
  visited.set(made, own);
  for (const key of Object.keys(own)) own[key] = freezeShared(own[key], twin?.[key], visited);
  return Object.isFrozen(made) ? Object.freeze(own) : own;
}

function shallowCopy(value: object): any {
  return Array.isArray(value) ? [...value] : { ...value };
}
