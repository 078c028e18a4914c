// One call of a transactional function: the records that it has been given, and the writes that follow from them.
// Nothing is written until the function returns, so that an exception can drop its writes. Its reads go to the
// gateway at once, and stay in the run's footprint in either case.
//
// A tool may use the same records, as an add does. So a collection's writes are sent ahead of such a call, and a record
// is read again after one. A write that was based on a value which the call has replaced is an error:
//
//   the function reads a stock of 10     it calls a tool that takes 6     it sets the buyer, and would write back 10
import { AsyncLocalStorage } from "node:async_hooks";
import { setImmediate as nextTurn } from "node:timers/promises";
import { Callbacks } from "./callbacks.js";
import { type Activation, activations, beforeCall, currentTx, recordActivity, startedCalls } from "./current.js";
import { mayKnow } from "./defaults.js";
import { describe, howToWait, leftBehindError, SluiceError } from "./errors.js";
import { copy, decode, encode, sameValue } from "./json.js";
import { parse, type Schema } from "./schema.js";
import { watchMembers } from "./setters.js";
import { Copies } from "./sharing.js";
import { keepTimes } from "./times.js";
import type { Call, Run, Seen } from "./tx.js";
import { excusedIfLeftBehind } from "./unhandled.js";
import { difference, isObject, keepUnknown } from "./values.js";

const pageSize = 1000; // the most records that one call finds

/** What a unit needs to know of a collection. */
export interface Kind {
  readonly name: string;
  readonly schema: Schema<any, unknown>;
  readonly index: readonly string[];
}

/** A record as the function has it. Every read of its key returns the same object. */
interface Slot {
  kind: Kind;
  key: string;
  value: unknown; // undefined if there is no such record
  stored?: string; // the value's state when it was read, unless it has been set since
  original?: unknown; // the record's JSON as the run last saw it, with any members that the schema does not know
  users?: readonly Activation[]; // the functions within which all its uses have been, once it has had one
  orphaned?: { by: Activation; state: string }; // while only a function that has thrown has had it
  blind?: boolean; // the function has set it without having read it
  times?: [field: string, loaded: Date][]; // the indexed times that are stored in a spelling which a search misses
  assigned?: Map<string, string[]>; // the paths of the members that have been assigned since a tool may have changed the record
}

/** A record as it was at some moment. Its function may go on changing the object while a write is prepared. */
interface Write {
  slot: Slot;
  value: unknown;
  json: string;
  state: string;
  assignedTimes: string[];
}

export interface Search {
  field?: string;
  equals?: unknown;
  prefix: string;
  after: string;
  limit?: number;
}

export class Unit {
  /** How its function has ended. */
  ending?: "returned" | "threw";
  readonly #inProgress = new Map<Promise<unknown>, string>(); // its nested functions and its reads, with their names
  readonly #reads: Promise<unknown>[] = [];
  /** The error of a nested function, after which the writes cannot be trusted. */
  failure?: { error: unknown };
  #slots = new Map<string, Slot>(); // by resource
  #uses = 0;
  readonly #watched = new Map<Slot, { by: Activation; state: string }>(); // the records that must not change any more
  /** What the schemas of its nested functions have made of its records. */
  readonly copies = new Copies();
  readonly #sent: Promise<PromiseSettledResult<unknown>[]>[] = []; // its writes, and the reads that guard them
  readonly #overtaken = new Map<string, Promise<unknown>>(); // by resource, a read just before a call that went ahead of its write
  readonly #written = new Map<string, [count: number, state: string]>(); // by resource, how many writes have been sent, and the last
  readonly #replaced = new Map<string, Member[]>(); // by resource, what its functions have seen and a tool has then changed
  #sending?: Promise<void>; // while writes are being sent ahead of a call
  readonly #objections: (() => void)[] = []; // each throws if the writes must not be sent
  readonly #exposed = new Set<Slot>(); // the records that its functions held during a call that may have changed them
  readonly #unwatch: (() => void)[] = [];
  readonly #assignmentGuards: Promise<PromiseSettledResult<unknown>[]>[] = [];

  constructor(
    readonly run: Run,
    readonly name: string,
    readonly calls: Call[], // those of its outermost function
  ) {}

  /** Comes before each read. Code that a nested function has left behind may finish a look-up, whose error nobody would handle. */
  useToRead(): this {
    return this.ending ? this.use() : this;
  }

