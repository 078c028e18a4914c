// Records steps, and finds them again in a later run. docs/durable.md has the rules.
import { describe, SluiceError } from "../errors.js";
import { digest } from "../link/assignment.js";
import type { Run } from "../run/run.js";
import { decode, encode } from "../values/json.js";
import { addedMembers, parseWhole } from "../values/outline.js";
import type { Schema } from "../values/schema.js";
import { encodeResult } from "../values/values.js";

/** What a step's function is given after its input. */
export interface StepContext<Event = unknown> {
  /** Streams an event, which must be JSON. A run that reuses the step is sent its events again. */
  readonly emit: (event: Event) => void;
  /** Fires when the attempt is over. */
  readonly signal: AbortSignal;
}

/** One call of a step. */
export interface Step {
  name: string;
  inputJson: string;
  pure: boolean;
  fn: (context: StepContext) => unknown;
  emit?: (event: any) => void;
  /** Returns what its caller is given for a result, and throws if that is not of this release's shape. */
  load?: (result: unknown) => Promise<unknown>;
  /** Is given a function which makes a submitted workflow's next try run the step again. */
  onResult?: (forget: () => void) => void;
}

const forgotten = "null"; // takes the place of a step's record

/**
 * A sequence of a run's code, which is the workflow's own or a branch of tx.all, and the answers that it has had.
 * It names steps and questions by their place in that sequence, so branches may overtake each other in the next run.
 */
export class Trail {
  readonly #places = new Map<string, number>();
  readonly #sources = new Map<string, number>();
  readonly #unsummed: (Trail | [source: string, content: unknown])[] = []; // a run with only pure steps never hashes them
  #sum = 0n; // a sum, since reads may be answered in any order

  constructor(
    private readonly path = "",
    private readonly parent?: Trail,
  ) {}

  /** Notes an answer, whose content is JSON that nothing will change. */
  hear(source: string, content: unknown): void {
    this.#unsummed.push([source, content]);
  }

  /** Stands for all the answers so far. */
  heard(): bigint {
    return this.#ownSum() + (this.parent?.heard() ?? 0n);
  }

  #ownSum(): bigint {
    for (const item of this.#unsummed.splice(0)) {
      if (item instanceof Trail) this.#sum += item.#ownSum();
      else this.#sum += BigInt(`0x${digest(this.path, item[0], String(increment(this.#sources, item[0])), encode(item[1], item[0]))}`);
    }
    return this.#sum;
  }

  /** Names the next occurrence of something. */
  place(identity: string): string {
    return `${this.path}${(this.#places.get(identity) ?? 0) + 1}${identity}`;
  }

  pass(identity: string): void {
    increment(this.#places, identity);
  }

  fork(count: number): Trail[] {
    const place = this.place("/");
    this.pass("/");
    return Array.from({ length: count }, (_, branch) => new Trail(`${place}${branch}/`, this));
  }

  join(branches: Trail[]): void {
    for (const branch of branches) this.#unsummed.push(branch);
  }
}

function increment(counts: Map<string, number>, key: string): number {
  const count = (counts.get(key) ?? 0) + 1;
  counts.set(key, count);
  return count;
}

/** Resolves with a copy of a step's result, from its record or else from its function. */
export async function runStep(run: Run, trail: Trail, step: Step): Promise<any> {
  const place = new Place(run, trail, step);
  const load = async (record: string) => (step.load ? step.load(decode(record)[1]) : decode(record)[1]);
  const { found } = place;
  const reuse = async (record: string) => {
    const [value, [, result, added = []]] = [await load(record), decode(record)];
    return addedMembers(result, value).every((path) => added.includes(path)) ? { record, value } : undefined;
  };
  const reused = found === undefined ? undefined : await reuse(found).catch(() => undefined);
  if (reused) for (const event of decode(reused.record)[0]) step.emit?.(event);
  let record = reused?.record ?? (await produce(run, place, step));
  const value = reused ? reused.value : await load(record);
  if (!reused) {
    // The record lists the defaults that its own release gives it. Any other is of a member that the step had not heard of.
    const added = step.load ? addedMembers(decode(record)[1], value) : [];
    if (added.length > 0) record = `${record.slice(0, -1)},${JSON.stringify(added)}]`;
    place.store(record);
  }
  step.onResult?.(() => place.forget());
  place.leave(record, step.load ? decode(record)[1] : value);
  return value;
}

