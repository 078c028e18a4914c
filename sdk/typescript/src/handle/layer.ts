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

export class Layer {
  /** By resource, its last write of each record, whether or not that has been sent. */
  readonly written = new Map<string, Write>();
  /** The workflow's layer, those between, and this one. */
  readonly chain: readonly Layer[];
  /** Its function has thrown. */
  dropped = false;
  /** Each change in the whole run of which the gateway hears late or never, in order. All its layers share the list. */
  readonly #unseenChanges: { by: Layer; write?: Write }[];
  readonly #began: { calls: number; changes: number }; // how many the run had made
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
    this.#unseenChanges = parent ? parent.#unseenChanges : [];
    this.#began = { calls: run.calls.length, changes: this.#unseenChanges.length };
    this.#documents = parent ? parent.#documents : new Documents(run);
    this.#mayRepeat = repeat ? run.calls.length : parent ? parent.#mayRepeat : 0;
  }

  /** Lists its effects that stand, or still may. */
  effects(): Effect[] {
    return this.#effects.filter(({ call }) => !call || this.run.mayHaveChanged(call));
  }

  /** Tells the gateway that a model has asked again for this layer's function, and what the run has done since that began. */
  reportRepeat(tool: string, difference?: string): void {
    const [own, since] = [new Set(this.#effects.map(({ call }) => call)), this.run.calls.slice(this.#began.calls)];
    const excusedCalls = since.filter((call) => call.forRecords || own.has(call)).map((call) => call.index);
    const other = this.#unseenChanges.slice(this.#began.changes).find(({ by }) => !by.chain.some((layer) => layer === this || layer.dropped));
    const unseen = difference ?? (other && (other.write ? `the record ${other.write.collection}/${other.write.key}` : "what is to follow the commit"));
    if (!unseen && excusedCalls.length === since.length) return;
    this.run.skipped.push({ tool, fromCall: this.#began.calls, afterCalls: this.run.calls.length, excusedCalls, unseenChanges: unseen ? [unseen] : [] });
  }

  /** Reports whether an error of its function ends the workflow. */
  isIrrevocable(): boolean {
    return this.chain.length === 1 || this.effects().length > 0;
  }

  addEffect(effect: Effect): void {
    if (!effect.call) this.#unseenChanges.push({ by: this });
    for (const layer of this.chain.slice(1)) layer.#effects.push(effect);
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
    this.#unseenChanges.push({ by: this, write });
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
    this.#unseenChanges.push({ by: this, write });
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

  /** Lays the writes that are kept back over what the gateway finds. */
  async find(collection: string, { field, equals, prefix, after, limit }: Search): Promise<[key: string, document: unknown][]> {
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

function matches({ field, equals, prefix, after }: Search, key: string, document: unknown): boolean {
  if (document === null || !key.startsWith(prefix) || compareKeys(key, after) <= 0) return false;
  return field === undefined || (isObject(document) && sameJson(document[field], equals));
}
