import { randomInt } from "node:crypto";
import type { Assignment } from "./assignment.js";
import { Context, jitter } from "./context.js";
import { enter } from "./current.js";
import { AbortedError, causeOf, CommittedError, describe, fromWire, SluiceError, UnknownOutcomeError } from "./errors.js";
import * as pb from "./gen/sluice_pb.js";
import { decodeReturned, encode, encodeReturned } from "./json.js";
import type { Link } from "./link.js";
import { maxBatchBytes } from "./stream.js";
import { type Commit, OpenAttempt, reasonOf } from "./attempt.js";
import type { Tx } from "./tx.js";

const defaultMaxAttempts = 5;
const firstBackoffMs = 50;
const maxBackoffMs = 5000;

/** How to run a workflow. */
export interface Options {
  /** Resources or prefixes on which it takes effect before any that begins later. Most workflows need none. */
  scope?: string[];
  // It saves a model step that a repeated id might pay for in vain; that gain was not measured. It is off because it
  // adds two round trips to the 17 of a typical workflow. Turn it on if ids often repeat and the first step is
  // costly. See journal/round-trips.md.
  /**
   * Keeps the function from starting until Sluice has said that the id is new and admitted. Otherwise a worker
   * whose recent ids were all new starts it at once. If this id has committed after all, or Sluice is overloaded,
   * tx.signal fires and none of its calls is sent. Only a step that it began is wasted, but a model may charge for that.
   */
  beginFirst?: boolean;
  /** Limits each attempt. The default is the cluster's. */
  timeoutMs?: number;
  /** How many copies of the function race. The first to commit wins, and the others leave nothing behind. */
  branches?: number;
  /** How often each branch may be tried while it fails for a retryable reason, 5 by default. A repair is not an attempt. */
  maxAttempts?: number;
  /** Aborts the workflow, unless a commit that is on its way comes first. */
  signal?: AbortSignal;
  /** Your span, as OpenTelemetry's `propagation.inject` writes it. The gateway's spans become its children. */
  traceparent?: string;
  observe?: Observer;
}

/** What to run a function as. */
export interface Workflow extends Options {
  /** The caller's own name for the work. An id commits at most once: running it again returns the stored result. */
  id: string;
  /** What it is asked to do, as anything that JSON can hold. The same id with other input is an error. */
  input?: unknown;
}

/** One attempt of a workflow. */
export interface Attempt {
  /** What the cluster knows it by. */
  id: number;
  /** From 0. */
  branch: number;
  /** From 1, within its branch. */
  number: number;
}

/** Callbacks for measuring and recording. An error in `ended` is only a warning. */
export interface Observer {
  /** Before the attempt's first request is sent. */
  beginning?(t: Attempt): void;
  /** When that is acknowledged, before the function runs unless that has started already (see beginFirst). */
  begun?(t: Attempt): void;
  /** Before the commit of a run is first sent. */
  committing?(t: Attempt, run: number): void;
  /** Once for each beginning. There is no outcome if run did not wait to hear one. */
  ended?(t: Attempt, outcome: Outcome | undefined, error: unknown): void;
}

/** What became of a workflow id. */
export interface Outcome {
  state: keyof typeof pb.Outcome_State;
  attempt: number;
  /** Its place in the serial order. */
  epoch: bigint;
  result: unknown;
  /** Why it aborted. */
  error?: SluiceError;
}

/** A committed workflow. */
export interface Result<T> {
  value: T;
  /** Its place in the serial order. */
  epoch: bigint;
  /** The id of the attempt that committed. */
  attempt: number;
  /** That attempt belongs to some other call of run, so value has passed through JSON. */
  repeat: boolean;
  branch: number;
  attempts: number;
  repairs: number;
}

/** One call of Client.run. */
export interface Job extends Workflow {
  link: Link;
  tools: Map<string, pb.Tool>;
  fn(tx: Tx): unknown;
  inputJson: string;
  assignment?: Assignment; // set for a submitted workflow
  operatorsAbort?: SluiceError; // of any branch, after which none is tried again
}

/** How an attempt, a branch or a workflow ended. Without a failure, the id has committed. */
interface Ending {
  attempt: Attempt;
  repairs: number;
  outcome?: pb.Outcome;
  value?: unknown; // what the last run returned
  afterCommit?: (() => unknown)[];
  failure?: { error: unknown }; // boxed, since anything can be thrown
}

