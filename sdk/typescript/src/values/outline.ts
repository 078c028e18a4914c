// Which members a schema knows, as its JSON Schema says.
import { isDeepStrictEqual } from "node:util";
import { formsOf, mayBeConstant, memberOf } from "./forms.js";
import { isObject, snapshot } from "./json.js";
import { outlineOf, parse, parseInput, type Schema } from "./schema.js";

type Place = (string | number)[];

/**
 * Is parseInput that also refuses some JSON of which the schema would drop a member, at any depth.
 * A newer release has added `hazardous` to a load, and this one would book the load without it.
 */
export async function parseWhole<T>(schema: Schema<any, T>, given: unknown): Promise<T> {
  const [made, outline] = [await parseInput(schema, snapshot(given)), outlineOf(schema)];
  const suspects = new Map(Array.from(unlisted(given, made, [outline], outline, []), (place) => [place.filter((name) => typeof name === "string").join(), place]));
  for (const place of suspects.values()) {
    if (await isIgnored(schema, given, place)) throw new TypeError(`${place.join(".")}: its schema does not know this member, and would drop it`);
  }
  return made;
}

/** Yields the place of each member that the parsed value lacks, as does a form that may have parsed it. A union takes its first choice that fits. */
function* unlisted(given: unknown, made: any, schemas: unknown[], root: unknown, place: Place): Generator<Place> {
  if (!Array.isArray(given) && !isObject(given)) return;
  const forms = schemas.flatMap((schema) => formsOf(given, schema, root, new Set(), mayBeListed));
  for (const [name, member] of Array.isArray(given) ? given.entries() : Object.entries(given)) {
    const parts = forms.map((form) => (typeof name === "number" ? (form.prefixItems?.[name] ?? form.items) : memberOf(form, name))).filter(Boolean);
    const isKept = typeof name === "number" || Object.hasOwn(Object(made), name);
    if (!isKept && forms.some((form) => form.type === "object" && !memberOf(form, name))) yield [...place, name];
    if (isKept || parts.length > 0) yield* unlisted(member, made?.[name], parts, root, [...place, name]);
  }
}

/** A schema may read a member that it does not list, as one does that takes a field's old name. */
async function isIgnored(schema: Schema<any, unknown>, given: unknown, place: Place): Promise<boolean> {
  const without = snapshot(given);
  delete place.slice(0, -1).reduce((part: any, name) => part[name], without)[place.at(-1)!];
  const [whole, again, rest] = await Promise.allSettled([snapshot(given), snapshot(given), without].map((input) => parse(schema, input)));
  return rest.status === "fulfilled" && (isDeepStrictEqual(whole, rest) || !isDeepStrictEqual(whole, again));
}

/** Reports whether any form of a schema that an object fits has a member of this name. A schema that will not say may have. */
export function mayKnow(schema: Schema<any, unknown>, value: unknown, name: string): boolean {
  const outline = outlineOf(schema);
  if (!outline || !["type", "$ref", "anyOf", "oneOf", "allOf"].some((keyword) => keyword in outline)) return true;
  return formsOf(value, outline, outline, new Set(), mayBeListed).some((form) => memberOf(form, name));
}

/** Also knows a tag with several values. A schema with a default may put that in the place of any value, as catch does. */
function mayBeListed(member: unknown, schema: any): boolean {
  if (!mayBeConstant(member, schema)) return false;
  return schema.default !== undefined || ((schema.enum?.includes(member) ?? true) && (schema.anyOf?.some((choice: any) => mayBeListed(member, choice)) ?? true));
}

/** Lists the members that a parsed value has, and its JSON lacks. The items of a list share a path. */
export function addedMembers(given: unknown, made: unknown, path = ""): string[] {
  if (Array.isArray(given) && Array.isArray(made)) return [...new Set(given.flatMap((item, i) => addedMembers(item, made[i], `${path}[]`)))];
  if (!isObject(given) || !isObject(made)) return [];
  return Object.entries(made).flatMap(([name, member]) => {
    if (Object.hasOwn(given, name)) return addedMembers(given[name], member, `${path}.${name}`);
    return member === undefined ? [] : [`${path}.${name}`];
  });
}
