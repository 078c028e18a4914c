// Finds the parts of a JSON Schema that describe a value.
import { isObject } from "./json.js";

export function mayBeConstant(member: unknown, schema: any): boolean {
  return schema.const === undefined || schema.const === member;
}

export function memberOf(form: any, name: string): unknown {
  return form.properties && Object.hasOwn(form.properties, name) ? form.properties[name] : form.additionalProperties;
}

/** Lists a schema, what it refers to, and those of its choices that a value may be. */
export function formsOf(value: unknown, schema: any, root: any, seen = new Set<unknown>(), mayBe = mayBeConstant): any[] {
  if (!isObject(schema) || seen.has(schema)) return [];
  seen.add(schema);
  const { $ref, anyOf = [], oneOf = [], allOf = [] } = schema as any;
  const target = $ref?.split("/").slice(1).reduce((part: any, name: string) => part?.[name], root);
  const fits = ({ required = [], properties = {} }: any) =>
    !isObject(value) || (required.every((name: string) => name in value) && Object.entries<any>(properties).every(([name, part]) => !(name in value) || mayBe(value[name], part)));
  const choices = [...anyOf, ...oneOf].map((choice) => formsOf(value, choice, root, seen, mayBe)).filter((forms) => forms.every(fits));
  return [schema, ...[target, ...allOf].flatMap((part) => formsOf(value, part, root, seen, mayBe)), ...choices.flat()];
}
