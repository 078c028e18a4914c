// Tools that are functions of the worker's own: a workflow's call of one, and a gateway's invocation.
import { isDeepStrictEqual } from "node:util";
import type { App } from "./app.js";
import { type Asking, finish, finishNow, holesOf, misfitOf, respellings } from "./arguments.js";
import { currentTx } from "./current.js";
import { defaultedMember, withAllDefaults, withItsDefaults } from "./defaults.js";
import { CallError, describe, Refused, SluiceError } from "./errors.js";
import type * as pb from "./gen/sluice_pb.js";
import { currentInvocation, ResultLost } from "./host.js";
import { decode, decodeReturned, encode } from "./json.js";
import { jsonSchemaOf, parseForATool, type Schema } from "./schema.js";
import type { Run } from "./tx.js";
import { currentUnit } from "./unit.js";
import { checkInput, encodeResult, finished, refuseGenerator } from "./values.js";

/** The optional settings of any function. */
export interface ReadOptions {
  /** What a model is told that it does. */
  description?: string;
  /** Raise it to change the function's contract while workers that have the old one still run. */
  version?: number;
  /** What it reads or changes, such as "customer/{customer}". Calls on one resource are serializable. */
  resources?: string[];
  /** How long it may run before its call counts as unanswered; a minute by default. It is not interrupted. */
  timeoutMs?: number;
}

/** The settings of a function that changes something. It must have dedupe, and resources, which may be empty. */
export interface ChangeOptions extends ReadOptions {
  /**
   * With "key" the function, and its undo, promise to act once for each idempotencyKey(), however often they run.
   * Only then is a call exactly once. With "none" it is at most once, and is parked if its outcome is unknown.
   */
  dedupe?: "key" | "none";
  // It lets a refusal that follows an unanswered request count as final, where it is otherwise parked in doubt. The
  // gain was not measured. It is off because the first request could still take effect. Turn it on if a key that was
  // refused once never does. See journal/exactly-once.md.
  /** A key that has been refused once never takes effect. Otherwise a refusal after an unanswered run is in doubt. */
  remembersRefusals?: boolean;
  /** How long a key is remembered; a day by default. */
  keyLifetimeMs?: number;
  /** A workflow that calls it commits only after a person's yes, which may take this long. */
  approvalMs?: number;
  // It allows a change that is meant twice; that gain was not measured. It is off because a retry by mistake would
  // charge twice. Turn it on only where both calls should take effect. See journal/accounting-for-calls.md.
  /** One run may call it twice with the same arguments. Otherwise that aborts the attempt, as a likely mistake. */
  repeat?: boolean;
}

/** An irreversible function must also say how it can be refused, with one of these. */
export interface IrreversibleOptions extends ChangeOptions {
  // It brings a refusal before the commit, so that the rest of the workflow aborts with it. The gain was not
  // measured. It is off because it needs a service that deduplicates and remembers refusals, and a workflow can make
  // only one such call. Turn it on for a call that can be refused and has no hold. See journal/deciding-writes.md.
  /**
   * It runs just before the commit, which happens only if it does not refuse.
   * That needs dedupe: "key" and remembersRefusals, and a workflow can make one such call.
   */
  decides?: boolean;
  // The next two let a function do without deciding. The gain was not measured. Both are off because a refusal after
  // the commit leaves a workflow half done. Turn the first on if it takes every call, and the second only if there is
  // no safe choice and somebody settles what is parked. See journal/bugs/refusal-after-commit.md.
  /** It promises to take every call. */
  neverRefuses?: boolean;
  /** It can refuse, and cannot decide. A refusal is parked, and the rest of its workflow stands. */
  mayRefuse?: boolean;
}

/** The settings of a function that can be undone. */
export interface ReversibleOptions<Input, Result> extends ChangeOptions {
  /** Is given the function's result, as it comes back from JSON, and then its input. It may run in any worker. */
  undo(result: Result, input: Input): unknown;
}

/** What a function's caller is given. */
export type Returned<R> = Awaited<R>;

/** A function whose calls join the current workflow. A call outside a workflow is an error: make it in App.run. */
export interface HostedFunction<Input, Result> {
  (input: Input): Promise<Result>;
  /** The name that it is called by, with its version. */
  readonly tool: string;
  readonly description: string;
  readonly schema: Schema<Input, unknown>;
}

/** Returns the key of the call, or of the undo, that is running. It is the same each time that one is run. */
export function idempotencyKey(): string {
  const key = currentInvocation.getStore()?.key;
  if (!key) throw new SluiceError("INVALID", "only a reversible or an irreversible function, or an undo, has a key");
  return key;
}

type Tier = "read" | "reversible" | "irreversible";
type Options = Partial<ReversibleOptions<any, any> & IrreversibleOptions>;

