// Refuses the input of a submitted workflow if its schema makes a part of it anew each time, such as a default id.
// Each run parses the input, so a repair would store an order under one id and reuse the mail that quotes another.
import { isDeepStrictEqual } from "node:util";
import { SluiceError } from "./errors.js";
import { encode, snapshot } from "./json.js";
import { parse, type Schema } from "./schema.js";
import { isObject } from "./values.js";

const time = /\d{4}-\d\d-\d\d|(?<!\d)1\d{12}(?!\d)/g; // a date, or the milliseconds since 1970

/**
 * Returns what a schema makes of some JSON, unless three parses in a row each make something else. Two would not do,
 * since a clock that counts seconds would then be refused now and then, when it ticks between them.
 */
export async function parseSteady<T>(schema: Schema<any, T>, given: unknown, path: string): Promise<T> {
  const first = await parse(schema, snapshot(given));
  if (isDeepStrictEqual(first, given)) return first;
  const addsATime = timesIn(first) > timesIn(given);
  const parseAgain = () => {
    if (addsATime) letAMillisecondPass();
    return parse(schema, snapshot(given));
  };
  const second = await parseAgain();
  const place = placeOfChange(first, second);
  if (place === undefined || placeOfChange(second, await parseAgain()) === undefined) return first;
  throw new SluiceError("INVALID", `${path} would be another value in each run, since its schema makes ${place.slice(1) || "it"} anew: pass that field, or make the value in a step`);
}

/** It blocks, since a timer would change the order of a workflow's submissions, from which their ids are made. */
function letAMillisecondPass(): void {
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1.1);
}

function timesIn(value: unknown): number {
  return leavesOf(value).reduce((count, [, json]) => count + (json?.match(time)?.length ?? 0), 0);
}

function placeOfChange(a: unknown, b: unknown): string | undefined {
  const [ours, theirs] = [leavesOf(a), leavesOf(b)];
  return (ours.find((leaf, i) => !isDeepStrictEqual(leaf, theirs[i])) ?? theirs[ours.length])?.[0];
}

/** Lists the parts that are neither arrays nor plain objects. One that has no JSON, such as a function, cannot be compared. */
function leavesOf(value: unknown, path = "", outer: unknown[] = []): [path: string, json?: string][] {
  if (outer.includes(value)) return [];
  if (Array.isArray(value) || isObject(value)) return Object.entries(value).flatMap(([name, part]) => leavesOf(part, `${path}.${name}`, [...outer, value]));
  try {
    return [[path, encode(value, path)]];
  } catch {
    return [[path]];
  }
}
