// A schema takes a quote only until it has been used. The charge is made, its workflow aborts, and the schema refuses the
// refund's input. So an undo may need only a schema whose answer depends on nothing but the JSON.
import { isObject } from "./json.js";
import type { Schema } from "./schema.js";

/** Refuses a function whose undo could not be given its input later. Only Zod's schemas can be looked into. */
export function requireLoadable(name: string, schema: Schema<any, unknown>, undoSchema?: Schema<any, unknown>): void {
  const definitions = definitionsIn(undoSchema ?? schema);
  if (undoSchema && definitions.some(mayRefuseLater)) throw new TypeError(`the undoSchema of ${name} may refuse an input by the time that its undo runs: leave out its refinements, and its bounds on dates`);
  if (undoSchema || (definitions.length > 0 && !definitions.some((definition) => mayRefuseLater(definition) || definition.transform))) return;
  throw new TypeError(`the schema of ${name} may refuse an input by the time that its undo runs: give it an undoSchema that makes the same input, and has no refinements`);
}

function mayRefuseLater({ type, check, fn, pattern, value }: any): boolean {
  return type === "custom" || check === "custom" || (fn && !pattern) || (check && value instanceof Date);
}

/** Lists Zod's definitions of a schema, of its parts and of their checks. */
function definitionsIn(schema: unknown): any[] {
  const [parts, definitions] = [new Set<any>([schema]), [] as any[]];
  for (const part of parts) {
    const definition = part?.["_zod"]?.def;
    if (definition) definitions.push(definition);
    if (definition?.type === "lazy") parts.add(part["_zod"].innerType);
    const holder = definition ?? (Array.isArray(part) || isObject(part) ? part : {});
    for (const name of Object.keys(holder)) if (!definition || name !== "defaultValue") parts.add(holder[name]);
  }
  return definitions;
}
