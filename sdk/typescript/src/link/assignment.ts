import { createHash, randomInt } from "node:crypto";
import { StringDecoder } from "node:string_decoder";
import type * as pb from "../gen/sluice_pb.js";
import type { Body, Stream } from "./stream.js";

const keyBytes = 16;
const maxRecordedBytes = 1 << 20;
const maxPartedBytes = 3 * maxRecordedBytes; // which leaves a quarter of a workflow's room to its other steps
const partsPrefix = "parts ";
export const snapshotStep = "(snapshot)";
const warned = new Set<string>(); // the names of steps that could not be recorded

/** Returns a key, in hex. */
export function digest(...parts: string[]): string {
  return createHash("sha256").update(JSON.stringify(parts)).digest().toString("hex", 0, keyBytes);
}

const keyOfPart = (key: string, index: number): string => digest("part", key, `${index}`);

/** A submitted workflow on this worker: its grant, and the steps that outlive the worker. */
export class Assignment {
  /** The id of the attempt of each branch that it runs. */
  readonly attempts = new Map<number, number>();
  /** The results that earlier workers left, as JSON, by key. */
  readonly recorded: Map<string, string>;
  /** The requests that record its steps and have no answer yet, with where each was last sent. */
  readonly unsaved = new Map<Body, Stream | undefined>();
  /** Is set by the first branch that pauses. The number is the question's place in its run. */
  pause?: { attempt: number; question: { key: Uint8Array; valueJson: string }; questionNumber: number };
  sawRefusal = false; // as in Release
  /** Is called at a commit too, since what follows that may wait for a child, which needs the slot. */
  freeSlot = (): void => {};

  constructor(
    readonly given: pb.Assignment,
    private readonly branches: number,
  ) {
    if (given.attempt) this.attempts.set(given.attempt % branches, given.attempt);
    else if (given.winner !== undefined) this.renew(given.winner % branches);
    else for (let branch = 0; branch < branches; branch++) this.renew(branch);
    this.recorded = new Map(given.steps.map((step) => [Buffer.from(step.key).toString("hex"), step.resultJson]));
  }

  /** Gives a branch a new attempt, whose id leaves that branch as its remainder. */
  renew(branch: number): void {
    this.attempts.set(branch, randomInt(1, Math.floor(2 ** 32 / this.branches)) * this.branches + branch);
  }

  /** Notes a step's record to be sent, unless it is too large. */
  record(name: string, key: string, resultJson: string): void {
    const size = Buffer.byteLength(resultJson);
    if (size > maxRecordedBytes) {
      if (name === snapshotStep && size <= maxPartedBytes) return this.record(name, key, this.#recordParts(key, resultJson));
      if (!warned.has(name)) process.emitWarning(`sluice: step ${name} is not recorded, so another worker would repeat it: it has over ${maxRecordedBytes} bytes`);
      warned.add(name);
      return;
    }
    const { workflow, grant } = this.given;
    this.unsaved.set({ case: "recordSteps", value: { workflow, grant, steps: [{ key: Buffer.from(key, "hex"), resultJson }] } }, undefined);
  }

  /** A snapshot reads far more than it returns. This keeps its record as several, over the step's earlier parts, and returns their count and a digest of all. */
  #recordParts(key: string, record: string): string {
    const [bytes, decoder, length] = [Buffer.from(record), new StringDecoder(), maxRecordedBytes / 2];
    const count = Math.ceil(bytes.length / length);
    for (let i = 0; i < count; i++) this.record(snapshotStep, keyOfPart(key, i), decoder.write(bytes.subarray(i * length, (i + 1) * length)));
    return `${partsPrefix}${count} ${digest(record)}`;
  }

  /** Returns the whole record that an earlier worker left under a key, if any. */
  recall(key: string): string | undefined {
    const record = this.recorded.get(key);
    if (!record?.startsWith(partsPrefix)) return record;
    const [count, whole] = record.slice(partsPrefix.length).split(" ");
    const text = Array.from({ length: Number(count) }, (_, i) => this.recorded.get(keyOfPart(key, i))).join("");
    return digest(text) === whole ? text : undefined;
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
