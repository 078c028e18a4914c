/**
 * Runs an agent's tool calls as one Sluice transaction: either every call that a
 * workflow's function makes takes effect, exactly once, or none does.
 *
 * The function may run more than once. If something that it read has changed by the
 * time it commits, it runs again with the fresh values, and no effect is repeated.
 * So it should touch the world only through its Tx, and put each model call in a step.
 *
 * Any error from Client.run means that its attempts did not commit and never will, except
 * an UnknownOutcomeError or a CommittedError. Running the same id again is always safe.
 *
 * @module
 */
export { App, type AppConfig } from "./app/app.js";
export type { FunctionOptions, RecordedFunction, StepOptions } from "./app/declared.js";
export type { Handle, SubmittableWorkflow, WorkflowOptions } from "./app/durable.js";
export type { ChangeOptions, HostedFunction, Invocation, IrreversibleOptions, ReadOptions, ReversibleOptions } from "./app/functions.js";
export type { FindOptions, Members, Records, RecordsOptions } from "./app/records.js";
export { AbortedError, CallError, causeOf, ClosedError, type Code, CommitRefusedError, CommittedError, Fail, FailedError } from "./errors.js";
export { ParkedError, Refused, RefusedError, Retry, SluiceError, UnknownOutcomeError } from "./errors.js";
export type { StepContext } from "./handle/steps.js";
export type { Config } from "./link/link.js";
export type { TlsOptions } from "./link/stream.js";
export { EFFECTS, type Schedule, SIGNAL, type Signalled, type Status, type SubmitOptions } from "./link/submissions.js";
export type { Ending, Woke } from "./link/woke.js";
export { afterCommit, bind, pause, provisional, step } from "./removed.js";
export type { Result } from "./result.js";
export { type Answer, Placeholder } from "./run/answer.js";
export type { Attempt, Observer, Options, Outcome, Workflow } from "./run/job.js";
export { type CallOptions, type Change, Retraction, type Tx } from "./run/tx.js";
export type { Frozen } from "./values/frozen.js";
export { ExactNumber } from "./values/json.js";
export type { Schema } from "./values/schema.js";
export type { Returned } from "./values/values.js";
export { type Approval, Approver, type ApproverConfig } from "./worker/approver.js";
export { type Client, connect, type Tool } from "./worker/client.js";
export type { ServeOptions, Server } from "./worker/server.js";
