// What a call is told.
import { CallError, fromWire, RefusedError } from "../errors.js";
import * as pb from "../gen/sluice_pb.js";
import { decode, decodeReturned } from "../values/json.js";

/**
 * Stands for the result of a held call, which does not exist until after the commit.
 * Put it in the arguments of a later held call of the same run, as a value or inside
 * a string, and Sluice fills it in on delivery.
 */
export class Placeholder {
  constructor(private readonly text: string) {}

  /** Stands for one part of the result, such as "reference" or "price.amount". */
  ref(path: string): string {
    return `${this.text.slice(0, -2)}.${path}}}`;
  }

  toString(): string {
    return this.text;
  }

  toJSON(): string {
    return this.toString();
  }
}

/** All that a call was told. */
export interface Answer {
  kind: "OK" | "HELD" | "REFUSED" | "FAILED";
  /** The value as Sluice sent it. */
  json: string;
  error?: RefusedError | CallError;
  /** The call's place in its run, from 0. */
  index: number;
  /** The requests to a service that the call waited for. */
  waits: { answered: boolean; elapsedUs: number; serviceUs: number }[];
  /** The SDK answered, in a repair, without asking a gateway. */
  fromTranscript: boolean;
}

export function present(tool: string, index: number, answer: pb.Answer, fromTranscript: boolean): Answer {
  const rest = { index, json: answer.valueJson || "null", waits: fromTranscript ? [] : answer.waits, fromTranscript };
  switch (answer.kind) {
    case pb.Answer_Kind.OK:
      return { kind: "OK", ...rest };
    case pb.Answer_Kind.HELD:
      return { kind: "HELD", ...rest };
    case pb.Answer_Kind.REFUSED:
      return { kind: "REFUSED", error: new RefusedError(tool, answer.error?.message ?? "", decode(rest.json), answer.status), ...rest };
    default:
      return { kind: "FAILED", error: new CallError(tool, fromWire(answer.error)), ...rest };
  }
}

/** Returns an answer's value or its Placeholder, or throws its error. */
export function valueIn(answer: Answer): any {
  if (answer.error) throw answer.error;
  return answer.kind === "HELD" ? new Placeholder(decode(answer.json)) : decodeReturned(answer.json);
}
