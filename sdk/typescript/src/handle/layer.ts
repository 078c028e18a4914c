// A function happens whole or not at all. Its record writes stay in a layer, which joins its caller's when it returns, and is dropped
// if it throws. What has left the layer cannot be dropped: the mail would go out, and the order that it confirms would not be stored.
// So an error after that ends the workflow.
import { Turns } from "../context.js";
import type { Answer } from "../run/answer.js";
import type { Call, Run } from "../run/run.js";
import { isObject, sameJson } from "../values/json.js";
import { Documents, type Search, type Write } from "./documents.js";
import { Readings } from "./readings.js";
import { needed, Unsent } from "./unsent.js";

/** Something that has left a layer: a call, or with none, a submission or a function for after the commit. */
export interface Effect {
  call?: Call;
}

/** last is the key at which it has reached its limit. */
type MadeSearch = Search & { last?: string };

export class Layer {
  /** By resource, its last write of each record, whether or not that has been sent. */
  readonly written = new Map<string, Write>();
  /** What its code has been given, even in a function that then threw: each record's last JSON by resource, and each search. */
  readonly seen = { records: new Map<string, Write>(), searches: [] as { collection: string; search: MadeSearch }[] };
  /** Each write of a record in the whole run, in order. All its layers share the list. */
  readonly runsWrites: { by: Layer; write: Write }[];
  /** How many calls and writes the run had made when its function returned. */
  ended = { calls: 0, writes: 0 };
  /** The workflow's layer, those between, and this one. */
  readonly chain: readonly Layer[];
  /** Its function has thrown. */
  dropped = false;
  readonly #unsent = new Unsent();
  readonly #effects: Effect[] = [];
  readonly #documents: Documents;
  readonly #mayRepeat: number; // as in Call
  // The branches of tx.all share a layer. Two functions that each read a record and then wrote it would lose an update.
  readonly #turns = new Turns((earlier) => this.run.waitFor(earlier));

  /** The workflow's own layer has no parent, and keeps no write back. */
  constructor(
    readonly run: Run,
    parent?: Layer,
    repeat = false,
  ) {
    this.chain = parent ? [...parent.chain, this] : [this];
    this.runsWrites = parent?.runsWrites ?? [];
    this.#documents = parent ? parent.#documents : new Documents(run);
    this.#mayRepeat = repeat ? run.calls.length : parent ? parent.#mayRepeat : 0;
  }

  /** Lists its effects that stand, or still may. */
  effects(): Effect[] {
    return this.#effects.filter(({ call }) => !call || this.run.mayHaveChanged(call));
  }

  /** Lists the indexes of its calls of tools, whatever came of them. */
  toolCalls(): number[] {
    return this.#effects.flatMap(({ call }) => (call && !call.forRecords ? [call.index] : []));
  }

  /** Lists its calls of the tools that may read or change a collection. */
  toolCallsOn(collection: string): Call[] {
    const calls = this.toolCalls().map((index) => this.run.calls[index]);
    return calls.filter((call) => this.#uses(call, collection));
  }

  #uses(call: Call, collection: string): boolean {
    // Only its answer says which collection an unlisted tool uses.
    const listed = this.run.collectionOf(call.tool);
    const guess = listed === "*" && call.answer && !this.run.listed(call.tool) ? "" : listed;
    return [collection, "*"].includes(call.answer?.collection || guess);
  }

  /** Reports whether an error of its function ends the workflow. */
  isIrrevocable(): boolean {
    return this.chain.length === 1 || this.effects().length > 0;
  }

  addEffect(effect: Effect): void {
    for (const layer of this.chain.slice(1)) layer.#effects.push(effect);
  }

  addSeen(record: Write): void {
    for (const { seen } of this.chain.slice(1)) seen.records.set(`${record.collection}/${record.key}`, record);
  }

