// The caller's side of a submitted workflow. Client describes these functions.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { FailedError, fromWire, ParkedError, SluiceError } from "../errors.js";
import * as pb from "../gen/sluice_pb.js";
import { decode, decodeReturned, encodeMarked } from "../values/json.js";
import type { Link } from "./link.js";

const watchMs = 30_000; // how long one request waits
const pollMs = 500; // how often a workflow that waits for a person is looked at
const watchAgainMs = 5_000; // the pause after a gateway has had no room for one more wait
const priorities = new Map([[undefined, pb.Priority.PRIORITY_UNSPECIFIED], ["high", pb.Priority.HIGH], ["normal", pb.Priority.NORMAL], ["low", pb.Priority.LOW]]);

/** For `after`: the stage waits for a signal to its id. */
export const SIGNAL = "SIGNAL";
/** For `after`: the stage waits for the end of each held call of the run that submits it. */
export const EFFECTS = "EFFECTS";

/** Under which id a workflow starts, and when: no sooner than `at`, nor than `delayMs` from now. */
export interface Schedule {
  /** An id that is known is not submitted again. By default it is random, or follows from its parent's. */
  id?: string;
  delayMs?: number;
  at?: Date | number;
  /** Whose work it is, such as a customer's id. When workers are busy, keys take turns. A child's default is its parent's. */
  key?: string;
  /** When workers are busy, the three get turns in the ratio 16:4:1. A child's default is its parent's. */
  priority?: "high" | "normal" | "low";
  /** Makes it a stage, which sleeps until its signal, the end of this run's effects, or that of these children. */
  after?: typeof SIGNAL | typeof EFFECTS | readonly (string | { id: string })[];
  /** After this long a stage runs without what has not come. By default it waits for ever. */
  timeoutMs?: number;
}

/** Whether a signal is the one that its stage sees. */
export type Signalled = "ACCEPTED" | "LATE";

/** How to submit a workflow. */
export interface SubmitOptions extends Schedule {
  /**
   * A time before which nobody submitted the id. Give it if you may try again for longer than outcomes are kept.
   * The submission is then refused as FORGOTTEN, and the workflow is not run a second time.
   */
  firstTried?: Date | number;
  signal?: AbortSignal;
}

/** How a submitted workflow stands. */
export interface Status {
  id: string;
  state: Exclude<keyof typeof pb.Submission_State, "STATE_UNSPECIFIED">;
  /** Once it is COMMITTED. */
  result: unknown;
  /** While it is PAUSED. */
  question: unknown;
  /** Tells that question from the next. */
  questionKey: string;
  /** Why it is FAILED or PARKED, or why its last attempt did not finish it. */
  reason: string;
  /** How often a worker has been given it. Like steps, it is 0 once the workflow has ended. */
  starts: number;
  /** How many of its steps and answers are recorded. */
  steps: number;
}

/** The request has no id unless the schedule does. */
export function submitRequest(name: string, input: unknown, { id, delayMs, at, key = "", priority, after, timeoutMs, ...unknown }: Schedule = {}): pb.SubmitRequest {
  if (Object.keys(unknown).length > 0) throw new TypeError(`${name}: ${Object.keys(unknown).join(", ")}: the options of a schedule are id, delayMs, at, key, priority, after, timeoutMs`);
  if (typeof key !== "string") throw new SluiceError("INVALID", `key must be a string, and not ${String(key)}`);
  if (!priorities.has(priority)) throw new SluiceError("INVALID", `priority must be "high", "normal" or "low", and not ${String(priority)}`);
  const inputJson = input === undefined ? "" : encodeMarked(input, `the input of ${name}`);
  const request = create(pb.SubmitRequestSchema, { workflow: wellFormed(id ?? ""), name, inputJson, delayMs: milliseconds(delayMs), atMs: milliseconds(at), key, priority: priorities.get(priority) });
  if (timeoutMs !== undefined) request.timeoutMs = BigInt(Math.max(Number(milliseconds(timeoutMs)), 1)); // 0 would be no limit
  if (after === SIGNAL || after === EFFECTS) {
    request.after = pb.After[after];
  } else if (Array.isArray(after)) {
    request.after = pb.After.CHILDREN;
    request.children = after.map((child) => (typeof child === "string" ? child : child?.id));
  }
  if ((after !== undefined && !request.after) || !request.children.every(Boolean)) throw new TypeError("after must be SIGNAL, EFFECTS or an array of children, each of them awaited");
  return request;
}

