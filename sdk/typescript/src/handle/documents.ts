// The records that the gateway has for one run, as JSON. Each is asked for once, and again after a tool that may have changed it.
import { CallError } from "../errors.js";
import type { Call, Run } from "../run/run.js";
import { decodeStored, encode } from "../values/json.js";

const pageSize = 1000; // the most records that one call finds

/** A record's JSON, or null if there is no such record. */
export interface Write {
  collection: string;
  key: string;
  document: unknown;
}

export interface Search {
  field?: string;
  equals?: unknown;
  prefix: string;
  after: string;
  limit?: number;
}

export class Documents {
  readonly #known = new Map<string, { document: unknown; call: Call }>(); // by resource, with the call that read or wrote it
  readonly #changedAt = new Map<string, number>(); // by collection or "*", the index of the last tool that may have changed it
  #wroteAt = -1; // the index of the last write of a record

  constructor(private readonly run: Run) {}

  /** Reports whether a write has been sent since the gateway last said what a record holds. */
  mayMissATrigger(collection: string, key: string): boolean {
    return (this.#known.get(`${collection}/${key}`)?.call.index ?? Infinity) <= this.#wroteAt;
  }

  has(resource: string): boolean {
    return this.#known.has(resource);
  }

  /** Returns undefined if only the gateway knows. */
  peek(collection: string, key: string): unknown {
    const known = this.#known.get(`${collection}/${key}`);
    const changedAt = Math.max(this.#changedAt.get(collection) ?? -1, this.#changedAt.get("*") ?? -1);
    return known && known.call.index > changedAt ? known.document : undefined;
  }

  /** Returns a record that may have changed since it was known, for a put with `expect`. */
  expectation(collection: string, key: string): unknown {
    const isOfUse = this.peek(collection, key) === undefined;
    return isOfUse ? this.#known.get(`${collection}/${key}`)?.document : undefined;
  }

  noteChange(collection: string, { index }: Call): void {
    this.#changedAt.set(collection, Math.max(index, this.#changedAt.get(collection) ?? -1));
  }

  async load(collection: string, key: string): Promise<void> {
    const call = this.#start(`${collection}.get`, { key });
    this.#note({ collection, key, document: await this.#stored(call) }, call);
  }

  async find(collection: string, search: Search): Promise<Map<string, unknown>> {
    const found = new Map<string, unknown>();
    for (let { after, limit: wanted = Infinity } = search; wanted > 0; wanted -= pageSize) {
      const limit = Math.min(wanted, pageSize);
      const call = this.#start(`${collection}.find`, { ...search, after, limit });
      const rows: { key: string; value: unknown }[] = await this.#stored(call);
      for (const { key, value: document } of rows) {
        found.set(key, document);
        if (!this.#changedAt.has("*")) this.#note({ collection, key, document }, call); // a search sees none of the run's SQL statements
      }
      if (rows.length < limit) break;
      after = rows.at(-1)!.key;
    }
    return found;
  }

  /** Starts a write. `stored` rejects if the gateway does not take it. */
  store(write: Write): { call: Call; stored: Promise<void> } {
    const { collection, key, document } = write;
    const call = document === null ? this.#start(`${collection}.delete`, { key }) : this.#start(`${collection}.put`, { key, value: document });
    this.#wroteAt = call.index;
    this.#note(write, call);
    const stored = this.run.answer(call).then(({ error }) => {
      if (!error) return;
      this.noteChange(collection, call);
      throw error;
    });
    return { call, stored };
  }

  /** Resolves with the call, unless it has written nothing. */
  async storeIf(expect: unknown, write: Write): Promise<Call | undefined> {
    const call = this.#start(`${write.collection}.put`, { key: write.key, value: write.document, expect });
    this.#wroteAt = call.index;
    const { error, json } = await this.run.answer(call);
    if (error instanceof CallError) throw error;
    this.#note(error ? { ...write, document: decodeStored(json) } : write, call);
    return error ? undefined : call;
  }

  async #stored(call: Call): Promise<any> {
    const { error, json } = await this.run.answer(call);
    if (error) throw error;
    return decodeStored(json);
  }

  #start(tool: string, args: object): Call {
    return this.run.start({ tool, argumentsJson: encode(args, tool), mayRepeat: Infinity, forRecords: true });
  }

  #note({ collection, key, document }: Write, call: Call): void {
    const resource = `${collection}/${key}`;
    if (call.index > (this.#known.get(resource)?.call.index ?? -1)) this.#known.set(resource, { document, call });
  }
}
