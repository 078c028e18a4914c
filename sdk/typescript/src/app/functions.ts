// Tools that are functions of the worker's own: a workflow's call of one, and a gateway's invocation.
import { isDeepStrictEqual } from "node:util";
import { CallError, describe, Refused, SluiceError } from "../errors.js";
import type * as pb from "../gen/sluice_pb.js";
import { handleOf } from "../handle/handle.js";
import { valueIn } from "../run/answer.js";
import type { Tx } from "../run/tx.js";
import { holesOf, misfitOf, respellings } from "../values/arguments.js";
import { defaultedMember, hasOptionalMember, withAllDefaults, withHeldDefaults, withItsDefaults } from "../values/defaults.js";
import { decode, decodeReturned, encode, snapshot, throughJson, wellFormed } from "../values/json.js";
import { requireLoadable } from "../values/lapse.js";
import { guardLostParts, salvage } from "../values/salvage.js";
import { jsonSchemaOf, markedFor, parseInput, type Schema } from "../values/schema.js";
import { Shapes } from "../values/shapes.js";
import { checkInput, difference, encodeResult, finished, refuseGenerator } from "../values/values.js";
import { maxHeldResultBytes, maxResultBytes, type Registry, ResultLost, Unrun, withinLimit } from "../worker/host.js";

/** The optional settings of any function. */
export interface ReadOptions {
  /** What a model is told that it does. */
  description?: string;
  /** Raise it to change the function's contract while workers that have the old one still run. */
  version?: number;
  /** What it reads or changes, such as "customer/{customer}". Calls on one resource are serializable. Every function needs it, and it may be empty. */
  resources?: string[];
  /** For a read. With "snapshot" each call is as in tx.snapshot. By default a stale answer gets a repair. */
  isolation?: "snapshot" | "claim";
  /** How long it may run before its call counts as unanswered; a minute by default. It is not interrupted. */
  timeoutMs?: number;
}

/** The settings of a function that changes something. It must have dedupe. */
export interface ChangeOptions extends ReadOptions {
  /**
   * With "key" the function, and its undo, promise to act once for each idempotencyKey, however often they run.
   * Only then is a call exactly once. With "none" it is at most once, and is parked if its outcome is unknown.
   */
  dedupe?: "key" | "none";
  // It lets a refusal that follows an unanswered request count as final, where it is otherwise parked in doubt. The
  // gain was not measured. It is off because the first request could still take effect. Turn it on if a key that was
  // refused once never does. See journal/exactly-once.md.
  /** A key that has been refused once never takes effect. Otherwise a refusal after an unanswered run is in doubt. */
  remembersRefusals?: boolean;
  /** How long a key is remembered. dedupe: "key" needs it, since a call that is repeated later takes effect twice. */
  keyLifetimeMs?: number;
  /** A workflow that calls it commits only after a person's yes, which may take this long. */
  approvalMs?: number;
  /** Limits that to a workflow in whose calls an argument adds up to more than this, as in { amount: "500.00" }. */
  approvalAbove?: Record<string, number | string>;
  // It allows a change that is meant twice; that gain was not measured. It is off because a retry by mistake would
  // charge twice. Turn it on only where both calls should take effect. See journal/accounting-for-calls.md.
  /** One run may call it twice with the same arguments. Otherwise that aborts the attempt, or if a model asks for it, is not done. */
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
  /** Describes its result. A placeholder may quote only what this requires, and does not let be null. */
  returns?: Schema<any, any>;
}

/** The settings of a function that can be undone. */
export interface ReversibleOptions<Input, Result> extends ChangeOptions {
  /** Is given the function's result, as it comes back from JSON, and then its input. It may run in any worker. */
  undo: (result: Result, input: Input, invocation: Invocation) => unknown;
  /** Describes its result, so that a release which changes that is refused while calls stand. Without it, to read a member that another release's result lacks is an error. */
  returns?: Schema<any, any>;
  /** Parses the undo's input in place of the function's schema. It is needed if that runs code of yours, as refine and transform do, which may refuse the input later. It may convert, and must not check. */
  undoSchema?: Schema<any, Input>;
  /**
   * Whether a read could tell a call that has been undone from one that was never made, as when a cancelled order is still listed.
   * A workflow then fails, and does not commit on an answer that its own undone call may have caused.
   */
  undoLeavesTrace: boolean;
}

/** What a reversible or an irreversible function, or an undo, is given after its input. */
export interface Invocation {
  /** Is the same each time that this call, or this undo, is run. */
  readonly idempotencyKey: string;
}

/** A function whose calls are part of the workflow whose tx they are given. */
export interface HostedFunction<Input, Result> {
  (tx: Tx, input: Input): Promise<Result>;
  /** The name that it is called by, with its version. */
  readonly tool: string;
  readonly description: string;
  readonly schema: Schema<Input, unknown>;
  readonly repeat: boolean;
  /** It is a read or a step. */
  readonly changesNothing?: boolean;
  /** It stands for a tool of the cluster's configuration, which may say repeat too. */
  readonly isConfigured?: boolean;
}

