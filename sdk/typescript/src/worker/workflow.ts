import { randomInt, randomUUID } from "node:crypto";
import { Context, jitter } from "../context.js";
import { AbortedError, causeOf, CommittedError, describe, fromWire, SluiceError, UnknownOutcomeError, withUnchecked } from "../errors.js";
import * as pb from "../gen/sluice_pb.js";
import { enterWorkflow } from "../handle/handle.js";
import { maxBatchBytes } from "../link/stream.js";
import type { Result } from "../result.js";
import { type Commit, OpenAttempt, reasonOf } from "../run/attempt.js";
import type { Attempt, Job, Outcome, Workflow } from "../run/job.js";
import { packReads } from "../run/replay.js";
import type { Call } from "../run/run.js";
import type { Tx } from "../run/tx.js";
import { handedOver } from "../run/unhandled.js";
import { decodeReturned, encode, encodeReturned } from "../values/json.js";
import { refuseDates } from "../values/values.js";
import { turnToStart } from "./pace.js";

const defaultMaxAttempts = 5;
const firstBackoffMs = 50;
const maxBackoffMs = 5000;

type Body = (tx: Tx) => unknown;

/** How an attempt, a branch or a workflow ended. Without a failure, the id has committed. */
interface Ending {
  attempt: Attempt;
  repairs: number;
  outcome?: pb.Outcome;
  value?: unknown; // what the last run returned
  calls?: Call[]; // of the run that has committed
  afterCommit?: (() => unknown)[];
  failure?: { error: unknown }; // boxed, since anything can be thrown
}

/** Has the error of each branch, in their order. */
export class BranchesFailed extends AggregateError {}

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

/** Takes a job to its commit, or throws. */
async function commitJob(job: Job, fn: Body): Promise<Ending> {
  check(job);
  const context = Context.following(job.signal);
  if (!job.assignment) job.link.callers.add(context); // a submitted workflow must not fail for its worker's token
  void context.done.then(() => job.link.callers.delete(context));
  const endings = await race(job, fn, context).finally(() => context.cancel(null));
  const ending = merge(endings);
  if (ending.failure && !inDoubt(ending) && !job.assignment && leaveIdUndecided(endings)) {
    ending.failure = { error: new UnknownOutcomeError(job.id, ending.failure.error) };
  }
  if (ending.failure) throw handedOver(ending.failure.error);
  return ending;
}

async function runSnapshot(this: Job, attempt: number, signal: AbortSignal, fn: Body): Promise<[unknown, string[], string]> {
  const { link, tools, traceparent } = this;
  const job = { id: `snapshot/${randomUUID()}`, inputJson: "", link, tools, traceparent, signal, beginFirst: true, caller: { workflow: this.id, attempt } };
  const { value, outcome, calls = [] } = await commitJob(job, fn);
  return [value, JSON.parse(outcome!.resultJson), packReads(calls)];
}

