// Writes a schema's defaults into a function's input, which is logged, so that each run of the call, and its undo, get the same ones.
import { isDeepStrictEqual } from "node:util";
import { holdsPlaceholder, withStandIns } from "./arguments.js";
import { formsOf, memberOf } from "./forms.js";
import { isObject, throughJson } from "./json.js";
import { jsonSchemaOf, parse, type Schema } from "./schema.js";
import { difference, parseNow } from "./values.js";

/** Is the caller's way, which cannot wait for a schema. Its worker fills in what this leaves out. */
export function withItsDefaults(schema: Schema<any, unknown>, input: unknown, path: string): unknown {
  const sent = throughJson(input, path);
  try {
    const { value } = parseNow(schema, sent)!;
    const complete = throughJson(value, path);
    const filled = sent === undefined ? complete : withDefaults(sent, complete);
    return difference(value, parseNow(schema, filled)!.value, path) ? input : filled;
  } catch {
    return input; // it does not fit, or the schema's output is not its input. The worker that runs it says which
  }
}

/**
 * Is the worker's way. It takes each default that the JSON Schema now lists, which is in the form of an input,
 * and then each that the parsed value shows. It keeps one only if that leaves the parsed value as it is.
 */
export async function withAllDefaults(schema: Schema<any, unknown>, given: unknown, path: string): Promise<unknown> {
  const load = (input: unknown) => parse(schema, input).then((value) => ({ value }), () => undefined);
  const value = await parse(schema, given);
  const declared = withDeclaredDefaults(schema, given, path);
  const [again, loaded] = [await parse(schema, given), await load(declared)];
  const isRandom = !isDeepStrictEqual(value, again); // so any value of the default will do
  const [start, wanted] = loaded && (isRandom || isDeepStrictEqual(value, loaded.value)) ? [declared, loaded.value] : [given, value];
  const filled = withDefaults(start, jsonOf(wanted, path));
  return isDeepStrictEqual((await load(filled))?.value, wanted) ? filled : start;
}

/** Reports whether a JSON Schema lets an object leave out a member that it lists, at any depth. */
export function hasOptionalMember(schema: any): boolean {
  if (typeof schema !== "object" || schema === null) return false;
  return "default" in schema || Object.keys(schema.properties ?? {}).length > (schema.required?.length ?? 0) || Object.values(schema).some(hasOptionalMember);
}

/** Beside a placeholder it takes only the defaults that the JSON Schema lists, since a transform may make others of that text. */
export async function withHeldDefaults(schema: Schema<any, unknown>, given: unknown, path: string): Promise<unknown> {
  const listed = await withSoundDefaults(schema, given, path);
  return holdsPlaceholder(given) ? listed : withAllDefaults(schema, listed, path);
}

/** Takes each listed default that leaves the parsed value as it is. Zod checks and converts a given value, and not a default. */
async function withSoundDefaults(schema: Schema<any, unknown>, given: unknown, path: string): Promise<unknown> {
  const sample = await withStandIns(schema, given);
  const [value, again] = [await parse(schema, sample), await parse(schema, sample)];
  const isSound = (input: unknown) => parse(schema, withDefaults(sample, input)).then((made) => isAlike(made, value, again), () => false);
  const declared = withDeclaredDefaults(schema, given, path);
  if (await isSound(declared)) return declared;
  if (!isObject(given) || !isObject(declared)) return given;
  let kept = given;
  for (const [name, member] of Object.entries(declared)) {
    if (await isSound({ ...kept, [name]: member })) kept = { ...kept, [name]: member };
  }
  return kept;
}

/** Compares a parsed value with two others, wherever those agree. Elsewhere a default is made at random. */
function isAlike(made: any, value: any, again: any): boolean {
  if (isDeepStrictEqual(value, again)) return isDeepStrictEqual(made, value);
  if (!isObject(value) && !Array.isArray(value)) return true;
  return [...Object.keys(made ?? {}), ...Object.keys(value)].every((name) => isAlike(made?.[name], (value as any)[name], again?.[name]));
}