type Tier = "read" | "reversible" | "irreversible";
type Options = Partial<ReversibleOptions<any, any> & IrreversibleOptions>;

const readKeys = ["description", "version", "resources", "timeoutMs"];
const changeKeys = [...readKeys, "dedupe", "remembersRefusals", "keyLifetimeMs", "approvalMs", "approvalAbove", "repeat"];
const optionKeys = { read: [...readKeys, "isolation"], irreversible: [...changeKeys, "decides", "neverRefuses", "mayRefuse", "returns"], reversible: [...changeKeys, "undo", "undoSchema", "undoLeavesTrace", "returns"] };

/** Declares a function, and returns what calls it. A tool's arguments are an object, so any other input is its member "input". */
export function addFunction(app: Registry, tier: Tier, name: string, schema: Schema<any, any>, fn: (input: any, invocation: Invocation) => unknown, options: Options = {}): HostedFunction<any, any> {
  check(tier, name, options);
  refuseGenerator(fn, name);
  refuseGenerator(options.undo, `the undo of ${name}`);
  const { description = "", version = 1, repeat = false } = options;
  const tool = version > 1 ? `${name}-v${version}` : name;
  const [own, path] = [jsonSchemaOf(schema, `the input of ${name}`), `the input of ${tool}`];
  if (options.undo) requireLoadable(name, schema, options.undoSchema);
  const isObject = own.type === "object";
  const { $defs, $schema: _, ...inner } = own;
  const schemaJson = JSON.stringify(isObject ? own : { type: "object", properties: { input: inner }, required: ["input"], $defs });

  const holes = holesOf(options.resources).map((hole) => (isObject ? hole : hole.slice(1)));
  const isHeld = tier === "irreversible" && !options.decides; // so it runs after the commit, when a refusal is too late
  const hasDefaults = hasOptionalMember(JSON.parse(schemaJson));
  const shapes = tier === "reversible" && !options.returns ? new Shapes(tool) : undefined;
  const guarded = (stored: unknown) => (shapes ? shapes.guard(stored) : stored);

  const givenOf = (invocation: pb.Invocation): unknown => {
    const args = decode(invocation.argumentsJson);
    return isObject ? args : args.input;
  };

  const inputOf = (invocation: pb.Invocation): Promise<unknown> => {
    return parseInput((invocation.undo && options.undoSchema) || schema, givenOf(invocation)).catch((error) => {
      throw new Unrun(`the arguments do not fit the schema of ${tool}: ${describe(error)}`);
    });
  };

  /** Returns the arguments with their defaults, for a caller that does not have the function, such as a model. */
  const complete = async (invocation: pb.Invocation): Promise<string> => {
    const filled = await (tier === "irreversible" ? withHeldDefaults : withAllDefaults)(schema, givenOf(invocation), path).catch(() => undefined); // the call itself will say what is wrong
    if (filled === undefined || isDeepStrictEqual(filled, givenOf(invocation))) return "null";
    const sent = markedFor(schema, filled);
    return encode(isObject ? sent : { input: sent }, path);
  };

  const requireOneSpelling = async (invocation: pb.Invocation): Promise<void> => {
    const [first] = await respellings(schema, holes, givenOf(invocation));
    if (first) throw new Unrun(`${first.hole.join(".") || "its input"} names a resource of ${tool}, so it must be spelled ${encode(first.spelling, path)}`);
  };

  /** Checks a held call for a caller that does not have the function, and fills in its defaults. */
  const checkHeld = async (invocation: pb.Invocation): Promise<string> => {
    const misfit = await misfitOf(schema, givenOf(invocation));
    if (misfit) throw new Refused(`the arguments do not fit the schema of ${tool}: ${misfit}`);
    await requireOneSpelling(invocation);
    return hasDefaults ? complete(invocation) : "null";
  };

  /** Returns the input to send, in which each argument that names a resource is spelled as its schema gives it. */
  async function checked(input: unknown): Promise<unknown> {
    if (!isHeld && holes.length === 0) return input;
    const sent = throughJson(input, path);
    const misfit = isHeld && (await misfitOf(schema, sent));
    if (misfit) throw new CallError(tool, new SluiceError("INVALID", `the arguments do not fit its schema: ${misfit}`));
    return (await respellings(schema, holes, sent)).at(-1)?.input ?? input;
  }

  /** An undoSchema may refuse what the function takes, or lack its schema's toLowerCase. It may leave members out. */
  const requireSameInput = async (undoSchema: Schema<any, unknown>, invocation: pb.Invocation, input: unknown): Promise<void> => {
    const compare = (own: unknown) => (isDeepStrictEqual(own, input) ? undefined : difference(own, input, "its input"));
    const changed = await parseInput(undoSchema, givenOf(invocation)).then(compare).catch(describe);
    if (changed) throw new Unrun(`the undoSchema of ${tool} would not give its undo what the function gets: ${changed}`);
  };

  /** Finds a default that was not filled in, because the input cannot hold it or the cluster is being upgraded. */
  const requireSameForUndo = async (invocation: pb.Invocation, input: unknown): Promise<void> => {
    if (!isDeepStrictEqual(input, await inputOf(invocation))) throw new Unrun(`the undo of ${tool} would get other arguments: give those that have no fixed default`);
    if (options.undoSchema) await requireSameInput(options.undoSchema, invocation, input);
    const given = givenOf(invocation);
    const lost = defaultedMember(given, input, own, path) && defaultedMember(await withAllDefaults(schema, given, path), input, own, path);
    if (lost) throw new Unrun(`the default of ${lost} cannot be kept for the undo, since it is no input of its schema: give it, or put the default before the transform`);
  };

  const serve = async (invocation: pb.Invocation): Promise<string> => {
    if (invocation.complete) return isHeld ? checkHeld(invocation) : complete(invocation);
    const [input, given] = [await inputOf(invocation), { idempotencyKey: invocation.key }];
    if (!invocation.undo) {
      if (options.undo) await requireSameForUndo(invocation, input);
      if (!isHeld) await requireOneSpelling(invocation);
      const result = finished(await fn(input, given), tool);
      await awaitParts(result, tool);
      const json = resultOf(tier, result);
      shapes?.note(decodeReturned(json));
      return json;
    }
    if (!invocation.resultJson) throw new Refused(`the undo of ${tool} needs the call's result, which was lost`);
    const result = guarded(guardLostParts(decodeReturned(invocation.resultJson), (message) => new Refused(message)));
    const undone = finished(await options.undo!(result, input, given), `the undo of ${tool}`);
    await awaitParts(undone, `the undo of ${tool}`);
    return "null";
  };
  const resultSchemaJson = options.returns && JSON.stringify(jsonSchemaOf(options.returns, `the result of ${name}`));
  app.declare({ kind: { case: "tool", value: { name, version, description, tier: options.decides ? "deciding" : tier, schemaJson, resultSchemaJson, ...termsOf(options) } } }, tool, serve);
  if (options.undo && options.dedupe !== "key") app.logger.warn(`sluice: ${tool} has no dedupe: "key", so each unanswered call or undo will need an operator`);

  const call = (tx: Tx, given: unknown): Promise<unknown> => {
    const handle = handleOf(tx, `await ${name}(tx, input)`);
    return handle.calling(tool, async () => {
      app.checkRegistered();
      const input = snapshot(given);
      const prepare = async () => {
        await checkInput(schema, input, path);
        const spelled = await checked(input);
        const sent = markedFor(schema, tier === "reversible" ? withItsDefaults(schema, spelled, path) : spelled);
        return isObject ? (sent ?? {}) : { input: sent };
      };
      return guarded(valueIn(await handle.send(tool, { prepare }, { repeat })));
    });
  };
  return Object.assign(call, { tool, description, schema, repeat, changesNothing: tier === "read" });
}

