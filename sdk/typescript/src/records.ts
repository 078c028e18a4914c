// Collections of records, and the functions that use them as maps. docs/records.md is their guide.
import type { App } from "./app.js";
import { withOwnDefaults } from "./constants.js";
import { currentTx } from "./current.js";
import { BadKey, SluiceError } from "./errors.js";
import type { HostedFunction } from "./functions.js";
import { currentInvocation } from "./host.js";
import { decode, encode, snapshot } from "./json.js";
import { jsonSchemaOf, type Schema, valueOf } from "./schema.js";
import { objectsIn, withOwnRecords } from "./sharing.js";
import type { Run } from "./tx.js";
import { requireAdapter } from "./unadapted.js";
import { currentUnit, type Kind, runAsUnit, type Unit } from "./unit.js";
import { finished, refuseGenerator } from "./values.js";

const maxResourceBytes = 512;
const badKey = /[\x00-\x1f\x7f-\x9f]|\p{Surrogate}|(^|\/)\.{0,2}(\/|$)/u;

/** The optional settings of a collection. */
export interface RecordsOptions<T> {
  /** The top-level fields that find can search by. */
  index?: (keyof T & string)[];
  /** A workflow that writes a record commits only after a person's yes, which may take this long. */
  approvalMs?: number;
  // With it, conversations on shared customers repeated 0.4 to 1.4% of their model steps, against 65%. It is off
  // because it tripled the time where most only read, and gateways then learn it. Turn it on for records that a model
  // reads and then changes. See journal/queued-reads.md.
  /** Workflows that read one record take turns before their models think, rather than being repaired afterwards. */
  queueReads?: boolean;
}

/** What narrows a search, with or without a field. */
export interface FindOptions {
  /** Only keys that start with this. */
  prefix?: string;
  /** Only keys that come after this. */
  after?: string;
  limit?: number;
}

/** A collection, which a transactional function uses as a map. A value that the function changes in place is written too. */
export class Records<T> {
  readonly #app: App;
  readonly #kind: Kind;