/** The cause with which branches are cancelled once their id has committed. */
class Superseded extends Error {
  constructor(
    readonly job: Job, // a workflow that follows a branch's signal sees this cause too
    readonly outcome?: pb.Outcome,
  ) {
    super("another attempt of it has committed");
  }
}

export function outcomeOf({ state, attempt: id, epoch, resultJson, error }: pb.Outcome): Outcome {
  const name = pb.Outcome_State[state] as Outcome["state"];
  return { state: name, attempt: id, epoch, result: decodeReturned(resultJson), error: error && fromWire(error) };
}

export async function runJob<T>(job: Job): Promise<Result<T>> {
  check(job);
  const context = Context.following(job.signal);
  if (!job.assignment) job.link.callers.add(context); // a submitted workflow must not fail for its worker's token
  void context.done.then(() => job.link.callers.delete(context));
  const branches = Array.from({ length: job.branches || 1 }, async (_, branch) => {
    const ending = await runBranch(job, context, branch);
    if (!ending.failure && (job.branches ?? 1) > 1) context.cancel(new Superseded(job, ending.outcome));
    return ending;
  });
  const ending = merge(await Promise.all(branches).finally(() => context.cancel(null)));
  if (ending.failure) throw ending.failure.error;
  const { result, epoch, attempt: id } = outcomeOf(ending.outcome!);
  const value = (won(ending) ? ending.value : result) as T;
  const committed = { value, epoch, attempt: id, repeat: !won(ending), branch: ending.attempt.branch, attempts: ending.attempt.number, repairs: ending.repairs };
  try {
    for (const fn of ending.afterCommit ?? []) await fn();
  } catch (error) {
    throw new CommittedError(job.id, committed, error);
  }
  return committed;
}

function check({ id, timeoutMs = 0, branches = 0, maxAttempts = 0 }: Workflow): void {
  if (!id || typeof id !== "string") throw new SluiceError("INVALID", "a workflow's id is required, and must be a string");
  if (/\p{Surrogate}/u.test(id)) throw new SluiceError("INVALID", "the workflow's id has half of a surrogate pair, so another id could be sent as the same text");
  if (id.length > maxBatchBytes) throw new SluiceError("TOO_LARGE", `the workflow's id is ${id.length} characters long`);
  if (!(timeoutMs >= 0) || [branches, maxAttempts].some((n) => !Number.isInteger(n) || n < 0)) {
    throw new SluiceError("INVALID", "timeoutMs must not be negative, and branches and maxAttempts must be whole numbers");
  }
}

function won(ending: Ending): boolean {
  return !ending.failure && ending.outcome?.attempt === ending.attempt.id;
}

function inDoubt(ending: Ending): boolean {
  return ending.failure?.error instanceof UnknownOutcomeError;
}

/** Picks what to tell the caller: a commit, else a doubt, else every failure. */
function merge(endings: Ending[]): Ending {
  const best = endings.find(won) ?? endings.find((ending) => !ending.failure) ?? endings.find(inDoubt);
  if (best || endings.length === 1) return best ?? endings[0];
  const errors = endings.map((ending) => ending.failure?.error);
  return { ...endings[0], failure: { error: new AggregateError(errors, "every branch failed", { cause: errors[0] }) } };
}

async function runBranch(job: Job, context: Context, branch: number): Promise<Ending> {
  for (let number = 1, repairs = 0; ; number++) {
    const ending = await runAttempt(job, context, { id: job.assignment?.attempt ?? randomInt(1, 2 ** 32), branch, number: job.assignment?.given.start ?? number });
    ending.repairs = repairs += ending.repairs;
    const cause = causeOf(ending.failure?.error);
    if (cause?.raised) return ending; // another attempt at once would wait for that call, and hide its error
    // To wait for other branches of its id to end uses up none of its attempts.
    if ((job.branches ?? 1) > 1 && cause?.code === "OVERLOADED" && cause.message.endsWith(" are open already")) number--;
    if (!cause?.retryable || inDoubt(ending) || number >= (job.maxAttempts || defaultMaxAttempts)) return ending;
    const backoffMs = Math.min(firstBackoffMs * 2 ** Math.max(number - 1, 0), maxBackoffMs);
    if (!(await context.sleep(cause.retryAfterMs + jitter(backoffMs)))) return ending;
    if (job.operatorsAbort) return { ...ending, failure: { error: new AbortedError(job.id, job.operatorsAbort) } };
  }
}