const readKeys = ["description", "version", "resources", "timeoutMs"];
const changeKeys = [...readKeys, "dedupe", "remembersRefusals", "keyLifetimeMs", "approvalMs", "repeat"];
const optionKeys = { read: readKeys, irreversible: [...changeKeys, "decides", "neverRefuses", "mayRefuse"], reversible: [...changeKeys, "undo"] };

/** Declares a function, and returns what calls it. A tool's arguments are an object, so any other input is its member "input". */
export function addFunction(app: App, tier: Tier, name: string, schema: Schema<any, any>, fn: (input: any) => unknown, options: Options = {}): HostedFunction<any, any> {
  check(tier, name, options);
  refuseGenerator(fn, name);
  refuseGenerator(options.undo, `the undo of ${name}`);
  const { description = "", version = 1 } = options;
  const tool = version > 1 ? `${name}-v${version}` : name;
  const [own, path] = [jsonSchemaOf(schema, `the input of ${name}`), `the input of ${tool}`];
  const isObject = own.type === "object";
  const { $defs, $schema: _, ...inner } = own;
  const schemaJson = JSON.stringify(isObject ? own : { type: "object", properties: { input: inner }, required: ["input"], $defs });

  const holes = holesOf(options.resources).map((hole) => (isObject ? hole : hole.slice(1)));
  const isHeld = tier === "irreversible" && !options.decides; // so it runs after the commit, when a refusal is too late

  const givenOf = (invocation: pb.Invocation): unknown => {
    const args = decode(invocation.argumentsJson);
    return isObject ? args : args.input;
  };

  const inputOf = (invocation: pb.Invocation): Promise<unknown> => {
    return parseForATool(schema, givenOf(invocation)).catch((error) => {
      throw new Refused(`the arguments do not fit the schema of ${tool}: ${describe(error)}`);
    });
  };

  /** Returns the arguments with their defaults, for a caller that does not have the function, such as a model. */
  const complete = async (invocation: pb.Invocation): Promise<string> => {
    const args = decode(invocation.argumentsJson);
    const filled = await withAllDefaults(schema, isObject ? args : args.input, path).catch(() => undefined); // the call itself will say what is wrong
    const completed = isObject ? filled : { input: filled };
    return filled === undefined || isDeepStrictEqual(completed, args) ? "null" : encode(completed, path);
  };

  const requireOneSpelling = async (invocation: pb.Invocation): Promise<void> => {
    const [first] = await finish(respellings(schema, holes, givenOf(invocation)));
    if (first) throw new Refused(`${first.hole.join(".") || "its input"} names a resource of ${tool}, so it must be spelled ${encode(first.spelling, path)}`);
  };

  /** Checks a held call for a caller that does not have the function. */
  const checkHeld = async (invocation: pb.Invocation): Promise<string> => {
    const misfit = await finish(misfitOf(schema, givenOf(invocation)));
    if (misfit) throw new Refused(`the arguments do not fit the schema of ${tool}: ${misfit}`);
    await requireOneSpelling(invocation);
    return "null";
  };

  /** Returns the input to send, in which each argument that names a resource is spelled as its schema gives it. */
  function* checked(input: unknown): Asking<unknown> {
    if (!isHeld && holes.length === 0) return input;
    const sent = input === undefined ? undefined : decode(encode(input, path));
    const misfit = isHeld && (yield* misfitOf(schema, sent));
    if (misfit) throw new CallError(tool, new SluiceError("INVALID", `the arguments do not fit its schema: ${misfit}`));
    return (yield* respellings(schema, holes, sent)).at(-1)?.input ?? input;
  }

  /** Finds a default that was not filled in, because the input cannot hold it or the cluster is being upgraded. */
  const requireSameForUndo = async (invocation: pb.Invocation, input: unknown): Promise<void> => {
    if (!isDeepStrictEqual(input, await inputOf(invocation))) throw new Refused(`the undo of ${tool} would get other arguments: give those that have no fixed default`);
    const given = givenOf(invocation);
    const lost = defaultedMember(given, input, own, path) && defaultedMember(await withAllDefaults(schema, given, path), input, own, path);
    if (lost) throw new Refused(`the default of ${lost} cannot be kept for the undo, since it is no input of its schema: give it, or put the default before the transform`);
  };

  const serve = async (invocation: pb.Invocation): Promise<string> => {
    if (invocation.complete) return isHeld ? checkHeld(invocation) : complete(invocation);
    const input = await inputOf(invocation);
    if (!invocation.undo) {
      if (options.undo) await requireSameForUndo(invocation, input);
      if (!isHeld) await requireOneSpelling(invocation);
      const result = finished(await fn(input), tool);
      await awaitParts(result, tool);
      return resultOf(tier, result);
    }
    if (!invocation.resultJson) throw new Refused(`the undo of ${tool} needs the call's result, which was lost`);
    const undone = finished(await options.undo!(decodeReturned(invocation.resultJson), input), `the undo of ${tool}`);
    await awaitParts(undone, `the undo of ${tool}`);
    return "null";
  };
  app.declare({ kind: { case: "tool", value: { name, version, description, tier: options.decides ? "deciding" : tier, schemaJson, ...termsOf(options) } } }, tool, serve);
  if (options.undo && options.dedupe !== "key") app.logger.warn(`sluice: ${tool} has no dedupe: "key", so each unanswered call or undo will need an operator`);

  // It is not async, so that the run can tell whether the very promise of tx.call is awaited.
  const call = (input: unknown): Promise<unknown> => {
    const tx = currentTx();
    if (tx) {
      app.checkRegistered();
      const send = (input: unknown) => {
        // So that a change does not outlast the writes that it goes with.
        if (tier !== "read" && currentUnit()?.run === tx) currentUnit()?.use();
        const sent = tier === "reversible" ? withItsDefaults(schema, input, path) : input;
        return tx.call(tool, isObject ? (sent as object) : { input: sent }, { repeat: options.repeat });
      };
      try {
        const comparing = checkInput(schema, input, path);
        comparing?.catch(() => {}); // it is awaited below, unless the call cannot be sent
        // No call waits for an asynchronous schema, or later calls would overtake it. A worker then makes these checks.
        const sending = send((finishNow(checked(input)) ?? { value: input }).value);
        if (!comparing) return sending;
        const both = Promise.allSettled([comparing.catch((error) => (tx as Run).abort(error)), sending]);
        return (tx as Run).track(`a call of ${tool}`, both.then(() => ((tx as Run).checkAlive(), sending)), () => tier !== "read");
      } catch (error) {
        return (tx as Run).track(`a call of ${tool}`, Promise.reject(error));
      }
    }
    const outer = currentInvocation.getStore()?.name;
    if (outer === undefined) return Promise.reject(app.outsideAWorkflow(`${tool} was called`, "call it in app.run"));
    if (tier === "read") return parseForATool(schema, input).then(fn); // inside another tool's function it is plain code
    const message = `${outer} calls ${tool}, which would commit alone each time that ${outer} is run: call both from the workflow`;
    return Promise.reject(new SluiceError("INVALID", message));
  };
  return Object.assign(call, { tool, description, schema });
}

