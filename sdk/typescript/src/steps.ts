// Decides whether a step is reused, and whether it is recorded. docs/durable.md has the rules.
//
// A step's code can read any variable, so its input is not trusted to be complete. But a run works its variables out from
// what it is given: the answers to its calls and questions, and its steps' results. So a step's key covers all of those.
import { AsyncLocalStorage } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import { digest, resultJsonOf } from "./assignment.js";
import type { OpenAttempt } from "./attempt.js";
import { recordActivity } from "./current.js";
import { describe, SluiceError } from "./errors.js";
import { copy, decode, encode } from "./json.js";
import type { Run } from "./tx.js";

/** How a step may be reused. */
export interface StepOptions {
  /** Promises that the step depends on nothing but its input, so that only the input is compared. */
  pure?: boolean;
}

/** A step's result, and the text that stands for it in later keys. */
export interface StepResult {
  value: unknown;
  token: string;
}

/** One call of a step. */
export interface StepCall<T> extends StepOptions {
  name: string;
  input: unknown;
  fn(signal: AbortSignal): T | Promise<T>;
  /** It is an adapter's request to a model, whose code is known to do nothing else. */
  isModelRequest?: boolean;
}

/** Stands for the call of a step. Each async branch has a chain of those that it is known to come after. */
interface Mark {
  run: symbol;
  previous?: Mark;
}

const lastMark = new AsyncLocalStorage<Mark>();
const enclosing = new AsyncLocalStorage<{ hasInnerStep: boolean }>();

/** The steps of one run. */
export class Steps {
  readonly #id = Symbol();
  readonly #counts = new Map<string, number>();
  readonly #marks = new Map<string, Mark>(); // the latest call of each name and input
  readonly #reused = new Set<string>();
  readonly #givenCounts = new Map<string, number>();
  readonly #unsummed: string[][] = [];
  #given = 0n; // the sum of the digests of all that the run has been given, so their order does not count
  #gifts = 0; // counts those
  #fresh = 0; // counts the steps that were not found, and have not ended
  #news = 0; // counts what the next run may be given otherwise, even if it has been given the same until now

  constructor(
    private readonly run: Run,
    private readonly owner: OpenAttempt,
  ) {}

  /** Notes something that the run has been given. */
  give(source: string, content: string[], isNews = true): void {
    this.#unsummed.push([source, String(increment(this.#givenCounts, source)), ...content]);
    this.#gifts++;
    if (isNews) this.#news++;
  }

  #digestOfGiven(): string {
    for (const parts of this.#unsummed.splice(0)) this.#given += BigInt(`0x${digest(...parts)}`);
    return this.#given.toString(16);
  }