async function runAttempt(job: Job, context: Context, info: Attempt): Promise<Ending> {
  job.observe?.beginning?.(info);
  const t = new OpenAttempt(job, info, context);
  const own = await runUntilDecided(t, context);
  // An attempt that is left behind goes on to settle its commit or to abort.
  // One that no gateway has heard of is not waited for, or a time-out would wait out the outage.
  if (t.begun.isSet || job.link.stream) await Promise.race([t.ended.promise, context.done]);
  const outcome = t.outcome ?? (context.cause instanceof Superseded && context.cause.job === job ? context.cause.outcome : undefined);
  let failure;
  if (!outcome && t.mayCommit() && t.inputAccepted()) {
    failure = { error: new UnknownOutcomeError(job.id, context.over ? context.cause : t.life.cause) };
  } else if (outcome?.state !== pb.Outcome_State.COMMITTED) {
    failure = own.failure ?? { error: t.aborted() };
    const abort = job.assignment ? undefined : t.operatorsAbort();
    job.operatorsAbort ??= abort;
    if (abort && causeOf(failure.error)?.retryable) failure = { error: new AbortedError(job.id, abort) };
  }
  try {
    job.observe?.ended?.(info, outcome && outcomeOf(outcome), failure?.error);
  } catch (error) {
    // Throwing it would tell the caller that a commit had failed.
    process.emitWarning(`sluice: the observer of workflow "${job.id}" failed: ${describe(error)}`);
  }
  const ending = { attempt: info, repairs: t.run.run - 1, outcome, value: own.value, failure };
  if (won(ending)) return { ...ending, afterCommit: t.run.afterCommit };
  if (!job.assignment?.question) t.run.withdraw(); // at a pause, the person may need to read what was streamed
  return ending;
}

/** Runs the function, and again for each repair. It reports a failure only if the function's own error ended the attempt. */
async function runUntilDecided(t: OpenAttempt, context: Context): Promise<Pick<Ending, "value" | "failure">> {
  let value;
  try {
    const begun = awaitBegun(t);
    if (t.mayRunAhead()) begun.catch((error) => t.life.cancel(error));
    else await begun;
    while (!t.life.over) {
      let resultJson;
      try {
        value = await enter(t.run, t.job.fn);
        if (t.run.declined) throw t.run.declined.error;
        resultJson = encodeReturned(value, "the workflow's result");
      } catch (error) {
        if (!t.begun.isSet) {
          void t.run.sealToDecline();
          await begun; // if the id has committed, the function's error does not count
        }
        const repair = await decline(t, context, error);
        if (t.outcome?.declined) return { failure: { error } };
        if (!repair) break;
        t.run = t.run.next(repair);
        continue;
      }
      await t.run.seal();
      await begun;
      if (inputChanged(t.job)) t.life.cancel(new SluiceError("INVALID", "the workflow's input was changed, and a repair would start from that: change a copy"));
      if (!t.life.over) t.job.observe?.committing?.(t.info, t.run.run);
      const repair = await commit(t, context, { resultJson });
      if (!repair) break;
      t.run = t.run.next(repair);
    }
  } catch (error) {
    if (t.life.over) return {}; // the function only noticed that the attempt was over
    t.life.cancel(error);
    return { failure: { error } };
  }
  return { value };
}

async function awaitBegun(t: OpenAttempt): Promise<void> {
  await Promise.race([t.begun.promise, t.life.done]);
  if (t.begun.isSet) t.job.observe?.begun?.(t.info);
}

function inputChanged({ input, inputJson }: Job): boolean {
  return input !== undefined && encode(input, "input") !== inputJson;
}

/** Has a run that threw validated, so that an error which follows from a stale answer gets a repair. It rethrows if there is no need. */
async function decline(t: OpenAttempt, context: Context, error: unknown): Promise<pb.Repair | void> {
  if (t.life.over || t.run.calls.length === 0 || causeOf(error)?.retryable || inputChanged(t.job)) throw error;
  await t.run.sealToDecline();
  return commit(t, context, { resultJson: "", decline: reasonOf(error) || "declined" });
}

/** Commits the sealed run, unless the attempt is over, and returns the repair if one is asked for in time. */
async function commit(t: OpenAttempt, context: Context, end: Pick<Commit, "resultJson" | "decline">): Promise<pb.Repair | void> {
  if (t.life.over) return;
  const repaired = new Promise<pb.Repair>((repair) => (t.commit = { ...end, repair }));
  t.advance();
  return Promise.race([repaired, t.ended.promise, context.done]);
}