function withDeclaredDefaults(schema: Schema<any, unknown>, given: unknown, path: string): unknown {
  const listed = JSON.parse(JSON.stringify(jsonSchemaOf(schema, path)));
  return withListedDefaults(given, listed, listed);
}

/** Adds to an input each id, time or other single value that only its parsed form has. */
export function withSingleDefaults(given: unknown, made: any): unknown {
  if (given === undefined) return Object(made) !== made || made instanceof Date ? jsonOf(made, "a default") : undefined;
  if (Array.isArray(given)) return given.map((item, i) => withSingleDefaults(item, made?.[i]));
  if (!isObject(given) || !isObject(made)) return given;
  const members = Object.keys({ ...made, ...given }).map((name) => [name, withSingleDefaults(Object.hasOwn(given, name) ? given[name] : undefined, made[name])]);
  return Object.fromEntries(members.filter(([, member]) => member !== undefined));
}

/** Names a member that a JSON Schema lists, that an input lacks or gives as null, and that its parsed form has. */
export function defaultedMember(given: unknown, parsed: unknown, schema: any, path: string, root = schema): string | undefined {
  if (given === null && parsed !== null && parsed !== undefined) return path;
  const inner = (value: unknown, back: unknown, part: unknown, place: string) => defaultedMember(value, back, part, place, root);
  for (const form of formsOf(given, schema, root)) {
    let found;
    if (Array.isArray(given) && Array.isArray(parsed) && given.length === parsed.length) {
      found = given.map((item, i) => inner(item, parsed[i], form.prefixItems?.[i] ?? form.items, `${path}[${i}]`)).find(Boolean);
    } else if (isObject(given) && isObject(parsed)) {
      const lacks = (name: string) => !Object.hasOwn(given, name) && parsed[name] !== undefined;
      const missing = Object.keys(form.properties ?? {}).find(lacks);
      found = missing ? `${path}.${missing}` : Object.keys(given).map((name) => inner(given[name], parsed[name], memberOf(form, name), `${path}.${name}`)).find(Boolean);
    }
    if (found) return found;
  }
  return undefined;
}

/** Leaves out the members that JSON cannot hold. */
function jsonOf(value: unknown, path: string): unknown {
  if (Array.isArray(value)) return value.map((item) => jsonOf(item, path));
  if (isObject(value)) return Object.fromEntries(Object.entries(value).map(([name, member]) => [name, jsonOf(member, path)]).filter(([, member]) => member !== undefined));
  try {
    return throughJson(value, path);
  } catch {
    return undefined;
  }
}

/** Adds to some JSON the members, at any depth, that only its parsed form has. A null counts as left out. */
function withDefaults(given: unknown, complete: unknown): unknown {
  if (given === null) return complete ?? null;
  if (Array.isArray(given) && Array.isArray(complete)) return given.map((item, i) => withDefaults(item, complete[i]));
  if (!isObject(given) || !isObject(complete)) return given;
  return { ...complete, ...Object.fromEntries(Object.entries(given).map(([name, member]) => [name, withDefaults(member, complete[name])])) };
}

/** Adds to some JSON the defaults that its JSON Schema lists. */
function withListedDefaults(given: unknown, schema: any, root: any): unknown {
  if (given === undefined) return schema?.default ?? formsOf(given, schema, root).find((form) => "default" in form)?.default;
  return formsOf(given, schema, root).reduce((value, form) => {
    if (Array.isArray(value)) return value.map((item, i) => withListedDefaults(item, form.prefixItems?.[i] ?? form.items, root));
    if (!isObject(value)) return value;
    const names = new Set([...Object.keys(value), ...Object.keys(form.properties ?? {})]);
    const members = [...names].map((name) => [name, withListedDefaults(Object.hasOwn(value, name) ? value[name] : undefined, memberOf(form, name), root)]);
    return Object.fromEntries(members.filter(([, member]) => member !== undefined));
  }, given);
}