  /** Gives body a layer above this one, and readings that go on from its caller's. With repeat, its calls may be the same as earlier ones. */
  whole<T>(callers: Readings, body: (layer: Layer, readings: Readings) => Promise<T>, repeat = false): Promise<T> {
    return this.#turns.take(async () => {
      const [layer, readings] = [new Layer(this.run, this, repeat), new Readings(callers)];
      try {
        const value = await body(layer, readings);
        if (this.chain.length === 1) await layer.#send("*");
        this.#unsent.add(layer.#unsent.take("*"));
        for (const [resource, write] of layer.written) this.written.set(resource, write);
        callers.learn(readings);
        layer.ended = { calls: this.run.calls.length, writes: this.runsWrites.length };
        return value;
      } catch (error) {
        layer.dropped = true;
        if (layer.isIrrevocable()) this.run.decline(error);
        else this.#keepReadings(callers, readings);
        throw error;
      }
    });
  }

  /** Takes over what only a failed function has read, as it is without its writes. Its error may hold the value. */
  #keepReadings(callers: Readings, failed: Readings): void {
    for (const resource of failed.resources()) {
      const slash = resource.indexOf("/");
      const document = this.#peek(resource.slice(0, slash), resource.slice(slash + 1));
      if (document !== undefined && callers.last(resource) === undefined) callers.set(resource, document);
    }
  }

  /** Calls a tool. The writes of any collection that it may use go ahead of it. */
  async call(tool: string, argumentsJson: string, repeat: boolean): Promise<Answer> {
    const collection = this.run.collectionOf(tool);
    const isFree = !collection || (this.#turns.isFree && this.chain.every((layer) => layer.#unsent.last.size === 0));
    if (isFree) return this.#callNow(tool, argumentsJson, repeat);
    const { answer } = await this.#turns.take(async () => {
      await this.#send(collection).catch((error) => this.run.decline(error)); // a write is lost that its function has taken for done
      return { answer: this.#callNow(tool, argumentsJson, repeat) };
    });
    return answer;
  }

  async #callNow(tool: string, argumentsJson: string, repeat: boolean): Promise<Answer> {
    const call = this.run.start({ tool, argumentsJson, mayRepeat: repeat ? Infinity : this.#mayRepeat });
    const noteChange = (collection?: string) => collection && this.run.mayHaveChanged(call) && this.#documents.noteChange(collection, call);
    this.addEffect({ call });
    noteChange(this.run.collectionOf(tool));
    const answer = await this.run.answer(call);
    noteChange(call.answer?.collection); // the client's list may be out of date
    return answer;
  }

  /** Sends the writes that it and its callers have kept back, of one collection or of "*". */
  async #send(collection: string): Promise<void> {
    const answers: Promise<void>[] = [];
    for (const layer of this.chain) {
      for (const write of needed(layer.#unsent.take(collection), this.run.owner.job.link.recordsInDatabase)) {
        const { call, stored } = this.#documents.store(write);
        layer.addEffect({ call });
        answers.push(stored);
      }
    }
    for (const answer of await Promise.allSettled(answers)) if (answer.status === "rejected") throw answer.reason;
  }

  write(write: Write): void {
    this.#unsent.add([write]);
    this.written.set(`${write.collection}/${write.key}`, write);
    this.runsWrites.push({ by: this, write });
  }

  /** Reports whether a tool may have changed any record, from the call with some index on. */
  toolMayHaveChangedRecords(start: number): boolean {
    return this.run.calls.slice(start).some((call) => !call.forRecords && this.run.mayHaveChanged(call));
  }

  /** Is the same for one collection, or with "*" for a statement. */
  toolMayHaveChanged(collection: string, start: number): boolean {
    return this.run.calls.slice(start).some((call) => !call.forRecords && this.run.mayHaveChanged(call) && this.#uses(call, collection));
  }

  /** Returns what a record was before a tool that may have changed it, or undefined if that is not how it stands. */
  expectation(collection: string, key: string): unknown {
    return this.#keptBack(collection, key) ? undefined : this.#documents.expectation(collection, key);
  }

  /** Sends a write at once, and resolves with false if the record was not as expected. */
  async writeIf(expect: unknown, write: Write): Promise<boolean> {
    const call = await this.#documents.storeIf(expect, write);
    if (!call) return false;
    this.addEffect({ call });
    this.written.set(`${write.collection}/${write.key}`, write);
    this.runsWrites.push({ by: this, write });
    return true;
  }

  hasFetched(resource: string): boolean {
    return this.#documents.has(resource);
  }

  /** Resolves with a record's JSON as this layer has it, or with null. */
  async current(collection: string, key: string): Promise<unknown> {
    for (;;) {
      const document = this.#peek(collection, key);
      if (document !== undefined) return document;
      await this.#documents.load(collection, key);
    }
  }

  /** As `current`, for a value that code will see. A write may have fired a trigger, of which only the gateway can know. */
  async read(collection: string, key: string): Promise<unknown> {
    if (!this.#keptBack(collection, key) && this.#documents.mayMissATrigger(collection, key)) await this.#documents.load(collection, key);
    return this.current(collection, key);
  }

  #peek(collection: string, key: string): unknown {
    const write = this.#keptBack(collection, key);
    return write ? write.document : this.#documents.peek(collection, key);
  }

  #keptBack(collection: string, key: string): Write | undefined {
    return this.chain.map((layer) => layer.#unsent.last.get(`${collection}/${key}`)).findLast((write) => write);
  }

  async find(collection: string, search: Search): Promise<[key: string, document: unknown][]> {
    const found = await this.wouldFind(collection, search);
    const last = found.length === search.limit ? found.at(-1)?.[0] : undefined;
    for (const { seen } of this.chain.slice(1)) seen.searches.push({ collection, search: { ...search, last } });
    return found;
  }

  /** Lays the writes that are kept back over what the gateway finds. */
  async wouldFind(collection: string, { field, equals, prefix, after, limit }: Search): Promise<[key: string, document: unknown][]> {
    const search = { field, equals, prefix, after, limit };
    const own = this.chain.flatMap((layer) => [...layer.#unsent.last.values()]).filter((write) => write.collection === collection);
    const found = await this.#documents.find(collection, { ...search, limit: (search.limit ?? Infinity) + own.length }); // each write may hide a record
    for (const { key, document } of own) {
      if (matches(search, key, document)) found.set(key, document);
      else found.delete(key);
    }
    return [...found].sort(([a], [b]) => compareKeys(a, b)).slice(0, search.limit);
  }
}

/** Is the cluster's order, that of UTF-8. JavaScript's own compares UTF-16, which differs beyond U+FFFF. */
function compareKeys(a: string, b: string): number {
  return Buffer.compare(Buffer.from(a), Buffer.from(b));
}

export function matches({ field, equals, prefix, after, last }: MadeSearch, key: string, document: unknown): boolean {
  if (last !== undefined && compareKeys(key, last) > 0) return false;
  if (document === null || !key.startsWith(prefix) || compareKeys(key, after) <= 0) return false;
  return field === undefined || (isObject(document) && sameJson(document[field], equals));
}
