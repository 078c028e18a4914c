// What some code knows of records: each as it was last read, with that code's writes since.
//
// The functions of tx.all each have their own. If they shared them, both could read 10, and the first one's 9 would pass for the second one's reading.
let moments = 0;

export class Readings {
  readonly #own = new Map<string, { document: unknown; moment: number }>(); // by resource

  constructor(private readonly caller?: Readings) {}

  /** Returns undefined if neither this code nor its callers have read the record. */
  last(resource: string): unknown {
    const own = this.#own.get(resource);
    return own ? own.document : this.caller?.last(resource);
  }

  set(resource: string, document: unknown): void {
    this.#own.set(resource, { document, moment: ++moments });
  }

  resources(): Iterable<string> {
    return this.#own.keys();
  }

  /** Takes over what a function that it has called has read, since that may have returned the values. */
  learn(called: Readings): void {
    for (const [resource, reading] of called.#own) if (reading.moment > (this.#own.get(resource)?.moment ?? 0)) this.#own.set(resource, reading);
  }
}
