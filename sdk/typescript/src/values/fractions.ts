// A fraction is a JavaScript number only where a schema asks for one. Everywhere else it is an ExactNumber.
import { formsOf, memberOf } from "./forms.js";
import { ExactNumber, fitsANumber, isObject, markedFloat } from "./json.js";

type Outline = Record<string, unknown> | undefined;

const isExact = (part: unknown) => part instanceof ExactNumber;

export function holdsExact(value: unknown): boolean {
  return holds(value, isExact);
}

/** Takes a value that a schema is about to parse, and makes a number of each ExactNumber for which the schema wants one. */
export function asTyped(value: unknown, outline: () => Outline): unknown {
  return mapFractions(value, outline, isExact, ({ text }, wantsNumber) => (wantsNumber && fitsANumber(text) ? Number(text) : undefined));
}

/** Takes an input that is about to be encoded, and marks each number that its schema would not make a number again. */
export function withMarks(value: unknown, outline: () => Outline): unknown {
  const isFraction = (part: unknown): part is number => Number.isFinite(part) && /[.e]/.test(String(part));
  return mapFractions(value, outline, isFraction, (number, wantsNumber) => new ExactNumber(wantsNumber ? String(number) : markedFloat(number)));
}

/** Copies only the arrays and objects that hold a part which is replaced. */
function mapFractions<T>(value: unknown, outline: () => Outline, matches: (part: unknown) => part is T, replace: (part: T, wantsNumber: boolean) => unknown): unknown {
  if (!holds(value, matches)) return value;
  const root = outline();
  const visit = (part: unknown, schemas: unknown[], outer: unknown[]): unknown => {
    if (!matches(part) && (outer.includes(part) || (!Array.isArray(part) && !isObject(part)))) return part;
    const forms = schemas.flatMap((schema) => formsFor(part, schema, root));
    if (matches(part)) return replace(part, forms.some(takesNumbers)) ?? part;
    const schemasAt = (name: string) => forms.flatMap((form) => (Array.isArray(part) ? (form.prefixItems?.[name] ?? form.items) : [memberOf(form, name), ...Object.values(form.patternProperties ?? {})]));
    const members = Object.entries(part as object).map(([name, member]) => [name, visit(member, schemasAt(name), [...outer, part])] as const);
    if (members.every(([name, member]) => member === Reflect.get(part as object, name))) return part;
    return Array.isArray(part) ? Object.assign([...part], Object.fromEntries(members)) : Object.fromEntries(members);
  };
  return visit(value, [root], []);
}

/** An object that fits no choice may still be parsed, since catch and preprocess fill in a member that is listed as required. */
function formsFor(part: unknown, schema: unknown, root: Outline): any[] {
  const forms = formsOf(part, schema, root);
  return isObject(part) && !forms.some((form) => form.type === "object") ? formsOf(undefined, schema, root) : forms;
}

function holds(value: unknown, matches: (part: unknown) => boolean): boolean {
  const parts = new Set([value]);
  for (const part of parts) {
    if (matches(part)) return true;
    if (Array.isArray(part) || isObject(part)) for (const member of Object.values(part)) if (typeof member !== "string") parts.add(member);
  }
  return false;
}

function takesNumbers(form: any): boolean {
  return [form.type].flat().some((type) => type === "number" || type === "integer") || [form.const, ...(form.enum ?? [])].some((choice) => typeof choice === "number");
}