function termsOf({ dedupe, remembersRefusals, neverRefuses, mayRefuse, resources, approvalMs, timeoutMs, keyLifetimeMs }: Options) {
  const whole = (ms = 0) => BigInt(Math.round(ms));
  const stated = { unkeyed: dedupe === "none", noResources: resources?.length === 0, neverRefuses, mayRefuse };
  return { ...stated, keyed: dedupe === "key", remembersRefusals, resources, approvalMs: whole(approvalMs), timeoutMs: whole(timeoutMs), keyLifetimeMs: whole(keyLifetimeMs) };
}

function resultOf(tier: Tier, value: unknown): string {
  let json = "";
  try {
    json = encode(value, "the result");
    // An irreversible function's result is used only as JSON, through a placeholder.
    return tier === "irreversible" ? json : encodeResult(value, "the result");
  } catch (error) {
    throw new ResultLost(`its result is not JSON: ${describe(error)}`, tier === "reversible" ? json : "");
  }
}

function check(tier: Tier, name: string, options: Options): void {
  const unknown = Object.keys(options).filter((key) => !optionKeys[tier].includes(key));
  if (unknown.length > 0) throw new TypeError(`${name}: ${unknown.join(", ")}: the options here are ${optionKeys[tier].join(", ")}`);
  if (!["key", "none"].includes(options.dedupe ?? "none")) throw new TypeError(`${name}: dedupe must be "key" or "none"`);
  if (!Array.isArray(options.resources ?? [])) throw new TypeError(`${name}: resources must be a list`);
  if (tier === "reversible" && typeof options.undo !== "function") throw new TypeError(`${name} is reversible, so it needs an undo`);
}

/**
 * Waits for the promises in a result's arrays, sets and plain objects, as from seats.map(release), and for those in their values.
 * Any of them may yet fail. A query builder's object has only a then, and does nothing until that is called.
 */
async function awaitParts(result: unknown, what: string, seen = new Set<unknown>()): Promise<void> {
  const [parts, pending] = [[result], [] as unknown[]];
  for (const part of parts) {
    if (typeof part !== "object" || part === null || seen.has(part)) continue;
    seen.add(part);
    if ("then" in part && typeof part.then === "function") pending.push(part);
    else if (Array.isArray(part) || part instanceof Set || part instanceof Map) part.forEach((inner: unknown) => parts.push(inner));
    else if (Object.getPrototypeOf(part) === Object.prototype) Object.values(part).forEach((inner) => parts.push(inner));
    else finished(part, what);
  }
  const ends = await Promise.allSettled(pending.map(async (part) => awaitParts(await part, what, seen)));
  for (const ended of ends) if (ended.status === "rejected") throw ended.reason;
}
