// What an app declares that the cluster does not host: transactional functions, steps, and the types of configured tools.
import { describe } from "../errors.js";
import { handleOf } from "../handle/handle.js";
import { loaderFor, type StepContext } from "../handle/steps.js";
import { Placeholder, valueIn } from "../run/answer.js";
import type { Tx } from "../run/tx.js";
import { withItsDefaults } from "../values/defaults.js";
import { encode, throughJson } from "../values/json.js";
import { outlineOf, parse, parseInput, type Schema } from "../values/schema.js";
import { checkInput, finished, parseNow, refuseGenerator } from "../values/values.js";
import type { HostedFunction } from "./functions.js";

/** The optional settings of a transactional function, or of a configured tool. */
export interface FunctionOptions {
  /** What a model is told that it does. */
  description?: string;
  // It allows a change that is meant twice; that gain was not measured. It is off because a model that repeats itself would
  // charge twice. Turn it on only where both calls should take effect. See journal/accounting-for-calls.md.
  /** A second call with the same arguments is meant, whether code or a model makes it. */
  repeat?: boolean;
}

/** The optional settings of a step. */
export interface StepOptions<Result = unknown> {
  /** The schema of its result. A submitted workflow needs one unless that is a string, and reuses only a record that fits it whole. */
  result?: Schema<any, Result>;
  /** What a model is told that it does. */
  description?: string;
  // A pure step is not paid for again after an answer has changed; that gain was not measured. Steps are not pure by
  // default because one that uses anything but its input would commit a stale result. Mark a costly step whose input
  // has all that it uses. See journal/bugs/stale-step.md.
  /** Promises that the step depends on nothing but its input, so that only the input is compared. */
  pure?: boolean;
}

/** A step. What its function emits goes to the call's emit, which is usually from tx.provisional. */
export interface RecordedFunction<Input, Result, Event = unknown> extends HostedFunction<Input, Result> {
  (tx: Tx, input: Input, options?: { emit?: (event: Event) => void }): Promise<Result>;
}

function check(name: string, schema: Schema<any, unknown>, fn?: unknown): void {
  if (!schema?.["~standard"]) throw new TypeError(`${name} needs a schema after its name, such as one of Zod's`);
  refuseGenerator(fn, name);
}

/** Refuses a function that does not take the input which it declares. That is how 0.2 wrote one, which would now take its tx for its input. */
export function requireBothParameters(name: string, schema: Schema<any, unknown>, fn: (...args: never[]) => unknown): void {
  if (fn.length !== 1) return;
  const { $schema: _, type, properties = {}, ...rest } = outlineOf(schema) ?? {};
  const holdsNothing = type === "object" ? Object.keys(properties!).length === 0 && !rest.additionalProperties : type === "null";
  if (holdsNothing || (!type && !rest.anyOf && parseNow(schema, undefined) && !parseNow(schema, {}))) return;
  throw new TypeError(`${name} has an input, so its function needs two parameters, with no defaults: write (tx, input) => …`);
}

export function defineTransactional(name: string, schema: Schema<any, any>, fn: (tx: Tx, input: any) => unknown, options: FunctionOptions = {}): HostedFunction<any, any> {
  check(name, schema, fn);
  requireBothParameters(name, schema, fn);
  const { description = "", repeat = false } = options;
  const call = (tx: Tx, given: any) => {
    const caller = handleOf(tx, `await ${name}(tx, input)`);
    return caller.lend(name, async () => {
      // A part that the schema passes through may outlive the run, and a repair must find it as it was.
      if (typeof given?.next === "function") throw new TypeError(`the input of ${name} is an iterator, which a repair would find used up: pass an array`);
      const input = caller.state.copies.of(given, `the input of ${name}`);
      return caller.enter(name, async (own) => fn(own, await parseInput(schema, input)), repeat);
    });
  };
  return Object.assign(call, { tool: name, description, schema, repeat });
}

export function defineConfigured(name: string, schema: Schema<any, unknown>, result?: Schema<any, unknown>, options: FunctionOptions = {}): HostedFunction<any, any> {
  check(name, schema);
  const { description = "", repeat = false } = options;
  const call = (tx: Tx, given: object) => {
    const caller = handleOf(tx, `await ${name}(tx, input)`);
    return caller.calling(name, async () => {
      const args = throughJson(given, `the arguments of ${name}`);
      const prepare = () => parse(schema, throughJson(args, name)).then(() => withItsDefaults(schema, args, name));
      const value = valueIn(await caller.send(name, { prepare }, { repeat }));
      if (!result || value instanceof Placeholder) return value;
      return parse(result, value).catch((cause) => {
        const error = new TypeError(`the result of ${name} does not fit its schema: ${describe(cause)}`, { cause });
        if (!caller.state.isRead(name)) caller.state.decline(error); // the call has taken effect, and whoever caught this would think otherwise
        throw error;
      });
    });
  };
  return Object.assign(call, { tool: name, description, schema, repeat, isConfigured: true });
}

export function defineStep(name: string, schema: Schema<any, any>, fn: (input: any, context: StepContext<any>) => unknown, options: StepOptions = {}): RecordedFunction<any, any, any> {
  check(name, schema, fn);
  const [{ description = "", pure = false }, path] = [options, `the input of step ${name}`];
  const call = (tx: Tx, given: unknown, { emit }: { emit?: (event: unknown) => void } = {}) => {
    const caller = handleOf(tx, `await ${name}(tx, input)`);
    return caller.lend(`step ${name}`, async () => {
      const input = throughJson(given, path);
      await checkInput(schema, given, path);
      const produce = async (context: StepContext) => finished(await fn(await parseInput(schema, input), context), name);
      return caller.record({ name, inputJson: encode(input, path), pure, emit, fn: produce, load: loaderFor(name, options.result, caller.submitted) });
    });
  };
  return Object.assign(call, { tool: name, description, schema, repeat: false, changesNothing: true });
}
