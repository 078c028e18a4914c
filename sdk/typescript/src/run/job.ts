// What a workflow is run as.
import type { SluiceError } from "../errors.js";
import type * as pb from "../gen/sluice_pb.js";
import type { Assignment } from "../link/assignment.js";
import type { Link } from "../link/link.js";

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
  /** @internal Its id was made up, so nobody can run it again. */
  anonymous?: boolean;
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

/** One call of Client.run. */
export interface Job extends Workflow {
  link: Link;
  tools: Map<string, pb.Tool>;
  inputJson: string;
  assignment?: Assignment; // set for a submitted workflow
  /** Runs a snapshot for one of its attempts, and resolves with the function's value, the resources that it has covered, and its packed reads. */
  snapshot?(attempt: number, signal: AbortSignal, fn: (tx: any) => unknown): Promise<[unknown, string[], string]>;
  caller?: { workflow: string; attempt: number }; // set for a snapshot
  shown?: Map<(event: any) => void, { by: object; event: unknown }[]>; // what its branches have streamed to each send, and not withdrawn
  operatorsAbort?: SluiceError; // of any branch, after which none is tried again
}
