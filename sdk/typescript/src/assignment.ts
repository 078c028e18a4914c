import { createHash, randomInt } from "node:crypto";
import type * as pb from "./gen/sluice_pb.js";
import { encode, ExactNumber } from "./json.js";
import type { Body, Stream } from "./stream.js";

const keyBytes = 16;
const maxRecordedBytes = 1 << 20;
const warned = new Set<string>(); // the names of steps that could not be recorded

/** Returns a key, in hex. */
export function digest(...parts: string[]): string {
  return createHash("sha256").update(JSON.stringify(parts)).digest().toString("hex", 0, keyBytes);
}

/** A submitted workflow on this worker: its grant, and the steps that outlive the worker. */
export class Assignment {
  readonly attempt: number;
  /** The results that earlier workers left, as JSON, by key. An empty one is undefined. */
  readonly recorded: Map<string, string>;
  /** The requests that record its steps and have no answer yet, with where each was last sent. */
  readonly unsaved = new Map<Body, Stream | undefined>();
  question?: { key: Uint8Array; valueJson: string }; // set once it pauses
  questionNumber = 0; // its place in its run

  constructor(readonly given: pb.Assignment) {
    this.attempt = given.attempt || randomInt(1, 2 ** 32);
    this.recorded = new Map(given.steps.map((step) => [Buffer.from(step.key).toString("hex"), step.resultJson]));
  }

  /** Notes a step's result to be sent, and reports whether it has. One that has no JSON is left out. */
  record(name: string, key: string, resultJson: string | undefined): boolean {
    if (resultJson === undefined || Buffer.byteLength(resultJson) > maxRecordedBytes) {
      const why = resultJson === undefined ? "it is not plain JSON" : `it has over ${maxRecordedBytes} bytes`;
      if (!warned.has(name)) process.emitWarning(`sluice: the result of step ${name} is not recorded, so another worker would repeat it: ${why}`);
      warned.add(name);
      return false;
    }
    const { workflow, grant } = this.given;
    this.unsaved.set({ case: "recordSteps", value: { workflow, grant, steps: [{ key: Buffer.from(key, "hex"), resultJson }] } }, undefined);
    return true;
  }

  /** Queues the steps that a stream has not carried, ahead of the attempt's next request. */
  saveOn(stream: Stream): void {
    for (const [request, sentOn] of this.unsaved) {
      if (sentOn === stream) continue;
      this.unsaved.set(request, stream);
      stream.enqueue(request, () => this.unsaved.delete(request));
    }
  }
}

/** Returns a step's result as JSON, or undefined if that would come back as something else. */
export function resultJsonOf(result: unknown): string | undefined {
  return result === undefined ? "" : survivesJson(result) ? encode(result, "a step's result") : undefined;
}

/** Is for a value that `copy` has accepted. A member that is undefined counts as missing. */
function survivesJson(value: unknown): boolean {
  if (typeof value === "bigint") return !Number.isSafeInteger(Number(value));
  if (value === null || typeof value === "string" || typeof value === "boolean" || value instanceof ExactNumber) return true;
  if (typeof value !== "object") return Number.isFinite(value);
  if (Array.isArray(value)) return Array.from(value).every(survivesJson);
  const members = Object.values(value);
  const hidden = Reflect.ownKeys(value).length > members.length;
  return !(value instanceof Date) && !hidden && members.every((member) => member === undefined || survivesJson(member));
}