export async function runJob<T>(job: Job, fn: Body): Promise<Result<T>> {
  job.snapshot = runSnapshot;
  const ending = await commitJob(job, fn);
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

/** Runs a workflow's branches side by side, and returns how each ended. */
async function race(job: Job, fn: Body, context: Context): Promise<Ending[]> {
  const { assignment } = job;
  const branches = [...(assignment?.attempts ?? Array(job.branches || 1)).keys()];
  const run = async (branch: number) => {
    const ending = await runBranch(job, fn, context, branch);
    const cause = causeOf(ending.failure?.error);
    if (!ending.failure) assignment?.freeSlot();
    if (!ending.failure && branches.length > 1) context.cancel(new Superseded(job, ending.outcome));
    if (assignment && cause?.code === "SUSPENDED") context.cancel(cause);
    return ending;
  };
  const endings = await Promise.all(branches.map(run));
  if (!assignment || branches.length === 1) return endings;
  // A branch that its siblings have pushed out is run once more, alone. If they all say no, the next grant would end just as this one has.
  for (const [branch, { failure }] of endings.entries()) {
    const code = causeOf(failure?.error)?.code;
    if (context.over || (code !== "DEADLOCK" && code !== "OVERLOADED")) continue;
    assignment.renew(branch);
    endings[branch] = await run(branch);
  }
  return endings;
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

/** Only the last abort counts, since an earlier one may tell of a seal of these very branches. */
function leaveIdUndecided(endings: Ending[]): boolean {
  const outcomes = endings.flatMap((ending) => ending.outcome ?? []);
  return outcomes.some((last) => last.idUndecided && outcomes.every(({ epoch }) => epoch <= last.epoch));
}

/** Picks what to tell the caller: a commit, else a doubt, else every failure. */
function merge(endings: Ending[]): Ending {
  const best = endings.find(won) ?? endings.find((ending) => !ending.failure) ?? endings.find(inDoubt);
  if (best || endings.length === 1) return best ?? endings[0];
  const errors = endings.map((ending) => ending.failure?.error);
  return { ...endings[0], failure: { error: new BranchesFailed(errors, `every branch failed: ${[...new Set(errors.map((error) => describe(error)))].join("; ")}`, { cause: errors[0] }) } };
}

async function runBranch(job: Job, fn: Body, context: Context, branch: number): Promise<Ending> {
  for (let number = 1, repairs = 0; ; number++) {
    const turn = turnToStart();
    if (turn) await turn;
    const ending = await runAttempt(job, fn, context, { id: job.assignment?.attempts.get(branch) ?? randomInt(1, 2 ** 32), branch, number: job.assignment?.given.start ?? number });
    ending.repairs = repairs += ending.repairs;
    const cause = causeOf(ending.failure?.error);
    if (job.assignment) return ending; // the cluster decides when it is tried again
    if (cause?.raised) return ending; // another attempt at once would wait for that call, and hide its error
    // To wait for other branches of its id to end uses up none of its attempts.
    if ((job.branches ?? 1) > 1 && cause?.code === "OVERLOADED" && cause.message.endsWith(" are open already")) number--;
    if (!cause?.retryable || inDoubt(ending) || number >= (job.maxAttempts || defaultMaxAttempts)) return ending;
    const backoffMs = Math.min(firstBackoffMs * 2 ** Math.max(number - 1, 0), maxBackoffMs);
    if (!(await context.sleep(cause.retryAfterMs + jitter(backoffMs)))) return ending;
    if (job.operatorsAbort) return { ...ending, failure: { error: new AbortedError(job.id, job.operatorsAbort) } };
  }
}

async function runAttempt(job: Job, fn: Body, context: Context, info: Attempt): Promise<Ending> {
  job.observe?.beginning?.(info);
  const t = new OpenAttempt(job, info, context);
  const own = await runUntilDecided(t, fn, context);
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
  if (won(ending)) return { ...ending, calls: t.run.calls, afterCommit: t.run.afterCommit };
  if (job.assignment?.pause?.attempt !== info.id) t.run.withdraw(); // at a pause, the person may need to read what was streamed
  return ending;
}

/** Runs the function, and again for each repair. It reports a failure only if the function's own error ended the attempt. */
async function runUntilDecided(t: OpenAttempt, fn: Body, context: Context): Promise<Pick<Ending, "value" | "failure">> {
  let value;
  try {
    const begun = awaitBegun(t);
    if (t.mayRunAhead()) begun.catch((error) => t.life.cancel(error));
    else await begun;
    while (!t.life.over) {
      let resultJson;
      try {
        value = await enterWorkflow(t.run, fn);
        resultJson = t.job.caller ? "" : encodeReturned(value, "the workflow's result");
        if (!t.job.anonymous) refuseDates(value, "the workflow's result");
        await t.run.seal();
      } catch (error) {
        if (!t.begun.isSet) {
          void t.run.sealToDecline();
          await begun; // if the id has committed, the function's error does not count
        }
        const repair = await decline(t, context, error);
        if (t.outcome?.declined) return { failure: { error: withUnchecked(error, t.outcome.unchecked) } };
        if (!repair) break;
        t.run = t.run.next(repair);
        continue;
      }
      await begun;
      if (inputChanged(t.job)) t.life.cancel(changedInput());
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

function changedInput(): SluiceError {
  return new SluiceError("INVALID", "the workflow's input was changed, and a repair would start from that: change a copy");
}

function inputChanged({ input, inputJson }: Job): boolean {
  return input !== undefined && encode(input, "input") !== inputJson;
}

/** Has a run that threw validated, so that an error which follows from a stale answer gets a repair. It rethrows if there is no need. */
async function decline(t: OpenAttempt, context: Context, error: unknown): Promise<pb.Repair | void> {
  const isNoDecline = t.run.calls.length === 0 || causeOf(error)?.retryable;
  if (t.run.unfenced) { // whose error counts only if a lane validates it
    if (inputChanged(t.job)) t.life.cancel(changedInput());
    if (isNoDecline) t.run.giveUp(error);
  } else if (t.life.over || isNoDecline || inputChanged(t.job)) throw error;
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
