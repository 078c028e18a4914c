// Collections of records, of which code gets frozen copies. docs/records.md is their guide.
import { BadKey, describe, SluiceError } from "../errors.js";
import { handleOf, type TxHandle } from "../handle/handle.js";
import { asHistory } from "../handle/held.js";
import type { Layer } from "../handle/layer.js";
import type { Tx } from "../run/tx.js";
import type { Frozen } from "../values/frozen.js";
import { decode, encode, isObject, sameJson, snapshot, throughJson } from "../values/json.js";
import { withStoredParts } from "../values/kept.js";
import { mayKnow } from "../values/outline.js";
import { jsonSchemaOf, parse, type Schema } from "../values/schema.js";
import { difference, hasUnknown } from "../values/values.js";
import type { Registry } from "../worker/host.js";

const maxResourceBytes = 512;
const badKey = /\p{Cc}|\p{Surrogate}|(^|\/)\.{0,2}(\/|$)/u;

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

/** Some members of a record. */
export type Members<T> = T extends object ? { [K in keyof T]?: Frozen<T[K]> } : never;

/** A record's new JSON, or null. If only some members are written, edit applies those to an earlier reading. */
interface Written {
  document: unknown;
  edit?: (read: unknown) => unknown;
}

/** Checks a write against the readings that it rests on. current resolves with the record's JSON. */
type Prepare = (current: () => unknown, readings: unknown[]) => Promise<Written>;

/** A collection. What it reads is read-only, and only set, update and delete write. */
export class Records<T> {
  readonly #schema: Schema<any, T>;
  readonly #index: readonly string[];

