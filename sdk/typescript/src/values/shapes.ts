// A reversible function's result is stored, and another release may be given it. If that has renamed id to charge_id, its refund
// would name no charge. With no schema, all that a process knows of its own release is what the function has returned there.
import { isObject } from "./json.js";

const maxShapes = 1000;
const probes = new Set(["then", "toJSON"]); // which the language itself looks for

/** The members of the objects that one function has returned in this process. */
export class Shapes {
  readonly #seen = new Set<string>();

  constructor(private readonly tool: string) {}

  /** Notes a decoded result. A function that returns ever new members returns a dictionary, and is no longer guarded. */
  note(result: unknown, path = "result"): void {
    if (this.#seen.size > maxShapes) return;
    if (Array.isArray(result)) for (const item of result) this.note(item, `${path}[]`);
    if (!isObject(result)) return;
    this.#seen.add(shapeOf(result, path));
    for (const [name, member] of Object.entries(result)) this.note(member, `${path}.${name}`);
  }

  /** Makes each object of a decoded result that is unlike all that were noted throw when a member that it lacks is read. */
  guard<T>(result: T, path = "result"): T {
    if (this.#seen.size > maxShapes || !(Array.isArray(result) || isObject(result))) return result;
    for (const [name, { value }] of Object.entries(Object.getOwnPropertyDescriptors(result))) {
      const guarded = this.guard(value, Array.isArray(result) ? `${path}[]` : `${path}.${name}`);
      if (!Object.is(guarded, value)) Object.defineProperty(result, name, { value: guarded });
    }
    if (Array.isArray(result) || this.#seen.has(shapeOf(result, path))) return result;
    const get = (target: object, name: string | symbol) => {
      if (typeof name === "symbol" || name in target || probes.has(name)) return Reflect.get(target, name);
      throw new TypeError(`the stored ${path} of ${this.tool} has no member ${name}, and another release may have made it. If that member is optional, say so with the option returns`);
    };
    return new Proxy(result as object, { get }) as T;
  }
}

function shapeOf(object: object, path: string): string {
  return JSON.stringify([path, Object.keys(object).sort()]);
}
