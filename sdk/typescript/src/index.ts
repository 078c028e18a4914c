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
export { App, type AppConfig } from "./app.js";
export { type Client, connect, type Tool } from "./client.js";
export { bind } from "./current.js";
export { type Handle, pause, step, type SubmittableWorkflow, type WorkflowOptions } from "./durable.js";
export { AbortedError, CallError, causeOf, ClosedError, type Code, CommitRefusedError, CommittedError, FailedError, Refused, RefusedError, Retry, SluiceError, UnknownOutcomeError } from "./errors.js";
export { type ChangeOptions, type HostedFunction, idempotencyKey, type IrreversibleOptions, type ReadOptions, type Returned, type ReversibleOptions } from "./functions.js";
export { ExactNumber } from "./json.js";
export type { Config } from "./link.js";
export { afterCommit, provisional, Retraction } from "./provisional.js";
export type { Schema } from "./schema.js";
export type { ServeOptions, Server } from "./server.js";
export type { StepOptions } from "./steps.js";
export type { TlsOptions } from "./stream.js";
export type { Schedule, Status, SubmitOptions } from "./submissions.js";
export { type Answer, type CallOptions, type Change, Placeholder, type Tx } from "./tx.js";
export type { Observer, Options, Outcome, Result, Attempt, Workflow } from "./workflow.js";
export type { FindOptions, Records, RecordsOptions } from "./records.js";
