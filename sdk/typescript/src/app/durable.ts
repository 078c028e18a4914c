// Workflows that can be submitted by name. docs/durable.md is the guide.
import { SluiceError } from "../errors.js";
import { handleOf, refuseInsideAWorkflow } from "../handle/handle.js";
import { digest } from "../link/assignment.js";
import type { Schedule, Status, SubmitOptions } from "../link/submissions.js";
import { Placeholder } from "../run/answer.js";
import type { Tx } from "../run/tx.js";
import { withSingleDefaults } from "../values/defaults.js";
import { decode, encodeMarked, sameJson, snapshot, throughJson } from "../values/json.js";
import { parseWhole } from "../values/outline.js";
import { markedFor, parse, parseInput, type Schema } from "../values/schema.js";
import { checkInput, encodeResult, type Returned } from "../values/values.js";
import type { Client } from "../worker/client.js";
import { checkPersistence, type Offer } from "../worker/server.js";
import { requireBothParameters } from "./declared.js";

const pausedInput = digest("the input, with its defaults"); // the key of a record

/** The optional settings of a workflow. */
export interface WorkflowOptions<In = never> extends Pick<Offer, "scope" | "timeoutMs" | "tries" | "branches"> {
  /** Another of this app's workflows. It is submitted with the same input if this one fails, or would be parked. */
  onFailure?: SubmittableWorkflow<In, unknown>;
}

/** A function that App.workflow has offered. */
export interface SubmittableWorkflow<In, R> {
  readonly name: string;
  /** Submits the workflow on its own, and resolves once that is on a majority. It stands whatever becomes of the code that started it. */
  start(input: In, options?: SubmitOptions): Promise<Handle<R>>;
  /** Submits the workflow as a part of another: it takes effect only if that one commits. */
  submit(tx: Tx, input: In, schedule?: Schedule): Promise<Handle<R>>;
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
export function defineWorkflow<In, Out, R>(
  client: () => Promise<Client>,
  name: string,
  schema: Schema<In, Out>,
  fn: (tx: Tx, input: Out) => R,
  options?: WorkflowOptions<In>,
): { offer: Offer; workflow: SubmittableWorkflow<In, Returned<R>> } {
  checkPersistence(options);
  if (options?.onFailure && !options.onFailure.submit) throw new TypeError(`onFailure of ${name} must be another workflow of this app`);
  requireBothParameters(name, schema, fn);
  const path = `the input of ${name}`;
  const handle = (id: string): Handle<Returned<R>> => ({
    id,
    result: async (signal) => (await client()).result<any>(id, signal),
    status: async (waitMs) => (await client()).status(id, waitMs),
    cancel: async (reason) => (await client()).cancel(id, reason),
  });

  /** Takes an input as it is now. A mistake in it is the caller's error, and not the workflow's failure. */
  const checked = async (given: In): Promise<unknown> => {
    const input = snapshot(given);
    await parseWhole(schema, throughJson(input, path));
    await checkInput(schema, input, path);
    return markedFor(schema, input);
  };

  const start = async (given: In, how?: SubmitOptions) => {
    refuseInsideAWorkflow(`${name}.start`, `write await ${name}.submit(tx, input)`);
    const input = await checked(given);
    return handle(await (await client()).submit(name, input, how));
  };

  const submit = (tx: Tx, given: In, schedule?: Schedule) => {
    const parent = handleOf(tx, `await ${name}.submit(tx, input), or outside a workflow await ${name}.start(input)`);
    return parent.lend(`a submission of ${name}`, async () => {
      const child = handle(parent.addSubmission(name, await checked(given), schedule));
      const tooSoon = () => Promise.reject(new SluiceError("INVALID", `${name} starts only after this workflow has committed, which cannot wait for it`));
      return { ...child, result: (signal?: AbortSignal) => (parent.state.sealed ? child.result(signal) : tooSoon()) };
    });
  };

  /** A pause keeps the input's defaults. A new id or time would otherwise make a new question, or commit what nobody has approved. */
  const run = async (tx: Tx, given: unknown) => {
    const assignment = handleOf(tx, `${name}(tx, input)`).state.owner.job.assignment!;
    const kept = assignment.recorded.get(pausedInput);
    const parseGiven = () => parseInput(schema, snapshot(given));
    const input = await (kept ? parseInput(schema, decode(kept)).catch(parseGiven) : parseGiven()); // another release may not take them
    const filled = withSingleDefaults(given, input);
    try {
      const result = await fn(tx, input);
      encodeResult(result, `the result of ${name}`, (part) => part instanceof Placeholder); // which throws unless a Handle would get it back as it is
      return result;
    } finally {
      if (assignment.pause && !sameJson(filled, given)) {
        const again = await parse(schema, snapshot(filled)).catch(() => undefined); // a transform may change its own result
        if (sameJson(filled, withSingleDefaults(given, again))) assignment.record(path, pausedInput, encodeMarked(filled, path));
      }
    }
  };
  return { offer: { ...options, name, schema, fn: run, onFailure: options?.onFailure?.name }, workflow: { name, start, submit, handle } };
}
