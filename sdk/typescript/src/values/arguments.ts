// What only a function's own schema can say of its arguments: whether they fit, and how those that name a resource are spelled.
import { isDeepStrictEqual } from "node:util";
import { describe } from "../errors.js";
import { encode, snapshot, throughJson } from "./json.js";
import { describeIssues, placeOf, type Schema, validate, valueOf } from "./schema.js";

/** Says why some JSON does not fit a schema. A part that holds a placeholder is exempt, since its value is not known yet. */
export async function misfitOf(schema: Schema<any, unknown>, given: unknown): Promise<string | undefined> {
  const isUnknown = (place: string[]) => encode(at(given, place), "the input").includes("{{sluice:");
  let issues;
  try {
    ({ issues } = await validate(schema, snapshot(given)));
  } catch (error) {
    return isUnknown([]) ? undefined : describe(error);
  }
  const certain = issues?.filter((issue) => !isUnknown(placeOf(issue))) ?? [];
  return certain.length > 0 ? describeIssues(certain) : undefined;
}

/** Puts some plain value in the place of each placeholder that a schema does not take, so that the rest can be parsed. */
export async function withStandIns(schema: Schema<any, unknown>, given: unknown): Promise<unknown> {
  let sample = given;
  for (const standIn of [1, "1", true]) {
    const { issues = [] } = await validate(schema, snapshot(sample));
    for (const place of issues.map(placeOf)) if (holdsPlaceholder(at(given, place))) sample = replace(sample, place, standIn);
  }
  return sample;
}

export function holdsPlaceholder(given: unknown): boolean {
  return given !== undefined && encode(given, "the input").includes("{{sluice:");
}

/** Lists the paths of the arguments that some resources are named by. */
export function holesOf(resources: string[] = []): string[][] {
  const matches = resources.flatMap((resource) => [...resource.matchAll(/\{\{|\}\}|\{([\w-]+(?:\.[\w-]+)*)(?:\.\.\.)?\}/g)]);
  return matches.flatMap(([, hole]) => (hole ? [hole.split(".")] : []));
}

/**
 * Lists each hole whose schema has another spelling for its value, with that spelling, and the input that has it.
 * The gateway names a resource from the JSON, and the function is given the parsed value. If an address could
 * come in upper case too, two calls on one customer would be on two resources, and would not be isolated.
 */
export async function respellings(schema: Schema<any, unknown>, holes: string[][], input: unknown): Promise<{ hole: string[]; spelling: unknown; input: unknown }[]> {
  const found = [];
  for (const hole of holes) {
    try {
      const parsed = at(valueOf(await validate(schema, snapshot(input))), hole);
      const spelling = throughJson(parsed, "the input");
      if (typeof spelling === "object" || at(input, hole) === undefined || String(spelling) === String(at(input, hole))) continue;
      const changed = replace(input, hole, spelling);
      if (!isDeepStrictEqual(parsed, at(valueOf(await validate(schema, snapshot(changed))), hole))) continue;
      found.push({ hole, spelling, input: changed });
      input = changed;
    } catch {
      // The call itself will say what is wrong, or else the schema's output is not its input.
    }
  }
  return found;
}

function at(value: unknown, place: string[]): unknown {
  return place.reduce((part: any, name) => part?.[name], value);
}

function replace(value: any, [name, ...rest]: string[], part: unknown): unknown {
  if (name === undefined) return part;
  return Object.assign(Array.isArray(value) ? [...value] : { ...value }, { [name]: replace(value[name], rest, part) });
}