  /** @internal */
  constructor(
    app: App,
    readonly name: string,
    schema: Schema<any, T>,
    { index = [], approvalMs = 0, queueReads, ...unknown }: RecordsOptions<T> = {},
  ) {
    if (Object.keys(unknown).length > 0) throw new TypeError(`${name}: ${Object.keys(unknown).join(", ")}: the options here are index, approvalMs, queueReads`);
    if (!Array.isArray(index)) throw new TypeError(`${name}: index must be a list of fields`);
    if (!schema?.["~standard"]) throw new TypeError(`${name} needs a schema, such as one of Zod's`);
    checkIndex(name, schema, index);
    [this.#app, this.#kind] = [app, { name, schema, index }];
    app.declare({ kind: { case: "collection", value: { name, index, approvalMs: BigInt(Math.round(approvalMs)), queueReads } } });
  }

  /** Resolves with undefined if there is no such record. */
  async get(key: string): Promise<T | undefined> {
    return (await this.#unit().useToRead().get(this.#kind, this.#checked(key))) as T | undefined;
  }

  async has(key: string): Promise<boolean> {
    return (await this.#unit().useToRead().get(this.#kind, this.#checked(key), false)) !== undefined;
  }

  /** In a transactional function it takes effect, or throws, before it returns. Anywhere else it must be awaited. */
  set(key: string, value: T): Promise<void> {
    if (value === undefined || value === null) throw new TypeError(`a record of ${this.name} cannot be ${value}: delete it instead`);
    return this.#write(key, value);
  }

  /** Deletes a record if there is one, and is otherwise like set. */
  delete(key: string): Promise<void> {
    return this.#write(key, undefined);
  }

  /**
   * Resolves with the records whose indexed field has a value, as in find({ customer: "ada" }), in the order of their keys.
   * If another workflow changes the result before this one commits, even by adding a record, this one is repaired.
   */
  async find(where: Partial<T> | Record<string, never> = {}, { prefix = "", after = "", limit }: FindOptions = {}): Promise<Map<string, T>> {
    const conditions = Object.entries(where as object);
    if (conditions.length > 1) throw new TypeError(`search ${this.name} by one of ${Object.keys(where as object).join(", ")}, and filter the result by the others`);
    if (limit !== undefined && !(Number.isInteger(limit) && limit >= 1)) throw new TypeError(`limit must be a whole number from 1, not ${limit}`);
    const [field, value] = conditions[0] ?? [];
    const equals = field === undefined ? undefined : decode(encode(value, field));
    if (field !== undefined && !this.#kind.index.includes(field)) throw new TypeError(`${this.name} has no index on ${field}: give app.records { index: ["${field}"] }`);
    if (field !== undefined && !["string", "boolean", "bigint"].includes(typeof equals) && !Number.isInteger(equals)) {
      throw new TypeError(`${field} can be searched only for a string, an integer or a boolean, not for ${encode(value, field)}`);
    }
    return (await this.#unit().useToRead().find(this.#kind, { field, equals, prefix, after, limit })) as Map<string, T>;
  }

  #write(key: string, value: unknown): Promise<void> {
    const taken = currentUnit() ? value : snapshot(value); // the write waits for its turn
    const write = () => this.#unit().use().set(this.#kind, this.#checked(key), taken);
    return currentUnit() ? Promise.resolve(write()) : transact(this.#app, `a write of ${this.name}`, write);
  }

  #checked(key: string): string {
    if (typeof key !== "string") throw new TypeError(`a key of ${this.name} must be a string, not ${String(key)}`);
    if (!badKey.test(key) && Buffer.byteLength(`${this.name}/${key}`) <= maxResourceBytes) return key;
    const rule = `a key is segments separated by "/", none of them empty, "." or "..", with no control characters and at most ${maxResourceBytes - 1 - this.name.length} bytes`;
    throw new BadKey(`${JSON.stringify(key.slice(0, 100))} cannot be a key of ${this.name}: ${rule}`);
  }

  #unit(): Unit {
    const unit = currentUnit();
    if (unit) return unit;
    throw new SluiceError("INVALID", `${this.name} can be read only in a function from app.transactional: move this read into one, so that what you change is written with what you read`);
  }
}

/** Refuses an index that no search could match. */
function checkIndex(name: string, schema: Schema<any, unknown>, index: readonly string[]): void {
  let fields: any;
  try {
    fields = jsonSchemaOf(schema, `a record of ${name}`).properties;
  } catch {
    return; // a schema need not have a JSON Schema, as one with a bigint does not
  }
  const mayBeScalar = (field: any): boolean => field?.anyOf?.some(mayBeScalar) ?? !["array", "object", "null"].includes(field?.type);
  const unsearchable = index.find((field) => !mayBeScalar(fields?.[field]));
  if (unsearchable) throw new TypeError(`${name} cannot have an index on ${unsearchable}, since a search never matches a list or an object: keep a record for each element in another collection`);
}

/** Returns what calls a function over records. */
export function addTransactional(app: App, name: string, schema: Schema<any, any>, fn: (input: any) => unknown, description = ""): HostedFunction<any, any> {
  refuseGenerator(fn, name);
  const call = (input: unknown) => {
    const taken = take(name, schema, input);
    taken.catch(() => {}); // it is awaited when the function's turn comes
    return transact(app, name, async () => finished(await unspent(currentTx() as Run, name, (await taken)(), fn), name));
  };
  return Object.assign(call, { tool: name, description, schema });
}

/**
 * Parses an input at the call, since the caller may reuse its object before the function's turn comes. What it resolves with
 * gives the parsed input then. A part that the schema does not copy may be a record, so it is shared, and must not have changed.
 */
async function take(name: string, schema: Schema<any, unknown>, input: unknown): Promise<() => unknown> {
  const [unit, validated] = [currentUnit(), schema["~standard"].validate(input)];
  const share = (parsed: unknown) => (unit && unit.run === currentTx() ? withOwnRecords(unit, name, input, parsed) : parsed);
  const watched = validated instanceof Promise ? input : withOwnDefaults(schema, valueOf(validated));
  const [before, early] = [contentsOf(watched), validated instanceof Promise ? undefined : share(watched)];
  await undefined;
  const reusedAtOnce = contentsOf(watched) !== before;
  const result = valueOf(await validated);
  const parsed = validated instanceof Promise ? withOwnDefaults(schema, result) : watched;
  const [shared, after] = validated instanceof Promise ? [sharesAPart(parsed, input), contentsOf(parsed)] : [true, before];
  const given = validated instanceof Promise ? share(parsed) : early;
  return () => {
    // A nested function's earlier siblings may change the records that it is given.
    if ((reusedAtOnce && shared) || (!unit && contentsOf(parsed) !== after)) throw new TypeError(`the input of ${name} was changed before its turn came: give each call its own object`);
    return given;
  };
}

function sharesAPart(a: unknown, b: unknown): boolean {
  const ours = objectsIn(a);
  return [...objectsIn(b)].some((part) => ours.has(part));
}

/** For each input that a function has changed or used up, the run in which it did so. */
const spent = new WeakMap<object, Run>();

/** Calls fn, unless an earlier run has changed this very input. Most schemas copy an input, and z.any() does not. */
async function unspent(run: Run, name: string, input: any, fn: (input: any) => unknown): Promise<unknown> {
  if (Object(input) !== input) return fn(input);
  const earlier = spent.get(input);
  if (earlier && earlier !== run && earlier.workflow === run.workflow) {
    run.abort(new SluiceError("INVALID", `${name} changed or used up its input in an earlier run of its workflow, and is given it again: make or copy that input inside the workflow`));
  }
  const before = contentsOf(input);
  try {
    return await fn(input);
  } finally {
    if (typeof input.next === "function" || contentsOf(input) !== before) spent.set(input, run);
  }
}

function contentsOf(value: unknown): string | undefined {
  try {
    return encode(value, "the input");
  } catch {
    return undefined;
  }
}

// It is not async, so that the run can tell whether the very promise that it tracks is awaited.
function transact<T>(app: App, name: string, body: () => T | Promise<T>): Promise<T> {
  const run = currentTx() as Run | undefined;
  if (run) return runAsUnit(run, name, () => (requireAdapter(run, name), body()));
  const outer = currentInvocation.getStore()?.name;
  if (outer === undefined) return Promise.reject(app.outsideAWorkflow(`${name} was called`, "call it in app.run"));
  // A tool's function is no part of its workflow's run, so nothing would validate these reads or drop these writes.
  return Promise.reject(new SluiceError("INVALID", `${outer} calls ${name}, which would commit apart from the workflow: call both from the workflow, and pass on the result`));
}
