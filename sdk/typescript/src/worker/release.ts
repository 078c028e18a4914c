// Says what a submitted workflow's failure means: see Release in api/sluice.proto.
import { AbortedError, causeOf, ClosedError, CommitRefusedError, describe, Fail, Refused, RefusedError, SluiceError, UnknownOutcomeError } from "../errors.js";
import { Release_Kind as Kind } from "../gen/sluice_pb.js";
import type { Assignment } from "../link/assignment.js";
import { BranchesFailed } from "./workflow.js";

const maxReasonLength = 2000;
/** Of several branches' kinds the first here counts, so a workflow fails only if every branch says no. */
const precedence = [Kind.PARK, Kind.RETRY, Kind.HUNG, Kind.RAISED, Kind.FAIL];

export type Release = { attempt: number; kind: Kind; reason?: string; retryAfterMs?: number } & Partial<Assignment["pause"]>;

/** This worker cannot parse the whole of a workflow's input. */
export class Unfit extends Error {
  override name = "its input does not fit";
}

export function releaseFor({ pause, attempts }: Assignment, failure: unknown): Release {
  if (pause) return { ...pause, kind: Kind.PAUSE };
  const errors: unknown[] = failure instanceof BranchesFailed && attempts.size > 1 ? failure.errors : [failure];
  const ids = [...attempts.values()];
  const releases = errors.map((error, i) => {
    const kind = kindOf(error);
    const reason = reasonOf(error).slice(0, maxReasonLength);
    return { attempt: ids[i], kind, reason, retryAfterMs: kind === Kind.RETRY || kind === Kind.HUNG ? causeOf(error)?.retryAfterMs : undefined };
  });
  return releases.sort((a, b) => precedence.indexOf(a.kind) - precedence.indexOf(b.kind))[0];
}

export function refusedPause(attempt: number, error: unknown): Release {
  return { attempt, kind: Kind.PARK, reason: `it could not pause: ${describe(error)}` };
}

/** Leaves out the words of an AbortedError, since the caller's error names the workflow itself. */
function reasonOf(failure: unknown): string {
  if (failure instanceof AbortedError && failure.cause instanceof SluiceError) return failure.cause.message;
  return failure instanceof Error ? `${failure.name}: ${failure.message}` : describe(failure);
}

function kindOf(failure: unknown): Kind {
  const [own, cause] = [failure instanceof AbortedError ? failure.cause : failure, causeOf(failure)];
  if (own instanceof Unfit) return Kind.UNFIT;
  if (own instanceof Fail || own instanceof Refused || own instanceof RefusedError || failure instanceof CommitRefusedError) return Kind.FAIL;
  if (own instanceof ClosedError || own instanceof UnknownOutcomeError || cause?.retryable || cause?.code === "SUSPENDED") return Kind.RETRY;
  if (cause?.code === "DEADLINE") return Kind.HUNG;
  return cause && cause !== failure ? Kind.PARK : Kind.RAISED; // a bare SluiceError is the SDK's refusal of one line, and not the cluster's word
}
