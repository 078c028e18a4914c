// Workflows that can be submitted by name, and the steps and pauses of the current one. docs/durable.md is the guide.
import type { App } from "./app.js";
import { currentTx } from "./current.js";
import { SluiceError } from "./errors.js";
import { Fingerprint } from "./fingerprint.js";
import type { Returned } from "./functions.js";
import { currentInvocation } from "./host.js";
import { parseSteady } from "./input.js";
import { decode, encode, snapshot } from "./json.js";
import type { Schema } from "./schema.js";
import type { Offer } from "./server.js";
import type { StepOptions } from "./steps.js";
import type { Status, SubmitOptions } from "./submissions.js";
import type { Run } from "./tx.js";
import { checkInput, encodeResult } from "./values.js";
import type { Options } from "./workflow.js";

/** The optional settings of a workflow, as for Client.run. */
export type WorkflowOptions = Pick<Options, "scope" | "timeoutMs">;

/** A function that App.workflow has offered. */
export interface SubmittableWorkflow<In, R> {
  readonly name: string;
  /**
   * Submits the workflow on its own, and resolves once that is on a majority. Some worker then runs it.
   * Inside another workflow it is an error, since it would stand even if that one aborts.
   */
  start(input: In, options?: SubmitOptions): Promise<Handle<R>>;
  /**
   * Submits the workflow as a part of the current one: it takes effect only if that one commits.
   * Outside a workflow it is an error. With an id, which no such child can be given, it is the same as start.
   */
  submit(input: In, options?: SubmitOptions): Promise<Handle<R>>;
  /** Stands for a submission of this workflow that was made earlier, or by another process. */
  handle(id: string): Handle<R>;
}

/** One submitted workflow. Keep its id to ask about it from another process. The methods are those of Client. */
export interface Handle<R> {
  readonly id: string;
  result(signal?: AbortSignal): Promise<R>;
  status(waitMs?: number): Promise<Status>;
  cancel(reason?: string): Promise<boolean>;
}

/** Returns what a worker offers for a function, and what submits it. */
export function defineWorkflow<In, Out, R>(app: App, name: string, schema: Schema<In, Out>, fn: (input: Out) => R, options?: WorkflowOptions) {
  const path = `the input of ${name}`;
  const handle = (id: string): Handle<Returned<R>> => ({
    id,
    result: (signal) => app.result(id, signal),
    status: (waitMs) => app.status(id, waitMs),
    cancel: (reason) => app.cancel(id, reason),
  });

  const send = async (alone: boolean, given: In, { id, ...schedule }: SubmitOptions = {}): Promise<Handle<Returned<R>>> => {
    const [tx, outer, input] = [currentTx(), currentInvocation.getStore()?.name, snapshot(given)];
    // So that a mistake is the caller's error, and not the workflow's failure.
    // In a workflow a timer would change the order of its submissions, from which their ids are made, so only the commit waits for one.
    let check: Promise<unknown> | undefined;
    await parseSteady(schema, input === undefined ? input : decode(encode(input, path)), path, tx && ((rest) => void (check = rest).catch(() => {})));
    await checkInput(schema, input, path);
    if (!tx) {
      if (outer !== undefined && !id) throw new SluiceError("INVALID", `${outer} would submit ${name} each time that it is run: give an id, such as its key`);
      if (!alone) throw app.outsideAWorkflow(`${name} was submitted`, "use start in place of submit");
      return handle(await (await app.client()).submit(name, input, { id, ...schedule }));
    }
    if (id) throw new SluiceError("INVALID", "the id of a workflow that another submits cannot be chosen");
    if (alone) throw new SluiceError("INVALID", `${name} would start even if this workflow aborts: use submit inside a workflow`);
    const child = handle(tx.submit(name, input, schedule));
    if (check) (tx as Run).checks.push(check);
    const tooSoon = () => Promise.reject(new SluiceError("INVALID", `${name} starts only after this workflow has committed, which cannot wait for it`));
    return { ...child, result: (signal) => (currentTx() === tx ? tooSoon() : child.result(signal)) };
  };

  const start = (input: In, options?: SubmitOptions) => send(true, input, options);
  const submit = (input: In, options?: SubmitOptions) => send(!!options?.id, input, options);

  const run = async (tx: Run, input: unknown) => {
    const parses = await parseSteady(schema, input, path);
    if (parses.length > 1) tx.noteInput(new Fingerprint(name, parses[0], parses[1]));
    const result = await fn(parses[0]);
    encodeResult(result, `the result of ${name}`); // which throws unless a Handle would get it back as it is
    return result;
  };
  const offer: Offer = { ...options, name, fn: (tx, input) => run(tx as Run, input) };
  return { offer, workflow: { name, start, submit, handle } satisfies SubmittableWorkflow<In, Returned<R>> };
}

/**
 * Calls something slow or costly, usually a model, and records its result. A repair, or the next worker of a submitted
 * workflow, gets that result without the call if the input is the same, and so is all that the run has been given:
 * see Tx.step. With pure, only the input is compared. Outside a workflow this only calls fn.
 */
export function step<In, R>(name: string, input: In, fn: (input: In, signal: AbortSignal) => R | Promise<R>, options?: StepOptions): Promise<R> {
  if (typeof fn !== "function") throw new TypeError("a step is step(name, input, fn), where input holds all that fn depends on");
  const tx = currentTx();
  if (!tx) return (async () => fn(input, new AbortController().signal))();
  return tx.step(name, input, (signal) => fn(input, signal), options);
}

/** Is Tx.pause for the current workflow. */
export function pause<T = unknown>(question: unknown): T {
  const tx = currentTx();
  if (!tx) throw new SluiceError("INVALID", "only a workflow that was submitted by name can pause");
  return tx.pause(question);
}
