// Stands for a submitted workflow's input as one run has parsed it. The keys of that run's steps cover the result.
//
// A default of today's date is Monday when a step drafts a mail, and Tuesday after a pause. Reusing the step would book
// one day and mail the other. Two inputs that are alike may get different fingerprints, which only repeats their steps.
// But a question about such a step's result would be asked after each answer, so a run that can foresee that may not ask.
import { createHash, randomUUID } from "node:crypto";
import { describe } from "./errors.js";
import { isObject } from "./values.js";

const hidesState = /\.#|private(Field|Add)|\{\s*\[native code\]/i; // in the source of a class, as written or as compiled
const empty = [null, undefined].map(spellPrimitive);
const warned = new Set<string>(); // the names of workflows whose inputs cannot be read

/** The place of each part of an input, such as ".order.day", and a text that stands for that part. */
type Spelling = [place: string, text: string][];

export class Fingerprint {
  readonly digest: string;
  readonly #shared = new Set<unknown>();
  readonly #spelling: Spelling = [];
  readonly #unreadable?: string;

  /** twin is another parse of the same JSON, which the run is not given. An object that both have was not made by parsing. */
  constructor(
    name: string,
    parsed: unknown,
    private readonly twin: unknown,
  ) {
    try {
      this.#spelling = this.#spell(parsed, twin);
      this.digest = this.#spelling.reduce((hash, [, text]) => hash.update(`${text}\n`), createHash("sha256")).digest("hex");
    } catch (error) {
      [this.#unreadable, this.digest] = [(error as Error).message, randomUUID()];
      const advice = "make that object in the workflow's function, or give its class a toJSON";
      if (!warned.has(name)) process.emitWarning(`sluice: only the pure steps of ${name} are reused, since ${this.#unreadable}: ${advice}`);
      warned.add(name);
    }
  }

  /**
   * Names a part that would give the next run another fingerprint, if the twin shows one by now.
   * A null or undefined that has been filled in repeats the steps only once. If another part changes too, the next run finds it.
   */
  whyUnsteady(): string | undefined {
    if (this.#unreadable) return this.#unreadable;
    try {
      const now = this.#spell(this.twin, undefined);
      const changed = this.#spelling.find(([, text], i) => text !== now[i]?.[1]);
      return changed && !empty.includes(changed[1]) ? `input${changed[0]} differs between runs` : undefined;
    } catch (error) {
      return (error as Error).message;
    }
  }

  #spell(root: unknown, twin: unknown): Spelling {
    const spelling: Spelling = [];
    const parts: [part: any, other: unknown, place: string][] = [[root, twin, ""]];
    const indexes = new Map<unknown, number>(); // many paths may lead to one object
    for (const [index, [part, other, place]] of parts.entries()) {
      if (Object(part) !== part) {
        spelling.push([place, spellPrimitive(part)]);
      } else if (indexes.has(part)) {
        spelling.push([place, `as ${indexes.get(part)}`]);
      } else {
        indexes.set(part, index);
        if (part === other) this.#shared.add(part);
        try {
          const shared = this.#shared.has(part);
          const held = heldBy(part, shared);
          const others = shared ? held : Object(other) === other ? heldBy(other, false) : [];
          const isNamed = (i: number) => typeof held[i - 1] === "string" && (held.length - i) % 2 === 1 && Object.hasOwn(part, held[i - 1] as string);
          held.forEach((each, i) => parts.push([each, others[i], isNamed(i) ? `${place}.${held[i - 1]}` : place]));
          spelling.push([place, `${Object.getPrototypeOf(part)?.constructor?.name} of ${held.length}`]);
        } catch (error) {
          throw new Error(`input${place} cannot be compared between runs, as ${describe(error)}`);
        }
      }
    }
    return spelling;
  }
}

function spellPrimitive(part: unknown): string {
  return `${typeof part} ${JSON.stringify(String(part))}`;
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
