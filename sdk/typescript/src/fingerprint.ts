// Stands for a submitted workflow's input as one run has parsed it. The keys of that run's steps cover the result.
//
// A default of today's date is Monday when a step drafts a mail, and Tuesday after a pause. Reusing the step would book
// one day and mail the other. Two inputs that are alike may get different fingerprints, which only repeats their steps.
import { createHash, randomUUID } from "node:crypto";
import { describe } from "./errors.js";
import { isObject } from "./values.js";

const hidesState = /\.#|private(Field|Add)|\{\s*\[native code\]/i; // in the source of a class, as written or as compiled
const warned = new Set<string>(); // the names of workflows whose inputs cannot be read

/** twin is another parse of the same JSON. An object that both have was not made by parsing. */
export function fingerprint(name: string, parsed: unknown, twin: unknown): string {
  const [spelling, parts] = [createHash("sha256"), [[parsed, twin]]];
  const places = new Map<unknown, number>(); // many paths may lead to one object
  try {
    for (const [place, [part, other]] of parts.entries()) {
      if (Object(part) !== part) {
        spelling.update(`${typeof part} ${JSON.stringify(String(part))}\n`);
      } else if (places.has(part)) {
        spelling.update(`as ${places.get(part)}\n`);
      } else {
        places.set(part, place);
        const held = heldBy(part, part === other);
        const others = part === other ? held : Object(other) === other ? heldBy(other, false) : [];
        held.forEach((each, i) => parts.push([each, others[i]]));
        spelling.update(`${Object.getPrototypeOf(part)?.constructor?.name} of ${held.length}\n`);
      }
    }
  } catch (error) {
    const advice = "make that object in the workflow's function, or give its class a toJSON";
    if (!warned.has(name)) process.emitWarning(`sluice: the input of ${name} cannot be compared between runs, so only its pure steps are reused, since ${describe(error)}: ${advice}`);
    warned.add(name);
    return randomUUID();
  }
  return spelling.digest("hex");
}

/** Throws if parsing has made an object whose contents nothing can read. What a shared client or pool hides is global state. */
function heldBy(part: any, shared: boolean): unknown[] {
  const members = () => Reflect.ownKeys(part).flatMap((key) => [key, part[key]]);
  if (Array.isArray(part) || isObject(part)) return members();
  if (part instanceof Map || part instanceof Set) return [...part];
  if (ArrayBuffer.isView(part)) return [Buffer.from(part.buffer, part.byteOffset, part.byteLength).toString("base64")];
  if (part instanceof RegExp) return [String(part)];
  if (typeof part.toJSON === "function") return shared ? [JSON.stringify(part)] : [JSON.stringify(part), ...members()];
  if (shared) return typeof part === "function" ? [part.name] : [];
  if (typeof part === "function") throw new Error("its schema makes a function");
  for (let kind = Object.getPrototypeOf(part); Object.getPrototypeOf(kind); kind = Object.getPrototypeOf(kind)) {
    if (hidesState.test(String(kind.constructor))) throw new Error(`its schema makes a ${kind.constructor.name}, which has private state`);
  }
  return members();
}
