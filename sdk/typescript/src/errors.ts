import { type Error as WireError, Error_Code } from "./gen/sluice_pb.js";
import type { Result } from "./result.js";

/** The name of an Error.Code in api/sluice.proto, such as "DEADLINE". */
export type Code = keyof typeof Error_Code;

/** What Sluice said went wrong. It is usually the `cause` of one of the other errors. */
export class SluiceError extends Error {
  override name = "SluiceError";
  constructor(
    readonly code: Code,
    message: string,
    /** Another attempt may succeed. */
    readonly retryable = false,
    readonly retryAfterMs = 0,
    /** A tool's own code has failed, which may be an outage, a bug, or a mistake in its arguments. */
    readonly raised = false,
  ) {
    super(message);
  }
}

/**
 * A tool's true no: a predicate is false, a bound would be passed, or the service
 * declined. The call changed nothing. Catch it to carry on, or let it abort the attempt.
 */
export class RefusedError extends Error {
  override name = "RefusedError";
  constructor(
    readonly tool: string,
    readonly reason: string,
    /** What the service answered, decoded from JSON, or the data of a function's Refused. */
    readonly body: unknown = null,
    /** The HTTP status of that answer, if it had one. */
    readonly status?: number,
  ) {
    super(`${tool} was refused: ${reason}`);
  }
}

/**
 * Throw it in a tool's function to say no. It promises that the function has changed
 * nothing. The workflow gets a RefusedError with the reason, and with data as its body.
 */
export class Refused extends Error {
  override name = "Refused";
  constructor(
    reason: string,
    readonly data: unknown = null,
  ) {
    super(reason);
  }
}

/** Throw it in a tool's function to be run again. It promises that the function has changed nothing, so it is safe without a key. */
export class Retry extends Error {
  override name = "Retry";
  constructor(
    reason = "it asked to be run again",
    readonly afterMs = 0,
  ) {
    super(reason);
  }
}

/**
 * A call that could not be made, and changed nothing. Catch it to carry on, or let
 * it abort the attempt, which is followed by another if the cause is retryable.
 */
export class CallError extends Error {
  override name = "CallError";
  declare cause: SluiceError;
  constructor(
    readonly tool: string,
    cause: SluiceError,
  ) {
    super(`${tool} failed: ${cause.message}`, { cause });
  }
}

/** An attempt has not committed and never will, for a reason other than its function's own error. */
export class AbortedError extends Error {
  override name = "AbortedError";
  /** @param cause a SluiceError, the reason of the caller's signal, or a ClosedError */
  constructor(
    readonly workflow: string,
    cause: unknown,
    detail = "",
  ) {
    super(`this attempt of workflow "${workflow}" aborted: ${describe(cause)}${detail}`, { cause });
  }
}

/**
 * A service that decides commits said no, as a database does to a write that violates
 * a constraint. The workflow is not tried again.
 */
export class CommitRefusedError extends AbortedError {
  override name = "CommitRefusedError";
  /** The service's words. */
  readonly reason = describe(this.cause);
}

/**
 * The caller's signal fired, or the client was closed, while a commit was unanswered. Or another run of the id waits to commit.
 * The workflow may have committed, or may yet. Run the same id again to settle it.
 */
export class UnknownOutcomeError extends Error {
  override name = "UnknownOutcomeError";
  constructor(
    readonly workflow: string,
    cause: unknown,
  ) {
    super(`the outcome of workflow "${workflow}" is unknown: ${describe(cause)}`, { cause });
  }
}

/** The workflow has committed, as result says, and something failed afterwards. Do not do its work again. */
export class CommittedError extends Error {
  override name = "CommittedError";
  constructor(
    readonly workflow: string,
    readonly result: Result<unknown>,
    cause: unknown,
  ) {
    super(`workflow "${workflow}" has committed, but then this failed: ${describe(cause)}`, { cause });
  }
}

/** A submitted workflow has failed for good, or was cancelled or denied. Nothing of it has committed. */
export class FailedError extends Error {
  override name = "FailedError";
  declare cause: SluiceError;
  constructor(
    readonly workflow: string,
    cause: SluiceError,
  ) {
    super(`workflow "${workflow}" has failed: ${cause.message}`, { cause });
  }
}

/** A submitted workflow has been given up, as when it is out of tries. Nothing of it has committed, and an operator can retry it. */
export class ParkedError extends Error {
  override name = "ParkedError";
  constructor(
    readonly workflow: string,
    readonly reason: string,
  ) {
    super(`workflow "${workflow}" is parked: ${reason}`);
  }
}

/** Throw it in a workflow to say no for good. After any other error of its own, a submitted workflow is tried again. */
export class Fail extends Error {
  override name = "Fail";
}

/** The cause of whatever Client.close interrupts or comes before. */
export class ClosedError extends Error {
  override name = "ClosedError";
  constructor() {
    super("the client is closed");
  }
}

/** Finds the SluiceError that an error is, or is caused by. */
export function causeOf(error: unknown, found = new Map<unknown, SluiceError | undefined>()): SluiceError | undefined {
  const chain: Error[] = [];
  let cause;
  for (; !cause && error instanceof Error; error = error.cause) {
    if (found.has(error)) {
      cause = found.get(error); // which is undefined if this is a cycle
      break;
    }
    chain.push(error);
    found.set(error, undefined);
    if (error instanceof SluiceError) cause = error;
    // As from Promise.any. Another attempt may succeed if that is so for any of its errors.
    else if (error instanceof AggregateError) cause = error.errors.map((member) => causeOf(member, found)).find((own) => own?.retryable);
  }
  for (const link of chain) found.set(link, cause);
  return cause;
}

/** Notes on a workflow's own error what Outcome.unchecked has said of the run that threw it. */
export function withUnchecked(error: unknown, tools: string[]): unknown {
  if (Object(error) === error) Reflect.defineProperty(error as object, "unchecked", { value: tools, configurable: true, enumerable: tools.length > 0 });
  return error;
}

export function fromWire(e: WireError | undefined): SluiceError {
  if (!e) return new SluiceError("CODE_UNSPECIFIED", "the gateway's response does not fit the request");
  return new SluiceError((Error_Code[e.code] ?? "CODE_UNSPECIFIED") as Code, e.message, e.retryable, e.retryAfterMs, e.raised);
}

export function describe(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** A call that lacks its tx. It is a mistake in the program, and so is never passed on to a model. */
export class MissingTx extends TypeError {}

/** A string that cannot be a record's key. A model that has given it is told so, and may try another. */
export class BadKey extends TypeError {}
