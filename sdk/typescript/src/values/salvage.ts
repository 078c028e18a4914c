// A booking has returned its number, and a label that is too large to send. Its workflow aborts, and its undo needs only the number.
// So the undo is given every part of such a result that can be sent, and gets an error only if it reads another.
import { describe } from "../errors.js";
import { encode, encodeMarked, isObject, wellFormed } from "./json.js";

const maxPartBytes = 4 << 10;
const lostMark = "$lostBySluice";

/** Returns JSON for what can be sent of a result, or "" if nothing can. */
export function salvage(result: unknown, maxBytes: number): string {
  try {
    const json = encodeMarked(keep(result, maxBytes), "the result");
    return json.startsWith(`{"${lostMark}"`) || Buffer.byteLength(json) > maxBytes ? "" : json;
  } catch {
    return "";
  }
}

function keep(part: unknown, maxBytes: number, within: unknown[] = []): unknown {
  let reason = "it is too large";
  try {
    if (Buffer.byteLength(wellFormed(encode(part, "it"), "it")) <= maxBytes) return part;
  } catch (error) {
    reason = describe(error);
  }
  if (within.includes(part) || !isKeptInParts(part, within)) return { [lostMark]: reason };
  const inner = (name: PropertyKey) => {
    try {
      return keep(Reflect.get(part, name), maxPartBytes, [...within, part]);
    } catch (error) {
      return { [lostMark]: describe(error) };
    }
  };
  if (Array.isArray(part)) return part.map((_, i) => inner(i));
  const members = Object.fromEntries(namesOf(part).map((name) => [Buffer.from(name).toString(), inner(name)]));
  return Symbol.iterator in part ? { ...members, length: { [lostMark]: reason } } : members; // or Array.from would find it empty
}

/** An instance within another is often a client, from which the whole process can be reached. */
function isKeptInParts(part: unknown, within: unknown[]): part is object {
  const isPlain = (value: unknown) => Array.isArray(value) || isObject(value);
  if (typeof part !== "object" || part === null) return false;
  return within.length === 0 || isPlain(part) || (within.every(isPlain) && !(Symbol.iterator in part));
}

/** Lists an object's members, with the getters and methods of its class. */
function namesOf(part: object): string[] {
  if (isObject(part)) return Object.keys(part);
  const names = [];
  for (let owner = part; Object.getPrototypeOf(owner); owner = Object.getPrototypeOf(owner)) names.push(...Object.getOwnPropertyNames(owner));
  return names.filter((name) => name !== "constructor");
}

/** Makes each part of a decoded result that salvage has left out throw the error of makeError when it is read. */
export function guardLostParts<T>(result: T, makeError: (message: string) => Error): T {
  if (!Array.isArray(result) && !isObject(result)) return result;
  for (const [name, part] of Object.entries<any>(result)) {
    const get = () => {
      throw makeError(`the undo needs the member ${name} of the call's result, which was lost, since ${part[lostMark]}`);
    };
    if (isObject(part) && lostMark in part) Object.defineProperty(result, name, { get });
    else guardLostParts(part, makeError);
  }
  return result;
}
