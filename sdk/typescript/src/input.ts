// Refuses the input of a submitted workflow if its schema makes a part of it anew each time, such as a default id.
// Each run parses the input, so no step would be reused, and a question that quotes the id would be asked for ever.
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import { withOwnDefaults } from "./constants.js";
import { SluiceError } from "./errors.js";
import { encode, snapshot } from "./json.js";
import { parse, type Schema, valueOf } from "./schema.js";
import { isObject } from "./values.js";

const time = /\d{4}-\d\d-\d\d(?:[T ][\d:.]+)?|(?<!\d)1\d{12}(?!\d)/g; // a date with any time of day, or the milliseconds since 1970

/**
 * Returns what a schema makes of some JSON, and a second parse unless the first has changed nothing or the check is deferred.
 * It throws if three parses in a row each make something else. Two would not do,
 * since a clock that counts seconds would then be refused now and then, when it ticks between them.
 *
 * If the schema adds a time, the later parses wait for the clock. A caller that must not wait gives defer, which is handed the rest of the check.
 * An asynchronous schema may make calls in that caller's run, which would have ended by then, so its parses do not wait.
 */
export async function parseSteady<T>(schema: Schema<any, T>, given: unknown, path: string, defer?: (check: Promise<unknown>) => void): Promise<[parsed: T, twin?: T]> {
  const validated = schema["~standard"].validate(snapshot(given));
  const first = withOwnDefaults(schema, valueOf(await validated));
  if (isDeepStrictEqual(first, given)) return [first];
  const givenTimes = new Set(timesIn(given));
  const addsATime = timesIn(first).some((spelled) => !givenTimes.has(spelled));
  const waits = addsATime && !(defer && validated instanceof Promise);
  const parseAgain = async () => {
    if (waits) await sleep(3); // a timer may fire a little early
    return parse(schema, snapshot(given));
  };
  const check = async (): Promise<[T, T]> => {
    const second = await parseAgain();
    const place = placeOfChange(first, second);
    if (place === undefined) return [first, second];
    const third = await parseAgain();
    if (placeOfChange(second, third) === undefined) return [second, third];
    throw new SluiceError("INVALID", `${path} would be another value in each run, since its schema makes ${place.slice(1) || "it"} anew: pass that field, or make the value in a step`);
  };
  if (!waits || !defer) return check();
  defer(check());
  return [first];
}

function timesIn(value: unknown): string[] {
  return leavesOf(value).flatMap(([, json]) => json?.match(time) ?? []);
}

function placeOfChange(a: unknown, b: unknown): string | undefined {
  const [ours, theirs] = [leavesOf(a), leavesOf(b)];
  return (ours.find((leaf, i) => !isDeepStrictEqual(leaf, theirs[i])) ?? theirs[ours.length])?.[0];
}

/** Lists the parts that are neither arrays nor plain objects. It looks into each object once, however many paths lead to it. */
function leavesOf(value: unknown): [path: string, json?: string][] {
  const [parts, opened] = [[["", value]] as [string, unknown][], new Set<unknown>()];
  const leaves: [string, string?][] = [];
  for (const [path, part] of parts) {
    if (!Array.isArray(part) && !isObject(part)) leaves.push([path, jsonOf(part)]);
    else if (!opened.has(part)) {
      opened.add(part);
      for (const [name, member] of Object.entries(part)) parts.push([`${path}.${name}`, member]);
    }
  }
  return leaves;
}

/** A part that has no JSON, such as a function, cannot be compared. */
function jsonOf(part: unknown): string | undefined {
  try {
    return encode(part, "the input");
  } catch {
    return undefined;
  }
}
