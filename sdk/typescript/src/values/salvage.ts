// A booking has returned its number, and a label that is too large to send. Its workflow aborts, and its undo needs only the number.
// So the undo is given every part of such a result that can be sent, and gets an error only if it reads another.
import { describe } from "../errors.js";
import { encode, isObject } from "./json.js";

const maxPartBytes = 4 << 10;
const lostMark = "$lostBySluice";

/** Returns JSON for what can be sent of a result, or "" if nothing can. */
export function salvage(result: unknown, maxBytes: number): string {
  try {
    const json = encode(keep(result, maxBytes), "the result");
    return json.startsWith(`{"${lostMark}"`) || Buffer.byteLength(json) > maxBytes ? "" : json;
  } catch {
    return "";
  }
}

function keep(part: unknown, maxBytes: number, within: unknown[] = []): unknown {
  let reason = "it is too large";
  try {
    if (Buffer.byteLength(encode(part, "it")) <= maxBytes) return part;
  } catch (error) {
    reason = describe(error);
  }
  const inner = (member: unknown) => keep(member, maxPartBytes, [...within, part]);
  if (within.includes(part) || !(Array.isArray(part) || isObject(part))) return { [lostMark]: reason };
  return Array.isArray(part) ? part.map(inner) : Object.fromEntries(Object.entries(part).map(([name, member]) => [name, inner(member)]));
}

/** Makes each part of a decoded result that salvage has left out throw the error of makeError when it is read. */
export function guardLostParts<T>(result: T, makeError: (message: string) => Error): T {
  if (!Array.isArray(result) && !isObject(result)) return result;
  for (const [name, part] of Object.entries<any>(result)) {
    const get = () => {
      throw makeError(`the call's result has lost its member ${name}, since ${part[lostMark]}`);
    };
    if (isObject(part) && lostMark in part) Object.defineProperty(result, name, { get });
    else guardLostParts(part, makeError);
  }
  return result;
}