function wellFormed(id: string): string {
  if (/\p{Surrogate}/u.test(id)) throw new SluiceError("INVALID", "the workflow's id has half of a surrogate pair");
  return id;
}

function milliseconds(time: Date | number = 0): bigint {
  const isTime = typeof time === "number" || time instanceof Date; // Number(null) is 0
  if (!(isTime && Math.abs(Number(time)) <= Number.MAX_SAFE_INTEGER)) throw new SluiceError("INVALID", `${String(time)} is not a time in milliseconds`);
  return BigInt(Math.ceil(Number(time)));
}

export async function submit(link: Link, name: string, input: unknown, options: SubmitOptions = {}): Promise<string> {
  const { firstTried: _firstTried, signal: _signal, ...schedule } = options;
  const value = submitRequest(name, input, schedule);
  value.workflow ||= wellFormed(`${name}/${randomUUID()}`);
  value.firstTriedMs = milliseconds(options.firstTried);
  await link.ask("Submit", () => ({ case: "submit", value }), options.signal);
  return value.workflow;
}

export async function result<T>(link: Link, id: string, signal?: AbortSignal): Promise<T> {
  for (; ; await sleep(pollMs, undefined, { signal })) {
    const { state, outcome, reason } = await watchInTurn(link, id, signal);
    if (state === pb.Submission_State.COMMITTED) return decodeReturned(outcome?.resultJson);
    if (state === pb.Submission_State.FAILED) throw new FailedError(id, fromWire(outcome?.error));
    if (state === pb.Submission_State.PARKED) throw new ParkedError(id, reason);
  }
}

export async function status(link: Link, id: string, waitMs: number, signal?: AbortSignal): Promise<Status> {
  const { state, outcome, question, reason, starts, steps } = await watch(link, id, waitMs, signal);
  return {
    id,
    state: pb.Submission_State[state] as Status["state"],
    result: decodeReturned(outcome?.resultJson),
    question: decode(question?.valueJson || "null"),
    questionKey: Buffer.from(question?.key ?? []).toString("hex"),
    reason: outcome?.error?.message ?? reason,
    starts,
    steps,
  };
}

export async function answer(link: Link, { id, state, questionKey }: Status, answer: unknown): Promise<void> {
  if (!state) throw new TypeError("an answer belongs to one question: pass the Status that has it, as from app.status(id)");
  if (state !== "PAUSED") throw new SluiceError("INVALID", `workflow "${id}" is ${state}, and has no question`);
  const value = { workflow: id, action: pb.SteerRequest_Action.ANSWER, key: Buffer.from(questionKey, "hex"), answerJson: encodeMarked(answer, "the answer") };
  await link.ask("Steer", () => ({ case: "steer", value }));
}

export async function sendSignal(link: Link, id: string, given: unknown = null): Promise<Signalled> {
  const value = { workflow: wellFormed(id), valueJson: encodeMarked(given, "the signal") };
  const { result } = (await link.ask("Signal", () => ({ case: "signal", value }))) as pb.SignalResponse;
  return pb.SignalResponse_Result[result] as Signalled;
}

export async function cancel(link: Link, workflow: string, reason: string): Promise<boolean> {
  const value = { workflow, action: pb.SteerRequest_Action.CANCEL, reason };
  return ((await link.ask("Steer", () => ({ case: "steer", value }))) as pb.Submission).state === pb.Submission_State.FAILED;
}

async function watchInTurn(link: Link, workflow: string, signal?: AbortSignal): Promise<pb.Submission> {
  for (; ; await sleep(watchAgainMs, undefined, { signal })) {
    try {
      return await watch(link, workflow, watchMs, signal);
    } catch (error) {
      if (!(error instanceof SluiceError && error.code === "OVERLOADED")) throw error;
    }
  }
}

async function watch(link: Link, workflow: string, waitMs: number, signal?: AbortSignal): Promise<pb.Submission> {
  const value = { workflow, waitMs: Math.ceil(Math.min(waitMs, 2 ** 32 - 1)) };
  return (await link.ask("GetSubmission", () => ({ case: "submission", value }), signal)) as pb.Submission;
}
