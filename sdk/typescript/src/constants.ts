// Zod copies a default only one level deep. So with .default({ vouchers: [] }), every record and input that lacks the member
// would have the same list, and a voucher that an aborted workflow has added would be stored by the next one.
// Only the defaults are copied. What a transform returns may be an object that the program means to share.
import type { Schema } from "./schema.js";
import { objectsIn, partsOf } from "./sharing.js";
import { isObject } from "./values.js";

const maxSchemas = 10_000; // since a lazy schema may make new ones without end
const [allConstants, constantsOfTools] = [new WeakMap<object, Set<object>>(), new WeakMap<object, Set<object>>()];

/**
 * Returns what a schema has made, with a copy in the place of each object that belongs to one of the schema's defaults.
 * A tool is there to have effects, so it gets the very object of .default(() => outbox). A copy would swallow its mail.
 */
export function withOwnDefaults<T>(schema: Schema<any, T>, made: T, forATool = false): T {
  const constantsBySchema = forATool ? constantsOfTools : allConstants;
  if (!constantsBySchema.has(schema)) constantsBySchema.set(schema, constantsOf(schema, forATool));
  const [constants, visited] = [constantsBySchema.get(schema)!, new Map<object, object>()];

  const own = (value: any): any => {
    if (Object(value) !== value) return value;
    if (constants.has(value)) return deepCopy(value, new Map());
    if (visited.has(value)) return visited.get(value);
    visited.set(value, value);
    const replaced = partsOf(value).map(([key, part]) => [key, part, own(part)]).filter(([, part, copy]) => !Object.is(part, copy));
    if (replaced.length === 0) return value;
    const holder = Object.isFrozen(value) ? shallowCopy(value) : value; // as readonly() leaves it
    for (const [key, , copy] of replaced) replace(holder, key, copy);
    visited.set(value, holder === value ? value : Object.freeze(holder));
    return holder;
  };
  return constants.size === 0 ? made : own(made);
}

/** Follows the definitions that Zod documents for libraries. ArkType takes only a function as the default of an object. */
function constantsOf(root: object, forATool: boolean): Set<object> {
  const [schemas, constants] = [new Set<any>([root]), new Set<object>()];
  for (const schema of schemas) {
    const { _zod: zod } = schema;
    if (!zod?.def || schemas.size > maxSchemas) continue;
    const { def } = zod;
    const inner = [def.innerType, def.element, def.valueType, def.catchall, def.rest, def.in, def.out, def.left, def.right, def.options, def.items];
    for (const part of [...inner.flat(), ...Object.values(def.shape ?? {}), def.type === "lazy" && zod.innerType]) if (part) schemas.add(part);
    const given = defaultOf(def);
    if (forATool && def.type !== "catch" && given === defaultOf(def) && !mayBeLiteral(schema, given)) continue;
    for (const part of objectsIn(given)) if (isData(part)) constants.add(part);
  }
  return constants;
}

/** Zod copies a literal default, so one that is the same object twice comes from a function. But it copies no date, and Zod 4.2 no map or set. */
function mayBeLiteral(schema: any, given: unknown): boolean {
  return given instanceof Date || (isData(given) && schema.default?.(given)._zod.def.defaultValue === given);
}

function defaultOf(def: any): unknown {
  try {
    return def.type === "catch" ? def.catchValue() : def.defaultValue;
  } catch {
    return undefined; // it is a function of something that only a parse has
  }
}

function isData(value: any): boolean {
  return isObject(value) || [Array, Map, Set, Date].includes(value?.constructor);
}

function deepCopy(value: any, copies: Map<object, object>): unknown {
  if (!isData(value)) return value;
  if (copies.has(value)) return copies.get(value);
  const copy = shallowCopy(value);
  copies.set(value, copy);
  for (const [key, part] of partsOf(value)) if (isData(part)) replace(copy, key, deepCopy(part, copies));
  return copy;
}

function shallowCopy(value: any): any {
  if (Array.isArray(value)) return [...value];
  if (value instanceof Map || value instanceof Set || value instanceof Date) return new (value.constructor as any)(value);
  return Object.setPrototypeOf({ ...value }, Object.getPrototypeOf(value));
}

function replace(holder: object, key: unknown, part: unknown): void {
  if (holder instanceof Map) holder.set(key, part);
  else if (holder instanceof Set) holder.add(part).delete(key);
  else Reflect.set(holder, key as string, part);
}
