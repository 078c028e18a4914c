// Decides whether a step is reused, and whether it is recorded. docs/durable.md has the rules.
//
// A step's code can read any variable, so its input is not trusted to be complete. But a run works its variables out from
// what it is given: the answers to its calls and questions, and its steps' results. So a step's key covers all of those.
import { AsyncLocalStorage } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import { digest, resultJsonOf } from "./assignment.js";
import type { OpenAttempt } from "./attempt.js";
import { currentTx, recordActivity } from "./current.js";
import { describe, SluiceError } from "./errors.js";
import { copy, decode, encode } from "./json.js";
import type { Run } from "./tx.js";

/** How a step may be reused. */
export interface StepOptions {
  // A pure step is not paid for again after an answer has changed; that gain was not measured. Steps are not pure by
  // default because one that uses anything but its input would commit a stale result. Mark a costly step whose input
  // has all that it uses. See journal/bugs/stale-step.md.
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

/** A step that has been called, and what earlier runs have left of it. */
interface Member {
  key: string;
  pure?: boolean;
  found?: StepResult;
  /** A result that came after others of its group, and their sum. */
  follower?: { after: string; result: StepResult };
}

/**
 * Steps that are called before any of them starts, as by one Promise.all. A step may have awaited any result that arrived during it.
 * So it is recorded only if those were the results of its own group, and its record says which they were. It is reused only if the very same results are.
 */
class Group {
  readonly members: Member[] = [];
  ended = 0; // counts the steps that have ended with a result which a later run will find
  results = 0n; // the sum of the digests of those

  /** Follows the order in which the steps ended. The record of a pure one does not say where it belongs. */
  findResults(): void {
    const followers = new Map(this.members.flatMap((member) => (member.follower ? [[member.follower.after, member]] : [])));
    let results = 0n;
    for (const pure of followers.size > 0 ? [false, true] : []) {
      for (const member of this.members) if (member.found && !!member.pure === pure) results += digestOf(member.key, member.found.token);
      for (let next; (next = followers.get(String(results))); ) {
        next.found = next.follower!.result;
        results += digestOf(next.key, next.found.token);
      }
    }
  }

  noteEnd({ key }: Member, { token }: StepResult): void {
    if (this.members.length === 1) return;
    this.ended++;
    this.results += digestOf(key, token);
  }
}

const lastMark = new AsyncLocalStorage<Mark>();
const enclosing = new AsyncLocalStorage<Running>();
const running = new WeakMap<Run, Set<Running>>();
const warned = new Set<string>(); // the names of steps whose events could not be recorded

/** An event, and the name of the function that its stream sends to. */
type Shown = [stream: string, event: unknown];

/** What has happened inside a step. */
interface Running {
  run: Run;
  hasInnerStep: boolean;
  /** The streams that a later run can find for it, by name. */
  streams: Map<string, Function>;
  shown: Shown[];
  /** It has streamed something that a later run could not send again. */
  unrepeatable?: boolean;
}

/** Keeps an event with the step that streams it. A retraction withdraws it, so a run that reuses the step must send it again. */
export function noteShown(run: Run, send: Function, event: unknown): void {
  const step = enclosing.getStore();
  if (!step || !running.get(run)?.has(step)) {
    // A socket's callback has no context of this run, or that of the step which opened it. It may or may not be working for another.
    if (currentTx() !== run || step?.run === run) for (const other of running.get(run) ?? []) other.unrepeatable = true;
    return;
  }
  try {
    step.shown.push([send.name, copy(event, "an event")]);
    step.unrepeatable ||= step.streams.get(send.name) !== send;
  } catch {
    step.unrepeatable = true;
  }
}

/** Leaves out the streams that share a name. Concurrent branches may open those in another order in the next run. */
function namedStreams(run: Run): Map<string, Function> {
  const all = [...run.streams.keys()];
  const counts = new Map<string, number>();
  for (const send of all) increment(counts, send.name);
  return new Map(all.filter((send) => counts.get(send.name) === 1).map((send) => [send.name, send]));
}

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
  #group?: Group; // the steps that have been called, of which none has started
  impure?: string; // the name of the latest step that is not pure

  constructor(
    private readonly run: Run,
    private readonly owner: OpenAttempt,
  ) {}

  /** Notes something that the run has been given. */
  give(source: string, content: string[]): void {
    this.#unsummed.push([source, String(increment(this.#givenCounts, source)), ...content]);
    this.#gifts++;
  }

  #digestOfGiven(): string {
    for (const parts of this.#unsummed.splice(0)) this.#given += digestOf(...parts);
    return this.#given.toString(16);
  }