function termsOf({ dedupe, remembersRefusals, neverRefuses, mayRefuse, resources, approvalMs, approvalAbove = {}, timeoutMs, keyLifetimeMs, repeat, undoLeavesTrace, isolation }: Options) {
  const whole = (ms = 0) => BigInt(Math.round(ms));
  const stated = { unkeyed: dedupe === "none", noResources: resources?.length === 0, neverRefuses, mayRefuse, repeat, undoLeavesTrace, isolation };
  const thresholds = Object.keys(approvalAbove).sort().map((argument) => ({ argument, amount: String(approvalAbove[argument]) }));
  return { ...stated, approvalAbove: thresholds, keyed: dedupe === "key", remembersRefusals, resources, approvalMs: whole(approvalMs), timeoutMs: whole(timeoutMs), keyLifetimeMs: whole(keyLifetimeMs) };
}

function resultOf(tier: Tier, value: unknown): string {
  try {
    // An irreversible function's result is used only as JSON, through a placeholder.
    if (tier === "irreversible") return withinLimit(wellFormed(encode(value, "the result"), "the result"), maxHeldResultBytes);
    return withinLimit(wellFormed(encodeResult(value, "the result"), "the result"));
  } catch (error) {
    const message = error instanceof ResultLost ? error.message : `its result is not JSON: ${describe(error)}`;
    throw new ResultLost(message, tier === "reversible" ? salvage(value, maxResultBytes) : "");
  }
}

function check(tier: Tier, name: string, options: Options): void {
  const unknown = Object.keys(options).filter((key) => !optionKeys[tier].includes(key));
  if (unknown.length > 0) throw new TypeError(`${name}: ${unknown.join(", ")}: the options here are ${optionKeys[tier].join(", ")}`);
  if (!["key", "none"].includes(options.dedupe ?? "none")) throw new TypeError(`${name}: dedupe must be "key" or "none"`);
  if (!Array.isArray(options.resources ?? [])) throw new TypeError(`${name}: resources must be a list`);
  if (tier === "reversible" && typeof options.undo !== "function") throw new TypeError(`${name} is reversible, so it needs an undo`);
  if (tier === "reversible" && typeof options.undoLeavesTrace !== "boolean") {
    throw new TypeError(`${name} must say whether a read can see that it was called and undone: add { undoLeavesTrace: false } if its undo erases it, and otherwise { undoLeavesTrace: true }`);
  }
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