  async call<T>({ name, input, fn, pure, isModelRequest }: StepCall<T>): Promise<T> {
    const { run, owner } = this;
    run.check();
    const spellInput = () => encode(input, `the input of step ${name}`);
    const [inputJson, afterCalls, gifts, news, path] = [spellInput(), run.calls.length, this.#gifts, this.#news, `the result of step ${name}`];
    const identity = JSON.stringify(name) + inputJson;
    const occurrence = increment(this.#counts, identity);
    const key = pure ? `${occurrence}${identity}` : `${occurrence}${identity} ${this.#digestOfGiven()}`;
    const outer = enclosing.getStore();
    if (outer) outer.hasInnerStep = true; // skipping it would give the inner step's result to the next one like it
    const reusable = pure || this.#isUnambiguous(name, identity);
    const found = reusable ? this.#find(key) : undefined;
    if (found) this.#reused.add(identity);
    else this.#fresh++;
    const deliver = ({ value, token }: StepResult, lasts: boolean, tookMs?: number) => {
      if (owner.details !== false) run.notedSteps.push({ name, inputJson, result: value, tookMs, afterCalls });
      this.give(identity, [token], !lasts);
      return copy(value as T, path); // so that no run sees what another did to it
    };

    await null; // so that the calls and steps of the same Promise.all start before this one, and not during it
    run.checkAlive();
    if (found) return deliver(found, true);
    const activity = recordActivity.getStore();
    const state = () => `${run.effects()} ${activity?.()}`;
    const [start, before, own] = [performance.now(), state(), { hasInnerStep: false }];
    let value: T;
    try {
      value = copy(await (isModelRequest ? fn(run.signal) : enclosing.run(own, fn, run.signal)), path);
    } catch (error) {
      // A step that fails and is retried is then found at the first try in the next run.
      if (this.#counts.get(identity) === occurrence) this.#counts.set(identity, occurrence - 1);
      if (!isModelRequest) this.give(`raised ${identity}`, [describe(error)]);
      throw error;
    } finally {
      this.#fresh--;
    }
    const tookMs = performance.now() - start;
    owner.slowestStepMs = Math.max(owner.slowestStepMs, tookMs);
    const quiet = state() === before && (pure || this.#news === news) && !own.hasInnerStep;
    const keep = isModelRequest || (reusable && quiet && isStill(spellInput, inputJson));
    const resultJson = resultJsonOf(value);
    const result = { value, token: resultJson ?? randomUUID() };
    return deliver(result, keep && this.#remember(name, pure || this.#gifts === gifts ? key : accompanied(key), result, resultJson), tookMs);
  }

  /**
   * A step is accompanied if another's result arrived during it. It may have awaited that result.
   * So it is not reused while another step is being run anew, whose record may have been lost, or its input changed.
   */
  #find(key: string): StepResult | undefined {
    return this.#recall(key) ?? (this.#fresh > 0 ? undefined : this.#recall(accompanied(key)));
  }

  /**
   * Steps with one name and input are told apart by their order, which is no use between concurrent branches.
   * Branches A and B each call step "think" with their own closure. In the next run B comes first, and would get
   * A's result. So once two branches have called such a step, the workflow does not reuse it.
   */
  #isUnambiguous(name: string, identity: string): boolean {
    const [previous, last, warning] = [lastMark.getStore(), this.#marks.get(identity), `0${identity}`];
    const mark = { run: this.#id, previous: previous?.run === this.#id ? previous : undefined };
    lastMark.enterWith(mark);
    this.#marks.set(identity, mark);
    if (this.#recall(warning)) return false;
    if (!last || follows(mark, last)) return true;
    this.#remember(name, warning, { value: true, token: "" }, "true");
    if (this.#reused.has(identity)) {
      // The earlier run had only come to one of them.
      this.owner.life.cancel(new SluiceError("UNAVAILABLE", `two branches called step ${name} with one input, and one may have had the other's result`, true));
    }
    return false;
  }

  #recall(key: string): StepResult | undefined {
    const own = this.owner.steps.get(key);
    const token = own ? undefined : this.owner.job.assignment?.recorded.get(digest(key));
    return token === undefined ? own : { value: token === "" ? undefined : decode(token), token };
  }

  /** Reports whether every later run will find the result. */
  #remember(name: string, key: string, result: StepResult, resultJson: string | undefined): boolean {
    const { assignment } = this.owner.job;
    this.owner.steps.set(key, result);
    if (!assignment) return true;
    const recorded = assignment.record(name, digest(key), resultJson);
    if (recorded) this.owner.advance();
    return recorded;
  }
}

export function increment(counts: Map<string, number>, key: string): number {
  const count = (counts.get(key) ?? 0) + 1;
  counts.set(key, count);
  return count;
}

function accompanied(key: string): string {
  return `${key} accompanied`;
}

function follows(mark: Mark, other: Mark): boolean {
  let earlier = mark.previous;
  while (earlier && earlier !== other) earlier = earlier.previous;
  return earlier === other;
}

function isStill(spellInput: () => string, inputJson: string): boolean {
  try {
    return spellInput() === inputJson;
  } catch {
    return false;
  }
}