  /** Comes before each other use. Code that its function has left behind would get only a part of its work written. */
  use(): this {
    if (!this.ending) {
      this.run.refuseIfLeftBehind();
      return this;
    }
    const error = leftBehindError(this.name);
    if (this.ending === "returned" && !this.run.leftBehindBy()) this.run.abort(error);
    throw excusedIfLeftBehind(this.run, error);
  }

  /** Counts some work as in progress until it has settled. */
  async during<T>(name: string, work: Promise<T>): Promise<T> {
    this.#inProgress.set(work, name);
    try {
      return await work;
    } finally {
      this.#inProgress.delete(work);
    }
  }

  #read<T>(name: string, work: Promise<T>): Promise<T> {
    this.#reads.push(work);
    return this.run.leftBehindBy() ? work : this.during(name, work);
  }

  /**
   * Follows a nested function's error. Code that it has left behind can change an object without asking anybody. So a record that only it
   * has had must not change until other code reads it, and the rest must not change if such code is known to be running.
   * Each record keeps its object. A cache may hold that, and would go stale if the other functions were given a new one.
   */
  disown(threw: Activation, isRunning: boolean): void {
    for (const slot of this.#slots.values()) {
      if (slot.stored !== undefined && slot.users?.includes(threw)) slot.orphaned ??= { by: threw, state: stateOf(slot) };
      else if (isRunning && (slot.users || slot.stored === undefined || this.#written.has(resource(slot.kind, slot.key)))) this.#watch(slot, threw);
    }
  }

  /**
   * Comes before each callback of code that a nested function has left behind, and returns what follows that callback.
   * A refused transfer's credit waits for an exchange rate, and then adds to an account that the caller holds too.
   * There is no limit to the comparisons. A pooled connection's callbacks count as those of the function that opened it, for as long as others use it.
   */
  oversee(threw: Activation): (() => void) | undefined {
    const slots = [...this.#slots.values()];
    const state = () => this.#failIfThrows(threw, () => slots.map(stateOf).join("\n")) ?? "";
    const before = state();
    return () => {
      if (state() !== before) this.failure ??= threw.failure;
    };
  }

  /** A value that is half changed has no state to compare. */
  #failIfThrows<T>(threw: Activation, look: () => T): T | undefined {
    try {
      return look();
    } catch {
      this.failure ??= threw.failure;
      return undefined;
    }
  }

  #watch(slot: Slot, threw: Activation): void {
    if (!this.#watched.has(slot)) this.#watched.set(slot, { by: threw, state: stateOf(slot) });
  }

  /** Lists the records that its functions have. */
  values(): unknown[] {
    return [...this.#slots.values()].map((slot) => slot.value);
  }

  #handOut(kind: Kind, key: string, isShown = true): unknown {
    const [slot, callers, threw] = [this.#slots.get(resource(kind, key)), activations.getStore() ?? [], this.run.leftBehindBy()];
    if (!slot) return undefined;
    if (isShown) this.copies.noteRead(slot.value);
    if (!threw) this.#reclaim(slot);
    else if (!slot.users && slot.stored !== undefined) slot.orphaned = { by: threw, state: slot.stored };
    if (!threw || !slot.users) slot.users = callers.filter((caller) => slot.users?.includes(caller) ?? true);
    return slot.value;
  }

  /** Lets a record change again that only a failed function has had, unless it has changed already. */
  #reclaim(slot: Slot): void {
    if (!slot.orphaned) return;
    const { by, state } = slot.orphaned;
    slot.orphaned = undefined;
    if (this.#failIfThrows(by, () => stateOf(slot)) === state) return;
    const what = `${resource(slot.kind, slot.key)} was changed through an object that only ${by.name} had read, and that threw "${describe(by.failure!.error)}"`;
    this.failure ??= { error: new TypeError(`${what}: read the record again after the error, and then change it`, { cause: by.failure!.error }) };
  }

  /** Throws the error of a nested function if the writes may hold a part of that function's work. */
  check(): void {
    for (const slot of this.#slots.values()) if (slot.orphaned && stateOf(slot) !== slot.orphaned.state) this.#reclaim(slot);
    if (this.failure) throw this.failure.error;
    for (const [slot, { by, state }] of this.#watched) if (stateOf(slot) !== state) throw by.failure!.error;
    for (const objection of this.#objections) objection();
    this.copies.refuseChanges();
  }

  /** Aborts if the function has returned in the middle of its work, as between a debit and its credit. */
  async close(): Promise<void> {
    this.ending = "returned";
    const [left] = this.#inProgress.values();
    await Promise.allSettled(this.#reads); // an abort would reject a read that nobody awaits, and Node would end the process
    if (left) this.run.abort(new SluiceError("INVALID", `${this.name} returned before it had awaited ${left}: ${howToWait}`));
    await nextTurn(); // code that was not awaited may have just been given a record, and be about to change it
  }

  /**
   * Changes with every use of a record, even of one that needs no call, and with every change in place.
   * A step that has used records must not be remembered. A repair would skip its writes, or keep what it had read.
   */
  activity(): string {
    return `${this.#uses} ${this.#sent.length} ${this.writes()}`;
  }

  /** Returns something that is equal to an earlier result only if the same would be written. To send a write does not change it. */
  writes(): string {
    try {
      const writes = new Map(this.#written);
      for (const slot of this.#changed()) countWrite(writes, slot, stateOf(slot));
      return JSON.stringify([...writes.keys()].sort().map((name) => [name, writes.get(name)]));
    } catch {
      return `a value is half changed, after ${++this.#uses} uses`;
    }
  }

  /** isShown is false if the function only learns whether there is such a record. */
  async get(kind: Kind, key: string, isShown = true): Promise<unknown> {
    this.#uses++;
    if (this.#sending) await this.#read(`a read of ${kind.name}`, this.#sending);
    if (!this.#slots.has(resource(kind, key)) || this.#mayBeOutdated(kind, key)) await this.#read(`a read of ${kind.name}`, this.#load(kind, key));
    return this.#handOut(kind, key, isShown);
  }

  /** Reports whether a tool may have changed a record since the run saw it. Any of the run's code may call one. */
  #mayBeOutdated(kind: Kind, key: string): boolean {
    const seen = this.run.documents.get(resource(kind, key));
    const changesIt = (call: Call) => !call.fromUnit && covers(this.run.collectionOf(call) ?? "*", kind) && this.run.mayHaveChanged(call);
    return !!seen && this.run.calls.slice(seen.index + 1).some(changesIt);
  }

  #load(kind: Kind, key: string): Promise<void> {
    const { index, value } = this.run.callForUnit(`${kind.name}.get`, { key });
    return value.then((document) => this.#adopt(kind, key, { document, index }));
  }

  async #adopt(kind: Kind, key: string, seen: Seen): Promise<void> {
    const name = resource(kind, key);
    const isNews = () => !this.#slots.has(name) || !isSame(this.run.documents.get(name)?.document, seen.document);
    const fresh = isNews() ? await readSlot(kind, key, seen.document) : undefined;
    const [slot, earlier] = [this.#slots.get(name), this.run.documents.get(name)];
    if (slot && (!earlier || earlier.index > seen.index)) return; // it has been read or set meanwhile
    if (fresh && !slot) this.#slots.set(name, fresh);
    else if (fresh && slot && isNews()) this.#replace(slot, fresh);
    this.run.documents.set(name, seen);
  }

  /** Follows a tool's change of a record. The object that the function has must not change any more. */
  #replace(slot: Slot, fresh: Slot): void {
    const name = resource(slot.kind, slot.key);
    if (slot.blind) return void (slot.original &&= fresh.original);
    const refuseIfChanged = () => {
      if (stateOf(slot) !== slot.stored) throw overwrites(name);
    };
    refuseIfChanged();
    this.#objections.push(refuseIfChanged);
    this.copies.noteReplaced(slot.value, fresh.value);
    this.#replaced.set(name, [...(this.#replaced.get(name) ?? []), ...changedMembers(decode(jsonOf(slot)), decode(jsonOf(fresh)))]);
    this.#slots.set(name, fresh);
  }

  /** Nobody can see from which object a new one was made. One that puts back what a tool has changed is taken to come from the old one. */
  #refuseIfItUndoes(slot: Slot, value: unknown): void {
    const name = resource(slot.kind, slot.key);
    if (value === undefined) this.#replaced.delete(name);
    const members = this.#replaced.get(name);
    if (!members || value === slot.value) return;
    const [now, next] = [decode(jsonOf(slot)), decode(encode(value, name))];
    if (!members.some(({ path, old }) => isSame(memberAt(next, path), old) && !isSame(memberAt(now, path), old))) return;
    throw new SluiceError("INVALID", `${overwrites(name).message}. To put an old value back on purpose, assign it in place, or delete the record before you set it`);
  }

  set(kind: Kind, key: string, given: unknown): void {
    this.#uses++;
    const earlier = this.#slots.get(resource(kind, key));
    if (earlier) this.#reclaim(earlier);
    if (earlier) this.#refuseIfItUndoes(earlier, given);
    if (earlier) this.#exposed.delete(earlier);
    const otherRecords = () => [...this.#slots.values()].filter((slot) => slot !== earlier).map((slot) => slot.value);
    const value = this.copies.toStore(given, earlier?.value, resource(kind, key), otherRecords);
    const original = earlier ? earlier.original : this.run.documents.get(resource(kind, key))?.document; // an earlier function may have read it
    // It is written even if it equals what was read, since it may add members that were read as defaults.
    this.#slots.set(resource(kind, key), { kind, key, value, original: value === undefined ? undefined : original, blind: !earlier || earlier.blind });
  }

  /** Lays the function's own writes over what the gateway finds, which has those of the run's earlier functions. */
  find(kind: Kind, search: Search): Promise<Map<string, unknown>> {
    return this.#read(`a search of ${kind.name}`, this.#find(kind, search));
  }

  async #find(kind: Kind, search: Search): Promise<Map<string, unknown>> {
    if (this.#sending) await this.#sending;
    const own = new Map(this.#changed().filter((slot) => slot.kind.name === kind.name).map((slot) => [slot.key, slot]));
    const documents = await Promise.all([...own.values()].map((slot) => (search.field === undefined ? slot.value : documentOf(writeOf(slot)))));
    const keys = [...own.keys()].filter((key, i) => matches(search, key, documents[i]));
    let wanted = (search.limit ?? Infinity) + own.size; // each of its own writes may hide a record that is found
    for (let after = search.after; wanted > 0; wanted -= pageSize) {
      const limit = Math.min(wanted, pageSize);
      // A search sees none of the run's SQL statements, so what it finds is as old as the first of them.
      const statement = this.run.calls.find((call) => (this.run.collectionOf(call) ?? "*") === "*" && this.run.mayHaveChanged(call));
      const { index, value: page } = this.run.callForUnit<{ key: string; value: unknown }[]>(`${kind.name}.find`, { ...search, after, limit });
      const rows = await page;
      for (const { key, value } of rows.filter((row) => !own.has(row.key))) {
        if (!this.#slots.has(resource(kind, key)) || this.#mayBeOutdated(kind, key)) await this.#adopt(kind, key, { document: value, index: statement ? statement.index - 1 : index });
        keys.push(key);
      }
      if (rows.length < limit) break;
      after = rows.at(-1)!.key;
    }
    const found = keys.sort(compareKeys).slice(0, search.limit);
    return new Map(found.map((key) => [key, this.#handOut(kind, key)] as const).filter(([, value]) => value !== undefined));
  }

  #changed(): Slot[] {
    return [...this.#slots.values()].filter((slot) => stateOf(slot) !== slot.stored);
  }

  /** Sends the writes that a call must see, since it may use the same records. Calls keep their order. */
  beforeCall(call: Call): Promise<void> | undefined {
    if (this.ending) return undefined;
    const collection = this.run.collectionOf(call);
    const writes = collection ? [...this.#slots.values()].filter((slot) => covers(collection, slot.kind) && (this.#sending || !isAsStored(slot))).map(writeOf) : [];
    if (!this.#sending && writes.length === 0) return undefined;
    const send = () => this.#send(writes.filter(({ slot, state }) => state !== slot.stored)); // an earlier call may have sent some
    const sent = this.#sending?.then(send) ?? send();
    const end = () => void (this.#sending === sending && (this.#sending = undefined));
    const sending: Promise<void> = sent.then(end, end);
    this.#sending = sending;
    return sent;
  }

  /**
   * Reads each record that the function has only set, if other code is about to call a tool that may change it.
   * The writes cannot go first, since that call may be a sibling's, and the function may yet throw and drop them.
   */
  beforeAnyCall(call: Call): void {
    if (!this.ending && this.run.mayHaveChanged(call)) this.#watchAssignments(this.run.collectionOf(call) ?? "*");
    if ((currentUnit() === this && !this.ending) || !this.run.mayHaveChanged(call)) return;
    for (const [name, { kind, key, blind }] of this.#slots) {
      if (!blind || this.#overtaken.has(name) || !covers(this.run.collectionOf(call) ?? "*", kind)) continue;
      this.#overtaken.set(name, this.#peek(kind, key));
    }
  }

  /** Comes before a call that may change a collection. If that takes 6 of a stock of 10, to assign 10 to the old object changes nothing that stateOf could see. */
  #watchAssignments(collection: string): void {
    this.#guardAssignments(collection);
    for (const slot of this.#slots.values()) if (covers(collection, slot.kind)) this.#exposed.add(slot);
    for (const slot of this.#exposed) {
      const report = (path: string[]) => {
        this.#uses++;
        (slot.assigned ??= new Map()).set(JSON.stringify(path), path);
      };
      if (covers(collection, slot.kind)) watchMembers(slot.value, resource(slot.kind, slot.key), report, this.#unwatch);
    }
  }

  /** An assignment that has changed nothing is not written, so the record must have that value already. It is read before anything else can change it. */
  #guardAssignments(collection: string): void {
    for (const slot of this.#exposed) {
      if (!slot.assigned || !covers(collection, slot.kind) || !isAsStored(slot)) continue;
      const [{ kind, key, original }, paths, held] = [slot, [...slot.assigned.values()], decode(jsonOf(slot))];
      slot.assigned = undefined;
      const guard = async (document: unknown) => {
        if (isSame(document, original)) return;
        const now = decode(jsonOf(await readSlot(kind, key, document)));
        if (paths.some((path) => !isSame(memberAt(now, path), memberAt(held, path)))) throw overwrites(resource(kind, key));
      };
      this.#assignmentGuards.push(Promise.allSettled([this.#peek(kind, key).then(guard)]));
    }
  }

  /** Follows its function's end. A run cannot commit with an unawaited read, even one that an error has made needless. */
  async end(): Promise<void> {
    this.run.beforeAnyCall = undefined;
    for (const unwatch of this.#unwatch) unwatch();
    await Promise.allSettled([...this.#overtaken.values(), ...this.#assignmentGuards]);
  }

  async #send(changed: Write[]): Promise<void> {
    if (changed.length === 0) return;
    const latest = ({ kind, key }: Slot) => this.#slots.get(resource(kind, key))!; // it may have been set again since
    const prepare = async (write: Write) => {
      const document = await documentOf(write);
      return { ...write, document, needsGuard: !latest(write.slot).blind || (await dependsOnOriginal(write, document)) };
    };
    const writes = await Promise.all(changed.map(prepare));
    this.run.refuseIfLeftBehind();
    this.#guardAssignments("*");
    const calls: Promise<unknown>[] = [];
    for (const { slot, state, document, needsGuard } of writes) {
      const { kind, key } = slot;
      if (needsGuard && this.#mayBeOutdated(kind, key)) calls.push(this.#guard(kind, key));
      if (this.#overtaken.has(resource(kind, key))) calls.push(this.#guardOvertaken(kind, key));
      const write = () => (document === null ? this.run.callForUnit(`${kind.name}.delete`, { key }) : this.run.callForUnit(`${kind.name}.put`, { key, value: document }));
      const { index, value } = startedCalls.run(this.calls, write); // it is not the effect of a nested function that happens to be running
      countWrite(this.#written, slot, state);
      calls.push(value);
      this.run.documents.set(resource(kind, key), { document, index });
      Object.assign(slot, { stored: state, original: document, blind: false, assigned: undefined });
      Object.assign(latest(slot), { original: latest(slot).original && document, blind: false });
    }
    this.#sent.push(Promise.allSettled(calls));
  }

  /** Reads a record just before it is written, and fails unless it is as the run last saw it. */
  async #guard(kind: Kind, key: string): Promise<void> {
    const { document } = this.run.documents.get(resource(kind, key))!;
    if (!isSame(await this.#peek(kind, key), document)) throw overwrites(resource(kind, key));
  }

  /** Fails if a call that went ahead of a record's write has changed that record. */
  async #guardOvertaken(kind: Kind, key: string): Promise<void> {
    const reads = [this.#overtaken.get(resource(kind, key)), this.#peek(kind, key)];
    this.#overtaken.delete(resource(kind, key));
    const [before, now] = await Promise.all(reads);
    if (!isSame(before, now)) throw overtaken(resource(kind, key));
  }

  #peek(kind: Kind, key: string): Promise<unknown> {
    return this.run.callForUnit(`${kind.name}.get`, { key, queue: false }).value;
  }

  /** Sends the writes. If only some of them are taken, guardEffects keeps the run from committing. */
  async flush(): Promise<void> {
    if (this.#sending) await this.#sending;
    for (const slot of this.#changed().filter(({ kind, key, blind }) => blind && this.#mayBeOutdated(kind, key))) {
      const write = writeOf(slot);
      if (await dependsOnOriginal(write, await documentOf(write))) await this.#load(slot.kind, slot.key); // for the members that its schema does not know
    }
    await this.#send(this.#changed().map(writeOf));
    this.#guardAssignments("*");
    for (const sent of (await Promise.all([...this.#assignmentGuards, ...this.#sent])).flat()) {
      if (sent.status === "rejected") throw sent.reason;
    }
  }
}

function countWrite(writes: Map<string, [count: number, state: string]>, { kind, key }: Slot, state: string): void {
  const [count = 0] = writes.get(resource(kind, key)) ?? [];
  writes.set(resource(kind, key), [count + 1, state]);
}

function covers(collection: string, kind: Kind): boolean {
  return collection === "*" || collection === kind.name;
}

function isSame(a: unknown, b: unknown): boolean {
  return sameValue(encode(a ?? null, "a record"), encode(b ?? null, "a record"));
}

interface Member {
  path: string[];
  old: unknown;
}

function changedMembers(old: unknown, now: unknown, path: string[] = []): Member[] {
  if (!isObject(old) || !isObject(now)) return isSame(old, now) ? [] : [{ path, old }];
  return Object.keys({ ...old, ...now }).flatMap((name) => changedMembers(memberAt(old, [name]), memberAt(now, [name]), [...path, name]));
}

function memberAt(document: unknown, path: string[]): unknown {
  return path.reduce((part, name) => ((isObject(part) || Array.isArray(part)) && Object.hasOwn(part, name) ? Reflect.get(part, name) : undefined), document);
}

function isAsStored(slot: Slot): boolean {
  try {
    return stateOf(slot) === slot.stored;
  } catch {
    return false; // it is half changed
  }
}

/** Reports whether what is to be stored may have a part of the record as the run last saw it. */
async function dependsOnOriginal(write: Write, document: unknown): Promise<boolean> {
  const { slot } = write;
  return !slot.blind || (!!slot.original && !isSame(document, await documentOf({ ...write, slot: { ...slot, original: undefined } })));
}

function overwrites(resource: string): SluiceError {
  const advice = "read the record again after the call, and change what that returns";
  return new SluiceError("INVALID", `a tool has changed ${resource} since it was read, and a write of the old value would undo that: ${advice}`);
}

function overtaken(resource: string): SluiceError {
  const advice = "call the tool in the function's own code, in a job that has `bind`, or after the function has returned";
  return new SluiceError("INVALID", `code outside a transactional function has changed ${resource}, which that function had set, and the function's write would undo that: ${advice}`);
}

function resource(kind: Kind, key: string): string {
  return `${kind.name}/${key}`;
}

async function readSlot(kind: Kind, key: string, document: unknown): Promise<Slot> {
  const value = document === null ? undefined : await checked(kind, `the record ${resource(kind, key)}`, copy(document, key));
  const loaded = kind.index.map((field) => [field, memberAt(value, [field]), memberAt(document, [field])] as const);
  const times = loaded.flatMap<[string, Date]>(([field, time, text]) => (time instanceof Date && time.toJSON() !== text ? [[field, time]] : []));
  const slot: Slot = { kind, key, value, original: document, times };
  return { ...slot, stored: stateOf(slot) };
}

/** Returns a text that is equal to an earlier one only if the value has not changed. Two classes may have the same JSON. */
function stateOf(slot: Slot): string {
  return `${jsonOf(slot)} ${classesIn(slot.value, "")}${assignedTimes(slot)}`;
}

/** A search must find a time that has been assigned, even if it equals the one that was read. */
function assignedTimes({ value, times = [] }: Slot): string[] {
  return times.filter(([field, loaded]) => memberAt(value, [field]) !== loaded).map(([field]) => field);
}

function classesIn(value: unknown, path: string): string[] {
  if (Array.isArray(value) || isObject(value)) return Object.entries(value).flatMap(([name, part]) => classesIn(part, `${path}.${name}`));
  return typeof value === "object" && value ? [`${path}:${value.constructor?.name}`] : [];
}

function jsonOf({ kind, key, value }: Slot): string {
  return encode(value, resource(kind, key));
}

function writeOf(slot: Slot): Write {
  return { slot, json: jsonOf(slot), state: stateOf(slot), value: detach(slot.value), assignedTimes: assignedTimes(slot) };
}

/** Copies a value's plain objects, lists and dates. An instance of any other class must stay one. */
function detach(value: unknown): unknown {
  if (Array.isArray(value)) return value.map(detach);
  if (isObject(value)) return Object.fromEntries(Object.entries(value).map(([name, member]) => [name, detach(member)]));
  return value instanceof Date && value.constructor === Date ? new Date(value) : value;
}

/** Returns what to store. A value that no later read could load, or would load as another, is refused now. */
async function documentOf({ slot, value, json, assignedTimes }: Write): Promise<unknown> {
  const { kind, key, original } = slot;
  const [path, sent] = [resource(kind, key), decode(json)];
  if (sent === null) return null;
  const back = await checked(kind, `the new value of ${path}`, decode(json));
  // A member that the schema does not know is stored all the same. One that it drops although another choice
  // of a union has it is refused: in a union of { cents } and { cents, refundedBy }, a refund would read as a payment.
  const unknown = isObject(value) && isObject(back) ? Object.entries(value).filter(([name]) => !Object.hasOwn(back, name) && !mayKnow(kind.schema, sent, name)) : [];
  const changed = difference(value, unknown.length > 0 ? { ...Object.fromEntries(unknown), ...(back as object) } : back, path);
  if (changed) throw new TypeError(`${changed}: store what its schema makes of it, use a schema that leaves its own result as it is, and tell the choices of a union apart by a literal member`);
  const loaded = decode(encode(back, path)); // with its defaults, and with 7 for "7", as every read will have it
  const document = isObject(sent) && isObject(loaded) ? { ...sent, ...loaded } : loaded;
  const asRead = (read: unknown) => [read, decode(encode(read, path))];
  const [before, known] = original ? await parse(kind.schema, decode(encode(original, path))).then(asRead, () => []) : [original, original];
  const merged = keepUnknown(original, known, document, path);
  const readsBack = (candidate: unknown) => parse(kind.schema, decode(encode(candidate, path))).then((read) => sameValue(encode(read, path), encode(loaded, path)), () => false);
  const withItsTimes = async (candidate: unknown) => {
    const kept = keepTimes(original, known, candidate, before);
    const searched = slot.stored === undefined ? kind.index : assignedTimes; // a search must find the value that has been set
    if (isObject(kept) && isObject(candidate)) for (const field of searched) if (Object.hasOwn(candidate, field)) kept[field] = candidate[field];
    return encode(kept, path) !== encode(candidate, path) && (await readsBack(kept)) ? kept : candidate;
  };
  if (sameValue(encode(merged, path), encode(loaded, path)) || sameValue(encode(merged, path), encode(sent, path)) || (await readsBack(merged))) return withItsTimes(merged);
  // The schema takes a member that it does not give back, such as a field's old name, which would undo this write.
  if (isObject(merged) && isObject(loaded)) {
    let kept = Object.fromEntries(Object.keys(loaded).map((name) => [name, merged[name]]));
    for (const [name, member] of Object.entries(merged)) {
      if (!Object.hasOwn(kept, name) && (await readsBack({ ...kept, [name]: member }))) kept = { ...kept, [name]: member };
    }
    if (await readsBack(kept)) return withItsTimes(kept);
  }
  throw new TypeError(`${path} has members that would make it read as another value: delete the record before you set it`);
}

function checked(kind: Kind, what: string, document: unknown): Promise<unknown> {
  return parse(kind.schema, document).catch((cause) => {
    throw new TypeError(`${what} does not fit its collection's schema: ${describe(cause)}`, { cause });
  });
}

/** Is the cluster's order, that of UTF-8. JavaScript's own compares UTF-16, which differs beyond U+FFFF. */
function compareKeys(a: string, b: string): number {
  return Buffer.compare(Buffer.from(a), Buffer.from(b));
}

function matches({ field, equals, prefix, after }: Search, key: string, value: unknown): boolean {
  if (value === undefined || !key.startsWith(prefix) || compareKeys(key, after) <= 0) return false;
  return field === undefined || (isObject(value) && sameValue(encode(value[field], field), encode(equals, field)));
}

/**
 * A queue of functions. Frameworks call tools side by side, and two functions that each
 * read a record and then wrote it would lose an update within one workflow.
 */
interface Queue {
  last?: Promise<unknown>;
}

const queues = new WeakMap<Run, Queue>();
const current = new AsyncLocalStorage<{ unit: Unit; nested: Queue }>();

const callbacks: Callbacks = new Callbacks(() => {
  const [unit, enclosing = []] = [current.getStore()?.unit, activations.getStore()];
  if (!unit || enclosing.length < 2) return undefined; // it is no nested function's
  return () => {
    const threw = enclosing.find(({ run, failure }) => run === unit.run && failure);
    return threw && !unit.failure && callbacks.areObservedFor(unit) ? unit.oversee(threw) : undefined;
  };
});

/** Returns the unit of the transactional function that is running. It may have ended, if its function has left work behind. */
export function currentUnit(): Unit | undefined {
  const unit = current.getStore()?.unit;
  return unit?.run === currentTx() ? unit : undefined; // a workflow that the function runs has no part in it
}

/** Runs a transactional function, once the run's earlier ones have ended. */
export function runAsUnit<T>(run: Run, name: string, body: () => T | Promise<T>): Promise<T> {
  const store = current.getStore();
  const caller = store?.unit.run === run ? store : undefined;
  const queue = caller?.nested ?? queues.get(run) ?? {};
  if (!caller) queues.set(run, queue);
  const calls: Call[] = [];
  const result = Promise.resolve(queue.last).then(() => {
    const unit = caller?.unit ?? new Unit(run, name, calls);
    const own: Activation = { run, name };
    // Only the body has the activation, so that what the SDK does after its error is not taken for code that it has left behind.
    const activated = () => activations.run([...(caller ? activations.getStore()! : []), own], body);
    const guarded = () => guardEffects(run, own, calls, () => (caller ? runNested(unit, own, activated) : runAlone(unit, activated)));
    const outcome = current.run({ unit, nested: {} }, guarded);
    return caller ? outcome : outcome.finally(() => unit.end());
  });
  let ended = false;
  const end = () => void (ended = true);
  queue.last = result.then(end, end);
  const mayChange = () => !ended || calls.some((call) => run.mayHaveChanged(call));
  return run.track(name, caller ? caller.unit.during(name, result) : result, mayChange);
}

async function runAlone<T>(unit: Unit, body: () => T | Promise<T>): Promise<T> {
  let value: T;
  unit.run.beforeAnyCall = (call) => unit.beforeAnyCall(call);
  try {
    value = await recordActivity.run(
      () => unit.activity(),
      () => beforeCall.run((run, call) => (run === unit.run ? unit.beforeCall(call) : undefined), body),
    );
    unit.check();
    await unit.close();
  } catch (error) {
    unit.ending ??= "threw";
    throw error;
  } finally {
    callbacks.release(unit);
  }
  unit.check(); // code that was left behind may have run meanwhile
  await unit.flush();
  return value;
}

/**
 * A nested function shares its caller's objects, and the caller may be running too. So nobody can tell
 * whose a change is, and if the nested function throws after one, the outermost function's writes all go.
 */
async function runNested<T>(unit: Unit, own: Activation, body: () => T | Promise<T>): Promise<T> {
  const before = unit.writes();
  try {
    unit.use();
    callbacks.observeFor(unit);
    const value = await body();
    unit.use(); // its writes have gone if its caller has thrown meanwhile, so its calls must go too
    return value;
  } catch (error) {
    own.failure = { error };
    const isRunning = unit.run.hasWorkOf(own);
    await nextTurn(); // code that it has left behind may have just been answered, and be about to change a record
    if (unit.writes() !== before) unit.failure ??= { error };
    else unit.disown(own, isRunning);
    throw error;
  }
}

/**
 * Ends the workflow with a function's error, even if that is caught, once the function has called a tool that
 * changes something. Otherwise its mail would go out, and the order that the mail confirms would be dropped.
 */
async function guardEffects<T>(run: Run, own: Activation, calls: Call[], body: () => Promise<T>): Promise<T> {
  try {
    return await startedCalls.run(calls, body);
  } catch (error) {
    own.failure = { error };
    if (calls.some((call) => run.mayHaveChanged(call))) run.declined ??= { error };
    throw error;
  } finally {
    startedCalls.getStore()?.push(...calls);
  }
}
