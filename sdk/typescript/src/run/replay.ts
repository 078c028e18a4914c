// Runs a snapshot's function again, over the reads that an earlier run has recorded.
import { deflateSync, inflateSync } from "node:zlib";
import { create, fromJson, toJson } from "@bufbuild/protobuf";
import type { Context } from "../context.js";
import { AbortedError } from "../errors.js";
import * as pb from "../gen/sluice_pb.js";
import { decode, decodeStored, encode } from "../values/json.js";
import type { Attempt, Job } from "./job.js";
import type { Call, Owner } from "./run.js";

/** They are compressed, since a report reads far more than it returns, and a step's record has a limit. */
export function packReads(calls: Call[]): string {
  const reads = calls.map((call) => [questionOf(call), toJson(pb.AnswerSchema, { ...call.answer!, tag: 0n, receipt: new Uint8Array(), waits: [] })]);
  return deflateSync(JSON.stringify(reads)).toString("base64");
}

function questionOf({ tool, argumentsJson }: Call): string {
  return `${tool} ${argumentsJson}`;
}

/** An attempt of which no gateway hears. It ends at the first read that is not recorded. */
export class Replay implements Owner {
  readonly job: Job;
  readonly info: Attempt;
  readonly life: Context;
  readonly steps = new Map<string, string>();
  stepped = false;
  slowestStepMs = 0;
  covered: string[] = [];
  readonly #answers = new Map<string, pb.Answer[]>();
  readonly #reads: [question: string, answer: pb.Answer][];
  readonly #records = new Map<string, Map<string, string>>(); // by collection and key

  constructor({ job, info, life }: Owner, packed: string) {
    this.job = { id: job.id, inputJson: "", link: job.link, tools: job.tools, caller: { workflow: job.id, attempt: info.id } };
    this.info = { id: info.id, branch: 0, number: 1 };
    this.life = life.child();
    for (const [question, answer] of JSON.parse(inflateSync(Buffer.from(packed, "base64")).toString())) {
      this.#answers.set(question, [...(this.#answers.get(question) ?? []), fromJson(pb.AnswerSchema, answer, { ignoreUnknownFields: true })]);
    }
    this.#reads = [...this.#answers].map(([question, [answer]]) => [question, answer]);
  }

  takeShortcut(call: Call): void {
    call.answer = this.#answers.get(questionOf(call))?.shift() ?? this.#recordFor(call);
  }

  /** Answers a get that the earlier run was spared, because another function of tx.all had come first. */
  #recordFor({ tool, argumentsJson, forRecords }: Call): pb.Answer | undefined {
    if (!forRecords || !tool.endsWith(".get")) return undefined;
    const collection = tool.slice(0, -".get".length);
    if (!this.#records.has(collection)) this.#records.set(collection, new Map(this.#recordsOf(collection)));
    const valueJson = this.#records.get(collection)!.get(decode(argumentsJson).key);
    return valueJson === undefined ? undefined : create(pb.AnswerSchema, { kind: pb.Answer_Kind.OK, valueJson });
  }

  *#recordsOf(collection: string): Iterable<[key: string, json: string]> {
    const [get, find] = [`${collection}.get `, `${collection}.find `];
    for (const [question, { kind, valueJson }] of this.#reads) {
      if (kind !== pb.Answer_Kind.OK) continue;
      if (question.startsWith(get)) yield [decode(question.slice(get.length)).key, valueJson];
      if (question.startsWith(find)) for (const { key, value } of decodeStored(valueJson)) yield [key, encode(value, key)];
    }
  }

  /** Is called only for a read that has found no answer. */
  advance(): void {
    this.life.cancel(new Error("its snapshot is taken anew, since this read is not recorded"));
  }

  aborted(): AbortedError {
    return new AbortedError(this.job.id, this.life.cause);
  }
}
