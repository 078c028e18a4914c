import { isDeepStrictEqual } from "node:util";
import { asTyped, holdsExact, withMarks } from "./fractions.js";
import { freezeShared } from "./frozen.js";
import { snapshot } from "./json.js";
import { refuseReplaced } from "./replaced.js";
import type { Issue, Validated } from "./validated.js";

export type { Issue, Validated };

/**
 * A type that can check a value and describe itself as JSON Schema. It is the part of Standard Schema
 * (standardschema.dev) that Sluice uses, and Zod from 4.2 on and ArkType have it.
 */
export interface Schema<Input = unknown, Output = Input> {
  readonly "~standard": {
    readonly types?: { readonly input: Input; readonly output: Output };
    validate(value: unknown): Validated<Output> | Promise<Validated<Output>>;
    readonly jsonSchema: { input(options: { readonly target: string; readonly libraryOptions?: Record<string, unknown> }): Record<string, unknown> };
  };
}

/** Returns the JSON Schema of what a schema accepts. */
export function jsonSchemaOf(schema: Schema<any, unknown>, what: string): Record<string, unknown> {
  if (!schema?.["~standard"]?.jsonSchema) throw new TypeError(`${what} needs a schema that has a JSON Schema, as those of Zod 4.2 or later do`);
  try {
    return schema["~standard"].jsonSchema.input({ target: "draft-2020-12" });
  } catch (cause) {
    throw new TypeError(`${what} cannot be sent as JSON: ${(cause as Error).message}`, { cause });
  }
}

const outlines = new WeakMap<Schema<any, unknown>, Record<string, unknown> | undefined>();

/** Is jsonSchemaOf for learning which members a schema knows. It lets a Date through, and returns undefined if the schema will not say. */
export function outlineOf(schema: Schema<any, unknown>): Record<string, unknown> | undefined {
  if (outlines.has(schema)) return outlines.get(schema);
  const libraryOptions = { unrepresentable: "any", fallback: ({ base }: { base: unknown }) => base }; // Zod's, and ArkType's
  try {
    outlines.set(schema, schema["~standard"].jsonSchema.input({ target: "draft-2020-12", libraryOptions }));
  } catch {
    outlines.set(schema, undefined);
  }
  return outlines.get(schema);
}

/** Gives a schema a value, with numbers where it asks for them. */
export function validate<T>(schema: Schema<any, T>, value: unknown): Validated<T> | Promise<Validated<T>> {
  const typed = asTyped(value, () => outlineOf(schema));
  const ask = (given: unknown) => schema["~standard"].validate(given);
  return holdsExact(typed) ? refuseReplaced(typed, ask) : ask(typed);
}

/** Prepares an input for its trip to a worker, whose schema must make of it what this one does. */
export function markedFor(schema: Schema<any, unknown>, input: unknown): unknown {
  return withMarks(input, () => outlineOf(schema));
}

/** Returns what a schema makes of a value, or throws a TypeError that names the parts which do not fit. */
export async function parse<T>(schema: Schema<any, T>, value: unknown): Promise<T> {
  return valueOf(await validate(schema, value));
}

/**
 * Is parse for the input that a function is about to be given. Zod copies a default only one level deep. So with
 * .default({ vouchers: [] }) every input would have the same list, and an aborted workflow's voucher would reach the next.
 */
export async function parseInput<T>(schema: Schema<any, T>, value: unknown): Promise<T> {
  const made = await parse(schema, value);
  if (Object(made) !== made || isDeepStrictEqual(made, value)) return made;
  return freezeShared(made, await parse(schema, snapshot(value)));
}

/** Returns the names that lead to the part which an issue is about. */
export function placeOf({ path = [] }: Issue): string[] {
  return path.map((part) => String(typeof part === "object" ? part.key : part));
}

/** Is parse for a value that its schema has been given already. */
export function valueOf<T>(result: Validated<T>): T {
  if (!result.issues) return result.value;
  throw new TypeError(describeIssues(result.issues));
}

/** Names the parts which do not fit. */
export function describeIssues(issues: readonly Issue[]): string {
  const message = issues.map((issue) => `${placeOf(issue).join(".") || "the value"}: ${issue.message}`).join("; ");
  const advice = message.includes("expected date, received string") ? ". JSON keeps a Date as a string: use z.coerce.date() or z.iso.datetime()" : "";
  return message + advice + (message.includes("received ExactNumber") ? ". In a preprocess or a pipe, convert a fraction with Number(fraction.text)" : "");
}