/**
 * Returns a step's load. A submitted workflow's records outlive their release, and the next may have renamed cents to amount.
 * Only a schema can tell, so a step that has none may return only text there.
 */
export function loaderFor(name: string, schema: Schema<any, unknown> | undefined, submitted: boolean): Step["load"] {
  if (schema) return (result) => parseWhole(schema, result).catch((cause) => Promise.reject(new TypeError(`the result of step ${name} does not fit its schema: ${describe(cause)}`, { cause })));
  if (!submitted) return undefined;
  return async (result) => {
    if (typeof (result ?? "") === "string") return result;
    throw new TypeError(`step ${name} returns more than a string, and another release may be given its record: give it a schema, as in { result: z.object({ … }) }`);
  };
}

/**
 * Where a step's record is kept. A step may read a global that the run has set, so unless it is pure its key covers every answer so far.
 * One that fails never leaves its place, so the next run finds its retry at once.
 */
export class Place {
  /** What an earlier run has recorded here. */
  readonly found?: string;
  readonly #identity: string;
  readonly #key: string;
  readonly #afterCalls: number;
  readonly #start = performance.now();
  #tookMs?: number;

  constructor(
    private readonly run: Run,
    private readonly trail: Trail,
    private readonly step: Pick<Step, "name" | "inputJson" | "pure">,
  ) {
    const { owner } = run;
    [this.#identity, this.#afterCalls] = [JSON.stringify(step.name) + step.inputJson, run.calls.length];
    this.#key = `step ${trail.place(this.#identity)} ${step.pure ? "" : trail.heard()}`;
    refuseInSnapshot(run, `step ${step.name}`);
    owner.stepped = true;
    const kept = owner.steps.get(this.#key) ?? owner.job.assignment?.recall(digest(this.#key));
    this.found = kept === forgotten ? undefined : kept;
  }

  /** Runs the step's own work. */
  async work<T>(fn: () => T): Promise<Awaited<T>> {
    this.run.runningSteps++;
    try {
      const result = await fn();
      if (this.run.owner.life.over) this.run.check(); // it may have been cut short by its signal
      return result;
    } finally {
      this.run.runningSteps--;
    }
  }

  store(record: string): void {
    const { owner } = this.run;
    this.#tookMs = performance.now() - this.#start;
    owner.slowestStepMs = Math.max(owner.slowestStepMs, this.#tookMs);
    owner.steps.set(this.#key, record);
    if (!owner.job.assignment) return;
    owner.job.assignment.record(this.step.name, digest(this.#key), record);
    owner.advance();
  }

  forget(): void {
    this.run.owner.job.assignment?.record(this.step.name, digest(this.#key), forgotten);
  }

  /** Ends the step. told stands for all that its caller has been given. */
  leave(told: string, result: unknown): void {
    const { name, inputJson } = this.step;
    this.trail.pass(this.#identity);
    this.trail.hear(this.#identity, told);
    if (this.run.owner.details !== false) this.run.notedSteps.push({ name, inputJson, resultJson: encode(result, name), tookMs: this.#tookMs, afterCalls: this.#afterCalls });
  }
}

export function refuseInSnapshot(run: Run, what: string): void {
  if (run.owner.job.caller) run.refuse(`${what} was called in a snapshot, which may only read: return what it needs, and call it afterwards`);
}

/** Calls a step's function, and returns its record: [events, result], or [events] if the result is undefined. */
async function produce(run: Run, place: Place, { name, fn, emit }: Step): Promise<string> {
  run.leaveFence();
  const events: string[] = [];
  let ended = false;
  const context: StepContext = {
    signal: run.owner.life.signal,
    emit(event) {
      if (ended) throw new SluiceError("INVALID", `step ${name} has ended, so it cannot emit: await its stream inside it`);
      events.push(encodeResult(event ?? null, `an event of step ${name}`));
      emit?.(decode(events.at(-1)!));
    },
  };
  const result = await place.work(async () => {
    try {
      return await fn(context);
    } finally {
      ended = true;
    }
  });
  return `[[${events.join()}]${result === undefined ? "" : `,${encodeResult(result, `the result of step ${name}`)}`}]`;
}
