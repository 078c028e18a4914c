// The handle that workflows and their functions are given. docs/contract.md has its rules, and handle.ts enforces them.
import type { Schedule } from "../link/submissions.js";
import type { Woke } from "../link/woke.js";
import type { Schema } from "../values/schema.js";
import type { Returned } from "../values/values.js";
import type { Answer } from "./answer.js";
import type { Attempt } from "./job.js";

/** A call of the last run that would be answered differently now. */
export interface Change {
  index: number;
  tool: string;
  argumentsJson: string;
  /** One plain sentence, for a model to read. */
  description: string;
}

/** How to make one call. */
export interface CallOptions {
  /**
   * Aborts the attempt if it fires before the call is answered, since the function cannot know what the
   * call did. `AbortSignal.timeout(ms)` is the safe way to limit a call's time.
   */
  signal?: AbortSignal;
  // It allows a change that is meant twice; that gain was not measured. It is off because a retry by mistake would
  // charge twice. Turn it on only where both calls should take effect. See journal/accounting-for-calls.md.
  /** The run means to make this change again. Without it, the same tool with the same arguments aborts the attempt. */
  repeat?: boolean;
}

/** Withdraws all that a workflow has streamed. If the workflow runs again, it streams again from the start. */
export class Retraction {
  readonly type = "retraction";
}

/**
 * A function's part in one run of a workflow. It ends when that function does.
 * It does one thing at a time: only reads may overlap, and any other overlap aborts the attempt.
 */
export interface Tx {
  /** The workflow's id. That of a scheduled run ends with "@" and the time of its tick, as in RFC 3339. */
  readonly id: string;
  readonly attempt: Attempt;
  /** 1 in the first run of an attempt, and one more after each repair. */
  readonly run: number;
  /** Which of the workflow's branches this is, from 0. */
  readonly branch: number;
  /** Why there is another run. Empty in the first. */
  readonly changes: readonly Change[];
  /**
   * Whether the run may have a value that is not committed yet, from a collection with chains = true.
   * Such a run commits only if that value does. Show nothing of it outside the tx, as in a log.
   */
  readonly fenced: boolean;
  /** Fires when the attempt is over. Pass it to whatever the function waits for. */
  readonly signal: AbortSignal;

  /**
   * Calls a tool, and returns its value, or a Placeholder if it is held. After a
   * RefusedError or a CallError the function may carry on. An AbortedError means that
   * the attempt is over. Arguments that JSON would lose, such as a Map, are a TypeError. In the
   * value, a fraction is an ExactNumber, and an integer that JavaScript would round is a bigint.
   */
  call<T = unknown>(tool: string, args?: object, options?: CallOptions): Promise<T>;

  /** Is like call, but returns the whole answer, even if that is a refusal or a failure. */
  tryCall(tool: string, args?: object, options?: CallOptions): Promise<Answer>;

  /**
   * Runs functions side by side, each with a tx of its own, and waits for all of them. If one throws, all their record
   * writes are dropped, and if one has changed something through a tool, the error ends the workflow.
   */
  all<const F extends readonly ((tx: Tx) => unknown)[]>(...functions: F): Promise<{ -readonly [K in keyof F]: Awaited<ReturnType<F[K]>> }>;

  /**
   * Runs a closure as a step, on the promise that it uses nothing but input. App.recorded declares any other step.
   * In a later run, the n-th step with the same name and input returns a copy of the same result without calling fn.
   * The option result is as for App.recorded.
   */
  step<T, Result = Returned<T>>(name: string, input: unknown, fn: (signal: AbortSignal) => T, options: { pure: true; result?: Schema<any, Result> }): Promise<NoInfer<Result>>;

  /**
   * Runs a function that only reads, with a tx of its own, as of one moment. It holds up no writer afterwards.
   * Its result is input to this workflow, which commits even if that has changed since. A later run calls fn with the recorded answers, unless it makes another read.
   * To overwrite a record that the snapshot has read, get it again with this tx.
   */
  snapshot<T>(fn: (tx: Tx) => T): Promise<Returned<T>>;

  /** Whether the workflow was submitted by name. Only then does it outlive its worker, and may pause. */
  readonly submitted: boolean;

  /** What has come of all that this stage waited for, or the failure that this workflow handles. In any other workflow it throws. */
  readonly woke: Woke;

  /** Submits a workflow if, and only if, this run commits. It returns the id. */
  submit(name: string, input?: unknown, schedule?: Schedule): string;

  /**
   * Asks a person a question, and returns the answer that Client.answer gave. If there is none yet, it throws an
   * AbortedError. The workflow then needs no worker, and keeps its reversible calls. Once answered it is run again
   * from its recorded steps. Only a submitted workflow can pause.
   */
  pause<T = unknown>(question: unknown): T;

  /** Returns a function that passes events to send, which also gets a Retraction if this run does not commit. */
  provisional<T>(send: (event: T | Retraction) => void): (event: T) => void;

  /**
   * Calls fn in this process if this run commits, as to store a conversation. If it throws, the workflow's caller gets a
   * CommittedError. If the worker dies first, it is never called: what must not be lost belongs in a record or in an irreversible tool.
   * It counts as a change. So if a transactional function or an agent's tool throws after it, the workflow ends.
   */
  afterCommit(fn: () => unknown): void;
}
