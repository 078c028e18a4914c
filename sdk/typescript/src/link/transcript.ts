import { create } from "@bufbuild/protobuf";
import { type Answer, Answer_Kind as Kind, AnswerSchema } from "../gen/sluice_pb.js";

export interface Signature {
  tool: string;
  argumentsJson: string;
  /** It was answered by rule 3 of Repair. */
  guessed?: boolean;
}

/**
 * Answers the calls of a repair from the last run's, by the three rules of Repair in
 * api/sluice.proto. Sluice checks the tag of every answer at the commit, so a mistake
 * here costs another repair and never a wrong commit.
 */
export class Transcript {
  readonly #unmatched: (Signature | undefined)[];
  #diverged = false; // some call so far differs from the last run's at its index

  constructor(
    calls: Signature[],
    private readonly answers: Answer[],
    private readonly prefix: string, // of its placeholders
    /**
     * A guess of this attempt has been wrong, which ends guessing. An invalid put that holds
     * a timestamp is a new call in every run, and would be guessed to succeed for ever.
     */
    readonly misguessed: boolean,
  ) {
    this.#unmatched = [...calls];
  }

  /** Is given each call of the new run in turn, and returns nothing if it must be sent. */
  answer(call: Signature, index: number, tool?: { blind: boolean; held: boolean }): Answer | undefined {
    const i = this.#unmatched.findIndex((last) => last?.tool === call.tool && last.argumentsJson === call.argumentsJson);
    this.#diverged ||= i !== index;
    if (i >= 0) {
      this.#unmatched[i] = undefined;
      const last: Answer | undefined = this.answers[i];
      if (!last || last.kind === Kind.KIND_UNSPECIFIED) return undefined;
      if (!this.#diverged) return last;
      if (last.orderIndependent) return last.kind === Kind.HELD ? { ...held(this.prefix, index, last.tag), collection: last.collection } : last;
      if (last.kind === Kind.FAILED) return undefined; // guessing that it succeeds would earn the same repair again
    }
    if (!tool?.blind || this.misguessed) return undefined;
    call.guessed = true;
    return tool.held ? held(this.prefix, index, 0n) : ok(0n);
  }
}

export function ok(tag: bigint): Answer {
  return create(AnswerSchema, { kind: Kind.OK, valueJson: "null", tag });
}

export function held(prefix: string, index: number, tag: bigint): Answer {
  return create(AnswerSchema, { kind: Kind.HELD, valueJson: `"{{sluice:${prefix}${index}}}"`, tag });
}