  /** @internal */
  constructor(
    app: Registry,
    readonly name: string,
    schema: Schema<any, T>,
    { index = [], approvalMs = 0, queueReads, ...unknown }: RecordsOptions<T> = {},
  ) {
    if (Object.keys(unknown).length > 0) throw new TypeError(`${name}: ${Object.keys(unknown).join(", ")}: the options here are index, approvalMs, queueReads`);
    if (!Array.isArray(index)) throw new TypeError(`${name}: index must be a list of fields`);
    if (!schema?.["~standard"]) throw new TypeError(`${name} needs a schema, such as one of Zod's`);
    checkIndex(name, schema, index);
    [this.#schema, this.#index] = [schema, index];
    app.declare({ kind: { case: "collection", value: { name, index, approvalMs: BigInt(Math.round(approvalMs)), queueReads } } });
  }

  /** Resolves with undefined if there is no such record. */
  get(tx: Tx, key: string): Promise<Frozen<T> | undefined> {
    const handle = handleOf(tx, `await ${this.name}.get(tx, key)`);
    return handle.read(`${this.name}.get`, async () => this.#give(handle, key, await handle.layer.read(this.name, this.#checked(key))));
  }

  has(tx: Tx, key: string): Promise<boolean> {
    const handle = handleOf(tx, `await ${this.name}.has(tx, key)`);
    return handle.read(`${this.name}.has`, async () => {
      const document = await handle.layer.read(this.name, this.#checked(key));
      const exists = document !== null;
      if (exists) handle.trail.hear(`has ${this.name}/${key}`, true);
      else await this.#give(handle, key, null); // which is all that there is to read
      return exists;
    });
  }

  /** Writes a whole value. It refuses to replace an object that the workflow has read: use update for that. */
  set(tx: Tx, key: string, value: Frozen<T>): Promise<void> {
    const [handle, taken] = [handleOf(tx, `await ${this.name}.set(tx, key, value)`), snapshot(value)];
    return this.#write(handle, "set", key, async (current, readings) => {
      if (taken === undefined || taken === null) throw new TypeError(`a record of ${this.name} cannot be ${String(taken)}: delete it instead`);
      if (readings.some(isObject)) {
        const advice = `write await ${this.name}.update(tx, key, { member: value }), or delete the record first`;
        throw new TypeError(`${this.name}/${key} has been read, and set would rewrite the members that you have not changed: ${advice}`);
      }
      await this.#requireAsRead(current, key, readings);
      const list = readings.find(Array.isArray);
      const known = list && (await this.#knownOf(key, list));
      if (hasUnknown(list, known)) throw wouldLoseMembers(`${this.name}/${key}`);
      const document = await this.#documentOf(key, taken);
      const kept = list && withStoredParts(document, list, known);
      return { document: asHistory(list && (await this.#readAlike(key, kept, document)) ? kept : document, handle.state.explained) };
    });
  }

  /** Writes the named members of a record that exists. The rest stay as they are stored, or absent. */
  update(tx: Tx, key: string, members: Members<T>): Promise<void> {
    const [handle, taken] = [handleOf(tx, `await ${this.name}.update(tx, key, { member: value })`), snapshot<unknown>(members)];
    return this.#write(handle, "update", key, async (current, readings) => {
      if (!isObject(taken)) throw new TypeError(`${this.name}.update takes a plain object of the members to write`);
      const unclear = Object.keys(taken).find((name) => taken[name] === undefined);
      if (unclear) throw new TypeError(`${unclear} is undefined in an update of ${this.name}/${key}: leave it out to keep it, or write null to clear it`);
      const now = await current();
      if (!isObject(now)) throw new TypeError(`${this.name}/${key} ${now === null ? "does not exist" : "is not an object"}, so it cannot be updated: use set`);
      for (const read of readings) {
        for (const name of Object.keys(taken)) this.#requireUnchanged(key, `its ${name}`, isObject(read) ? read[name] : undefined, now[name]);
      }
      const spelled = asHistory(await this.#membersOf(key, now, taken, readings.length > 0), handle.state.explained);
      const edit = (read: unknown) => ({ ...(read as object), ...spelled });
      return { document: edit(now), edit };
    });
  }

  /** Deletes a record if there is one. */
  delete(tx: Tx, key: string): Promise<void> {
    return this.#write(handleOf(tx, `await ${this.name}.delete(tx, key)`), "delete", key, async (current, readings) => {
      await this.#requireAsRead(current, key, readings);
      return { document: null };
    });
  }

  /**
   * Resolves with the records whose indexed field has a value, as in find(tx, { customer: "ada" }), in the order of their keys.
   * If another workflow changes the result before this one commits, even by adding a record, this one is repaired.
   */
  find(tx: Tx, where: Partial<T> | Record<string, never> = {}, { prefix = "", after = "", limit }: FindOptions = {}): Promise<Map<string, Frozen<T>>> {
    const handle = handleOf(tx, `await ${this.name}.find(tx, { field: value })`);
    return handle.read(`${this.name}.find`, async () => {
      if (limit !== undefined && !(Number.isInteger(limit) && limit >= 1)) throw new TypeError(`limit must be a whole number from 1, not ${limit}`);
      const rows = await handle.layer.find(this.name, { ...this.#condition(where), prefix, after, limit });
      return new Map(await Promise.all(rows.map(async ([key, document]) => [key, (await this.#give(handle, key, document))!] as const)));
    });
  }

  #condition(where: object): { field?: string; equals?: unknown } {
    const conditions = Object.entries(where);
    if (conditions.length === 0) return {};
    if (conditions.length > 1) throw new TypeError(`search ${this.name} by one of ${Object.keys(where).join(", ")}, and filter the result by the others`);
    const [[field, value]] = conditions;
    const equals = throughJson(value, field);
    if (!this.#index.includes(field)) throw new TypeError(`${this.name} has no index on ${field}: give app.records { index: ["${field}"] }`);
    if (["string", "boolean", "bigint"].includes(typeof equals) || Number.isInteger(equals)) return { field, equals };
    throw new TypeError(`${field} can be searched only for a string, an integer or a boolean, not for ${encode(value, field)}`);
  }

  #checked(key: string): string {
    if (typeof key !== "string") throw new TypeError(`a key of ${this.name} must be a string, not ${String(key)}`);
    if (!badKey.test(key) && Buffer.byteLength(`${this.name}/${key}`) <= maxResourceBytes) return key;
    const rule = `a key is segments separated by "/", none of them empty, "." or "..", with no control characters and at most ${maxResourceBytes - 1 - this.name.length} bytes`;
    throw new BadKey(`${JSON.stringify(key.slice(0, 100))} cannot be a key of ${this.name}: ${rule}`);
  }

  /** Notes a reading, and returns the caller's copy. */
  async #give(handle: TxHandle, key: string, document: unknown): Promise<Frozen<T> | undefined> {
    const resource = `${this.name}/${key}`;
    if (!handle.firstReadings.has(resource)) handle.firstReadings.set(resource, document);
    handle.readings.set(resource, document);
    handle.trail.hear(resource, document);
    const name = `the record ${resource}`;
    return document === null ? undefined : handle.state.copies.ofRecord<T>(await this.#load(name, document), name);
  }

  #load(what: string, document: unknown): Promise<T> {
    return parse(this.#schema, decode(encode(document, what))).catch((cause) => {
      throw new TypeError(`${what} does not fit its collection's schema: ${describe(cause)}`, { cause });
    });
  }

  /**
   * A write rests on its function's first reading of the record and on the workflow's last, which prepare must find unchanged:
   *
   *   the function reads a stock of 10     it calls a tool that takes 6     it writes 10 less 1, and would undo that
   */
  #write(handle: TxHandle, verb: string, key: string, prepare: Prepare): Promise<void> {
    return handle.lend(`${this.name}.${verb}`, async () => {
      const resource = `${this.name}/${this.#checked(key)}`;
      const first = handle.firstReadings.get(resource);
      const edited = await handle.layer.whole(handle.readings, async (layer, own) => {
        const last = own.last(resource);
        const readings = [first, last].filter((read) => read !== undefined);
        const sent = readings.length > 0 && handle.layer.isIrrevocable() ? await this.#writeIfUnchanged(layer, key, readings, prepare) : undefined;
        const { document, edit = () => document } = sent ?? (await prepare(() => layer.current(this.name, key), readings));
        if (!sent) layer.write({ collection: this.name, key, document });
        if (last !== undefined) own.set(resource, edit(last));
        else if (layer.hasFetched(resource) || handle.layer.chain.length > 1) handle.state.unseen.add(resource); // a search may overtake a write that is kept back
        return first === undefined ? undefined : edit(first);
      });
      if (edited !== undefined) handle.firstReadings.set(resource, edited);
    });
  }

  /** After a tool that may have changed the record, this checks it and writes it in one call, where a read and a write would be two. */
  async #writeIfUnchanged(layer: Layer, key: string, readings: unknown[], prepare: Prepare): Promise<Written | undefined> {
    const expect = layer.expectation(this.name, key);
    const written = expect === undefined ? undefined : await prepare(() => expect, readings).catch(() => undefined);
    if (!written || written.document === null) return undefined;
    return (await layer.writeIf(expect, { collection: this.name, key, document: written.document })) ? written : undefined;
  }

  async #requireAsRead(current: () => unknown, key: string, readings: unknown[]): Promise<void> {
    for (const read of readings) this.#requireUnchanged(key, "it", read, await current());
  }

  #requireUnchanged(key: string, what: string, read: unknown, now: unknown): void {
    if (sameJson(read, now)) return;
    const change = `${what} was read as ${encode(read, key).slice(0, 100)}, and is now ${encode(now, key).slice(0, 100)}`;
    throw new SluiceError("INVALID", `this write of ${this.name}/${key} could undo a change: ${change}. Read it and write it in a transactional function of their own`);
  }

  /** Returns what to store for a whole value. One that no later read could load, or would load as another, is refused now. */
  async #documentOf(key: string, value: unknown): Promise<unknown> {
    const path = `${this.name}/${key}`;
    const sent = throughJson(value, path);
    const back = await this.#load(`the new value of ${path}`, sent);
    // A member that the schema does not know is stored all the same. One that it drops although another choice
    // of a union has it is refused: in a union of { cents } and { cents, refundedBy }, a refund would read as a payment.
    const unknown = isObject(value) && isObject(back) ? Object.entries(value).filter(([name]) => !Object.hasOwn(back, name) && !mayKnow(this.#schema, sent, name)) : [];
    requireReadBack(value, unknown.length > 0 ? { ...Object.fromEntries(unknown), ...back } : back, path);
    const loaded = throughJson(back, path); // with its defaults, and with 7 for "7", as every read will have it
    return isObject(sent) && isObject(loaded) ? { ...sent, ...loaded } : loaded;
  }

  /** Returns as much of a stored record as its schema knows. */
  #knownOf(key: string, stored: unknown): Promise<any> {
    const path = `${this.name}/${key}`;
    return this.#load(path, stored).then((value) => throughJson(value, path), () => ({}));
  }

  /** Is documentOf for the members of an update. */
  async #membersOf(key: string, stored: Record<string, unknown>, members: Record<string, unknown>, wasRead: boolean): Promise<object> {
    const [path, names] = [`${this.name}/${key}`, Object.keys(members)];
    const nested = names.filter((name) => Object(stored[name]) === stored[name]);
    const known = nested.length > 0 ? await this.#knownOf(key, stored) : {};
    const lossy = nested.find((name) => hasUnknown(stored[name], known[name]));
    if (lossy) throw wouldLoseMembers(`${path}.${lossy}`);
    const back: any = await this.#load(`the new value of ${path}`, { ...stored, ...throughJson(members, path) });
    requireReadBack(members, { ...back }, path);
    const spelled = Object.fromEntries(names.map((name) => [name, throughJson(back[name], path)]));
    if (!wasRead) return spelled;
    const containers = nested.filter((name) => Array.isArray(stored[name]) || isObject(stored[name]));
    const kept = { ...spelled, ...Object.fromEntries(containers.map((name) => [name, withStoredParts(spelled[name], stored[name], known[name])])) };
    return (await this.#readAlike(key, { ...stored, ...kept }, { ...stored, ...spelled })) ? kept : spelled;
  }

  /** Checks withStoredParts, which a schema that sorts a list would mislead. */
  async #readAlike(key: string, a: unknown, b: unknown): Promise<boolean> {
    return sameJson(a, b) || sameJson(await this.#knownOf(key, a), await this.#knownOf(key, b));
  }
}

function wouldLoseMembers(path: string): TypeError {
  return new TypeError(`${path} has members that its schema here does not know, and this change would lose them: add them to the schema, or delete the record first`);
}

function requireReadBack(value: unknown, back: unknown, path: string): void {
  const changed = difference(value, back, path);
  if (changed) throw new TypeError(`${changed}: store what its schema makes of it, use a schema that leaves its own result as it is, and tell the choices of a union apart by a literal member`);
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