  async call<T>({ name, input, fn, pure, isModelRequest }: StepCall<T>): Promise<T> {
    const { run, owner } = this;
    run.check();
    owner.stepped = true;
    if (!pure) this.impure = name;
    const spellInput = () => encode(input, `the input of step ${name}`);
    const [inputJson, afterCalls, gifts, path] = [spellInput(), run.calls.length, this.#gifts, `the result of step ${name}`];
    const identity = JSON.stringify(name) + inputJson;
    const occurrence = increment(this.#counts, identity);
    const key = pure ? `${occurrence}${identity}` : `${occurrence}${identity} ${this.#digestOfGiven()}`;
    const outer = enclosing.getStore();
    if (outer) outer.hasInnerStep = true; // skipping it would give the inner step's result to the next one like it
    const reusable = pure || this.#isUnambiguous(name, identity);
    const member: Member = { key, pure, found: reusable ? this.#recall(key) : undefined };
    if (reusable && !pure && !member.found) member.follower = this.#recallFollower(key);
    const [streams, recalled] = [namedStreams(run), member.found ?? member.follower?.result];
    const shown = recalled ? this.#recallShown(asShown(key, recalled)) : [];
    if (!shown?.every(([stream]) => streams.has(stream))) member.found = member.follower = undefined;
    if (member.found || member.follower) this.#reused.add(identity);
    const group = (this.#group ??= new Group());
    group.members.push(member);
    const deliver = ({ value, token }: StepResult, lasts: boolean, tookMs?: number) => {
      if (owner.details !== false) run.notedSteps.push({ name, inputJson, result: value, tookMs, afterCalls });
      this.give(identity, [token]);
      if (lasts) group.noteEnd(member, { value, token });
      return copy(value as T, path); // so that no run sees what another did to it
    };

    await null; // so that the calls and steps of the same Promise.all start before this one, and not during it
    run.checkAlive();
    if (this.#group === group) {
      this.#group = undefined;
      group.findResults();
    }
    if (member.found) {
      for (const [stream, event] of shown!) run.streams.get(streams.get(stream)!)!(copy(event, "an event"));
      return deliver(member.found, true);
    }
    const activity = recordActivity.getStore();
    const state = () => `${run.effects()} ${activity?.()}`;
    const [start, before] = [performance.now(), state()];
    const own: Running = { run, hasInnerStep: false, streams, shown: [] };
    if (!isModelRequest) running.set(run, (running.get(run) ?? new Set()).add(own));
    let value: T;
    try {
      value = copy(await (isModelRequest ? fn(run.signal) : enclosing.run(own, fn, run.signal)), path);
    } catch (error) {
      // A step that fails and is retried is then found at the first try in the next run.
      if (this.#counts.get(identity) === occurrence) this.#counts.set(identity, occurrence - 1);
      if (!isModelRequest) this.give(`raised ${identity}`, [describe(error)]);
      throw error;
    } finally {
      running.get(run)?.delete(own);
    }
    const tookMs = performance.now() - start;
    owner.slowestStepMs = Math.max(owner.slowestStepMs, tookMs);
    const quiet = state() === before && (pure || this.#gifts === gifts + group.ended) && !own.hasInnerStep;
    const resultJson = resultJsonOf(value);
    const result = { value, token: resultJson ?? randomUUID() };
    const keep = isModelRequest || (reusable && quiet && isStill(spellInput, inputJson) && this.#rememberShown(name, asShown(key, result), own));
    if (pure || group.ended === 0) return deliver(result, keep && this.#remember(name, key, result, resultJson), tookMs);
    const token = `["${group.results}"${result.token && ","}${result.token}]`;
    const record = { value: [String(group.results), value], token };
    return deliver(result, keep && this.#remember(name, asFollower(key), record, resultJson === undefined ? undefined : token), tookMs);
  }

  /**
   * Records what a step has streamed, ahead of its result, and reports whether that result may be recorded. In a submitted workflow it must be.
   * Otherwise a draft would be made anew after the answer to a question about it, and the person be asked for ever.
   */
  #rememberShown(name: string, key: string, { shown, unrepeatable }: Running): boolean {
    const json = resultJsonOf(shown);
    if (unrepeatable || (this.run.submitted && json === undefined)) {
      const advice = "stream plain JSON, call provisional before the step, give each stream's function a name of its own, and wrap a callback in bind inside the step";
      const message = `a later run cannot send the events of step ${name} again: ${advice}`;
      if (this.run.submitted) throw new SluiceError("INVALID", message);
      if (!warned.has(name)) process.emitWarning(`sluice: ${message}`);
      warned.add(name);
      return false;
    }
    if (shown.length === 0) return true;
    this.#remember(name, asMark(key), { value: undefined, token: "" }, ""); // the log may have room for the result, and not for the events
    return this.#remember(`${name}'s stream`, key, { value: [...shown], token: "" }, json);
  }

  /** Returns undefined if the step has streamed events that were not kept. */
  #recallShown(key: string): Shown[] | undefined {
    return (this.#recall(key)?.value as Shown[] | undefined) ?? (this.#recall(asMark(key)) ? undefined : []);
  }

  /** Such a record is ["sum",result], or ["sum"] for a result of undefined. */
  #recallFollower(key: string): Member["follower"] {
    const record = this.#recall(asFollower(key));
    if (!record) return undefined;
    const [after, value] = record.value as [string, unknown];
    return { after, result: { value, token: record.token.slice(`["${after}",`.length, -1) } };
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

function asFollower(key: string): string {
  return `${key} follower`;
}

function asShown(key: string, { token }: StepResult): string {
  return `${key} shown ${token}`;
}

function asMark(shownKey: string): string {
  return `${shownKey} mark`;
}

function digestOf(...parts: string[]): bigint {
  return BigInt(`0x${digest(...parts)}`);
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
