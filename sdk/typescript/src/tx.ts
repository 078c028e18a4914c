import { setImmediate as nextTurn } from "node:timers/promises";
import { digest } from "./assignment.js";
import { Latch } from "./context.js";
import { type Activation, activations, beforeCall, startedCalls } from "./current.js";
import { AbortedError, CallError, describe, fromWire, leftBehindError, RefusedError, SluiceError } from "./errors.js";
import type { Fingerprint } from "./fingerprint.js";
import * as pb from "./gen/sluice_pb.js";
import type { NotedStep } from "./history.js";
import { decode, decodeReturned, encode, sameValue } from "./json.js";
import { increment, type StepCall, type StepOptions, Steps } from "./steps.js";
import type { Stream } from "./stream.js";
import { type Schedule, submitRequest } from "./submissions.js";
import { type Signature, Transcript } from "./transcript.js";
import type { OpenAttempt } from "./attempt.js";
import { requireAdapter } from "./unadapted.js";
import { excusedIfLeftBehind, trackUnhandled } from "./unhandled.js";
import { Work } from "./work.js";
import type { Attempt } from "./workflow.js";

/**
 * Stands for the result of a held call, which does not exist until after the commit.
 * Put it in the arguments of a later held call of the same run, as a value or inside
 * a string, and Sluice fills it in on delivery.
 */
export class Placeholder {
  constructor(private readonly text: string) {}

  /** Stands for one part of the result, such as "reference" or "price.amount". */
  ref(path: string): string {
    return `${this.text.slice(0, -2)}.${path}}}`;
  }

  toString(): string {
    return this.text;
  }

  toJSON(): string {
    return this.toString();
  }
}

/** All that a call was told. */
export interface Answer {
  kind: "OK" | "HELD" | "REFUSED" | "FAILED";
  /** The value as Sluice sent it. */
  json: string;
  error?: RefusedError | CallError;
  /** The call's place in its run, from 0. */
  index: number;
  /** The requests to a service that the call waited for. */
  waits: { answered: boolean; elapsedUs: number; serviceUs: number }[];
  /** The SDK answered, in a repair, without asking a gateway. */
  fromTranscript: boolean;
}

/** A call of the last run that would be answered differently now. */
export interface Change {
  index: number;
  tool: string;
  argumentsJson: string;
  /** One plain sentence, for a model to read. */
  description: string;
}

/** How to make one call. */
export interface CallOptions {
  /**
   * Aborts the attempt if it fires before the call is answered, since the function cannot know what the
   * call did. `AbortSignal.timeout(ms)` is the safe way to limit a call's time.
   */
  signal?: AbortSignal;
  // It allows a change that is meant twice; that gain was not measured. It is off because a retry by mistake would
  // charge twice. Turn it on only where both calls should take effect. See journal/accounting-for-calls.md.
  /** The run means to make this change again. Without it, the same tool with the same arguments aborts the attempt. */
  repeat?: boolean;
}

/** One run of a workflow's function. Calls may be made in parallel, but all must be awaited before the function returns. */
export interface Tx {
  readonly attempt: Attempt;
  /** 1 in the first run of an attempt, and one more after each repair. */
  readonly run: number;
  /** Which of the workflow's branches this is, from 0. */
  readonly branch: number;
  /** Why there is another run. Empty in the first. */
  readonly changes: readonly Change[];
  /** Fires when the attempt is over. Pass it to whatever the function waits for. */
  readonly signal: AbortSignal;

  /**
   * Calls a tool, and returns its value, or a Placeholder if it is held. After a
   * RefusedError or a CallError the function may carry on. An AbortedError means that
   * the attempt is over. Arguments that JSON would lose, such as a Map, are a TypeError. In the
   * value, a number that JavaScript would round is a bigint or an ExactNumber.
   */
  call<T = unknown>(tool: string, args?: object, options?: CallOptions): Promise<T>;

  /** Is like call, but returns the whole answer, even if that is a refusal or a failure. */
  tryCall(tool: string, args?: object, options?: CallOptions): Promise<Answer>;

  /**
   * Runs something slow or costly, usually a model call, and remembers its result for the rest of the attempt.
   * In a repair, the n-th step with the same name and input returns that result without calling fn, if all that the
   * run has been given is unchanged too: its answers, and its other steps' results. Whatever else fn depends on, such
   * as the time, must be in input. The input must be JSON, and the result plain data or Dates.
   *
   * An error is not remembered. Nor is a step that changes its input, contains another, or during which the run starts
   * a call or pauses, since a repair must do that too. Unless it is pure, no answer may arrive during it.
   *
   * In a submitted workflow a result that is plain JSON is also sent to the cluster, for the next worker.
   */
  step<T>(name: string, input: unknown, fn: (signal: AbortSignal) => T | Promise<T>, options?: StepOptions): Promise<T>;

  /** Whether the workflow was submitted by name. Only then does it outlive its worker, and may pause. */
  readonly submitted: boolean;

  /** Submits a workflow if, and only if, this run commits. It returns the id, which follows from the run's own. */
  submit(name: string, input?: unknown, schedule?: Schedule): string;

  /**
   * Asks a person a question, and returns the answer that Client.answer gave. If there is none yet, it throws an
   * AbortedError. The workflow then needs no worker, and keeps its reversible calls. Once answered it is run again
   * from its recorded steps. Only a submitted workflow can pause.
   */
  pause<T = unknown>(question: unknown): T;
}

export interface Call extends Signature {
  index: number;
  answer?: pb.Answer;
  answered: Latch;
  stream?: Stream; // the last on which it was sent or reported
  fromUnit?: boolean; // it is a read or a write that a transactional function's unit has made
}

/** A record's JSON, and the index of the call that read or wrote it. */
export interface Seen {
  document: unknown;
  index: number;
}

const collectionTool = /\.(get|find|put|delete)$/; // no list has these, and a repeat of one doubles nothing

export class Run implements Tx {
  readonly calls: Call[] = [];
  readonly submissions: pb.SubmitRequest[] = []; // which its commit makes
  readonly notedSteps: NotedStep[] = []; // for the history
  readonly objections: (() => string | undefined)[] = []; // each may say why it must not commit
  readonly checks: Promise<unknown>[] = []; // it commits only once all have been fulfilled
  readonly streams = new Map<Function, (event: any) => void>(); // see provisional.ts for these three
  readonly onWithdrawal: (() => void)[] = [];
  readonly afterCommit: (() => unknown)[] = [];
  readonly documents = new Map<string, Seen>(); // by resource, each record that its functions have seen
  beforeAnyCall?: (call: Call) => void; // of the unit of the function that is running
  readonly #questionCounts = new Map<string, number>();
  readonly #tools = new Map<string, pb.Tool | undefined>();
  readonly #steps: Steps;
  readonly #owner: OpenAttempt;
  readonly #transcript?: Transcript;
  readonly #work = new Set<Work<unknown>>(); // the calls and steps that the function has not finished awaiting
  readonly #delayed = new Set<Call>(); // which wait for a unit to send its writes
  readonly #unchecked: Call[] = []; // which may turn out to be repeats of a change
  readonly #unhandled = new Set<Promise<unknown>>(); // rejected with a call's error
  /** Once it is set, the run ends with this error, whatever its function does. */
  declined?: { error: unknown };
  #input?: Fingerprint;
  #pauses = 0;
  #sealed = false;
  #usedAfterSeal = false;

  constructor(
    owner: OpenAttempt,
    readonly run = 1,
    readonly changes: Change[] = [],
    transcript?: Transcript,
  ) {
    this.#owner = owner;
    this.#steps = new Steps(this, owner);
    this.#transcript = transcript;
  }

  get attempt(): Attempt {
    return this.#owner.info;
  }

  /** Is the same object in every run and attempt of one workflow. */
  get workflow(): object {
    return this.#owner.job;
  }

  get branch(): number {
    return this.attempt.branch;
  }

  get signal(): AbortSignal {
    return this.#owner.life.signal;
  }

  call<T>(tool: string, args?: object, options?: CallOptions): Promise<T> {
    return this.#call(newCall(tool), args, options);
  }

  /** Makes a read or a write for a unit, at once. */
  callForUnit<T>(tool: string, args: object): { index: number; value: Promise<T> } {
    return { index: this.calls.length, value: this.#call({ ...newCall(tool), fromUnit: true }, args, { repeat: true }) };
  }

  #call<T>(call: Call, args?: object, options?: CallOptions): Promise<T> {
    const value = this.#tryCall(call, args, options).then((answer) => {
      if (answer.error) {
        trackUnhandled(answer.error, this.#unhandled);
        throw answer.error;
      }
      return answer.kind === "HELD" ? new Placeholder(decode(answer.json)) : decodeReturned(answer.json);
    });
    return new Work(`a call of ${call.tool}`, value, this.#work, () => this.#mayChange(call));
  }

  tryCall(tool: string, args?: object, options?: CallOptions): Promise<Answer> {
    const call = newCall(tool);
    return new Work(`a call of ${tool}`, this.#tryCall(call, args, options), this.#work, () => this.#mayChange(call));
  }

  #mayChange(call: Call): boolean {
    return (this.calls[call.index] === call || this.#delayed.has(call)) && this.mayHaveChanged(call);
  }

  /** Returns a tool's entry in the client's list. The list may change, but a run goes by one entry throughout. */
  #listed(name: string): pb.Tool | undefined {
    if (!this.#tools.has(name)) this.#tools.set(name, this.#owner.job.tools.get(name));
    return this.#tools.get(name);
  }

  /** Lists the entries by which its transactional functions have kept records and delayed writes, for the gateway to check. */
  reliedOn(): { name: string; tier?: string; collection?: string }[] {
    if (!this.calls.some((call) => call.fromUnit)) return [];
    const names = new Set(this.calls.filter((call) => !call.fromUnit).map((call) => call.tool));
    return [...names].map((name) => ({ name, tier: this.#listed(name)?.tier, collection: this.#listed(name)?.collection }));
  }

  /** Returns the collection that a call uses, "*" if it may use any, or "". Of a tool that is not listed, only the answer says which. */
  collectionOf({ tool, answer }: Call): string | undefined {
    const listed = this.#listed(tool)?.collection;
    if (collectionTool.test(tool)) return tool.replace(collectionTool, "");
    return answer?.collection || (listed ?? (answer || tool.includes(".") ? "" : undefined));
  }

  step<T>(name: string, input: unknown, fn: (signal: AbortSignal) => T | Promise<T>, options?: StepOptions): Promise<T> {
    return this.callStep({ name, input, fn, pure: options?.pure });
  }

  callStep<T>(step: StepCall<T>): Promise<T> {
    return new Work(`step ${step.name}`, this.#steps.call(step), this.#work);
  }

  /** Counts what its commit depends on. A step during which this grows must be run again in a repair. */
  effects(): number {
    return this.calls.length + this.submissions.length + this.afterCommit.length + this.#pauses;
  }

  /** Ends the attempt at once. */
  abort(cause: unknown): never {
    this.#owner.life.cancel(cause);
    throw this.#owner.aborted();
  }

  /** Ends the attempt when the function ends, unless what the run has seen turns out to be stale. */
  decline(reason: string): void {
    this.declined ??= { error: new AbortedError(this.#owner.job.id, new SluiceError("REQUESTED", reason)) };
  }

  /** Tells those who have been shown its output that it is not known to commit. */
  withdraw(): void {
    for (const retract of this.onWithdrawal.splice(0)) {
      try {
        retract();
      } catch (error) {
        process.emitWarning(`sluice: a stream's output could not be retracted: ${describe(error)}`);
      }
    }
  }

  get submitted(): boolean {
    return !!this.#owner.job.assignment;
  }

  submit(name: string, input?: unknown, schedule?: Schedule): string {
    const request = submitRequest("", name, input, schedule);
    this.check();
    this.refuseIfLeftBehind();
    requireAdapter(this, name);
    request.workflow = `${name}/${digest(this.#owner.job.id, request.inputJson, String(this.submissions.length))}`;
    this.submissions.push(request);
    this.noteCommitAction("a submission");
    return request.workflow;
  }

  /** Counts something that the commit will set off as a change of the calling code's, though it is no call. */
  noteCommitAction(what: string): void {
    startedCalls.getStore()?.push({ tool: `(${what})`, argumentsJson: "", index: -1, answered: new Latch() });
  }

  /** Returns a transactional function that has thrown, and to which the calling code belongs. */
  leftBehindBy(): Activation | undefined {
    return activations.getStore()?.find(({ run, failure }) => run === this && failure);
  }

  /** Comes before each change. */
  refuseIfLeftBehind(): void {
    const threw = this.leftBehindBy();
    if (threw) throw excusedIfLeftBehind(this, leftBehindError(threw.name));
  }

  /** Has its steps' keys cover what a schema has made of the input. */
  noteInput(fingerprint: Fingerprint): void {
    this.#input = fingerprint;
    this.#steps.give("input", [fingerprint.digest]);
  }

  /** Reports whether a call, a step or a function that a transactional function has started is unfinished. */
  hasWorkOf(activation: Activation): boolean {
    return [...this.#work].some((work) => work.startedBy?.includes(activation));
  }

  pause<T>(question: unknown): T {
    const { assignment } = this.#owner.job;
    if (!assignment) throw new SluiceError("INVALID", "only a workflow that was submitted by name can pause");
    const valueJson = encode(question, "the question");
    this.check();
    this.#pauses++;
    const key = digest(`${increment(this.#questionCounts, valueJson)}?${valueJson}`);
    const answer = assignment.recorded.get(key);
    if (answer !== undefined) {
      this.#steps.give(`?${valueJson}`, [answer]);
      return decode(answer || "null");
    }
    const unsteady = this.#steps.impure !== undefined && this.#input?.whyUnsteady();
    if (unsteady) {
      const advice = "keep that part plain in the schema, and make or fetch the object in the workflow's function";
      this.abort(new SluiceError("INVALID", `each answer would run step ${this.#steps.impure} again, since ${unsteady}: ${advice}`));
    }
    assignment.question = { key: Buffer.from(key, "hex"), valueJson };
    assignment.questionNumber = [...this.#questionCounts.values()].reduce((sum, count) => sum + count);
    this.#owner.life.cancel(new SluiceError("SUSPENDED", "it is paused until its question is answered"));
    throw this.#owner.aborted();
  }

  /** Keeps the run from committing until some work has ended and has been awaited. */
  track<T>(name: string, work: Promise<T>, mayChange?: () => boolean): Promise<T> {
    const watched = work.catch((error) => {
      if (Object(error) === error) trackUnhandled(error, this.#unhandled);
      throw error;
    });
    return new Work(name, watched, this.#work, mayChange);
  }

  /** Reports whether a call is not a read, and has taken effect or still may. Its answer knows better than the client's list. */
  mayHaveChanged(call: Call): boolean {
    if (call.answer?.toolKind) return call.answer.toolKind === pb.Answer_ToolKind.CHANGES;
    const tier = this.#listed(call.tool)?.tier;
    return mayStand(call) && !(tier ? tier === "read" : /\.(get|find)$/.test(call.tool));
  }

  async #tryCall(call: Call, args?: object, { signal, repeat }: CallOptions = {}): Promise<Answer> {
    const { tool } = call;
    call.argumentsJson = encode(args ?? {}, `the arguments of ${tool}`);
    const writesAhead = call.fromUnit ? undefined : beforeCall.getStore()?.(this, call);
    if (writesAhead) {
      this.#delayed.add(call);
      try {
        await writesAhead;
      } finally {
        this.#delayed.delete(call);
      }
    }
    if (!call.fromUnit) this.beforeAnyCall?.(call);
    call.index = this.calls.length;
    const abandon = () => this.#owner.life.cancel(new Error(`a call of ${tool} was abandoned`, { cause: signal?.reason }));
    this.check();
    if (this.mayHaveChanged(call)) this.refuseIfLeftBehind();
    requireAdapter(this, tool);
    if (signal?.aborted) abandon();
    if (!repeat) this.#checkRepeat(call);
    this.check();
    this.calls.push(call);
    startedCalls.getStore()?.push(call);
    if (this.#transcript) call.answer = this.#transcript.answer(call, call.index, this.#listed(tool));
    else this.#owner.takeShortcut(call);
    if (call.answer) {
      call.answered.set();
      return this.#present(call, call.answer, !!this.#transcript);
    }
    this.#owner.advance();
    signal?.addEventListener("abort", abandon);
    await Promise.race([call.answered.promise, this.#owner.life.done]);
    signal?.removeEventListener("abort", abandon);
    if (!call.answer) throw excusedIfLeftBehind(this, this.#owner.aborted());
    return this.#present(call, call.answer, false);
  }

  #present(call: Call, answer: pb.Answer, fromTranscript: boolean): Answer {
    this.#steps.give(`${call.tool} ${call.argumentsJson}`, [String(answer.kind), answer.valueJson, answer.error?.message ?? "", String(answer.status)]);
    if (!answer.lost) return present(call, answer, fromTranscript);
    this.#owner.life.cancel(new SluiceError("INVALID", `${call.tool} has taken effect, but ${answer.lost}`));
    throw this.#owner.aborted();
  }

  /** Only its answer says that a tool changes something, if it was declared, or stopped being a read, after the client had connected. */
  #checkRepeat(call: Call): void {
    if ((this.#listed(call.tool)?.tier ?? "read") !== "read") this.#refuseRepeat(call);
    else if (!collectionTool.test(call.tool)) this.#unchecked.push(call);
  }

  /**
   * Aborts at a change that the run has made already. A charge loses a Promise.race to a timer, and the function
   * charges again. A promise cannot tell a race from an await, so the function has to say when it means both.
   */
  #refuseRepeat({ tool, argumentsJson, index }: Call): void {
    if (!this.calls.some((made) => made.index < index && made.tool === tool && mayStand(made) && sameValue(made.argumentsJson, argumentsJson))) return;
    const advice = "If that is meant, pass { repeat: true }. To limit a call's time, pass { signal: AbortSignal.timeout(ms) }";
    this.#owner.life.cancel(new SluiceError("INVALID", `${tool} was called twice with the same arguments, and both calls would take effect. ${advice}`));
  }

  /** Refuses further calls, and aborts the attempt if the function has left work behind, of which only a part would commit. */
  async seal(): Promise<void> {
    this.#sealed = true;
    const [unfinished] = this.#work;
    this.#hearObjections();
    if (this.checks.length > 0) await Promise.race([Promise.all(this.checks), this.#owner.life.done]).catch((error) => this.#owner.life.cancel(error));
    // Code that was not awaited may have just been answered, and be about to make its next call.
    await nextTurn();
    this.#hearObjections(); // an agent that was started last may only now have begun
    if (unfinished?.lostARace) {
      const advice = "To limit a call's time, pass { signal: AbortSignal.timeout(ms) }. If it is meant to take effect, await it too";
      this.#owner.life.cancel(new SluiceError("INVALID", `${unfinished.name} lost a race, and would take effect all the same. ${advice}`));
    }
    const left = unfinished?.name ?? (this.#usedAfterSeal ? "code that went on to use tx" : undefined);
    if (left) this.#owner.life.cancel(new SluiceError("INVALID", `the function returned before it had awaited ${left}: await every call and step, or throw`));
    for (const call of this.#unchecked) if (this.mayHaveChanged(call)) this.#refuseRepeat(call);
    if (this.#unhandled.size > 0) {
      this.#owner.life.cancel(new SluiceError("INVALID", "a call was refused or failed, and nothing handled its error: await every promise that makes a call"));
    }
  }

  #hearObjections(): void {
    const objection = this.objections.map((ask) => ask()).find(Boolean);
    if (objection) this.#owner.life.cancel(new SluiceError("INVALID", objection));
  }

  /** Ends a run whose function has thrown, and waits for its calls. */
  async sealToDecline(): Promise<void> {
    this.#sealed = true;
    await Promise.race([Promise.all(this.calls.map((call) => call.answered.promise)), this.#owner.life.done]);
  }

  /** Reports whether the function is in a step, and has made no call yet. */
  isThinking(): boolean {
    return this.#work.size > 0 && this.calls.length === 0;
  }

  next(repair: pb.Repair): Run {
    this.withdraw();
    for (const tool of repair.tools) this.#owner.job.tools.set(tool.name, tool);
    const misguessed = this.#transcript?.misguessed || repair.changes.some((change) => this.calls[change.index]?.guessed);
    return new Run(this.#owner, this.run + 1, repair.changes, new Transcript(this.calls, repair.answers, repair.placeholderPrefix, misguessed));
  }

  /** Lists the answered calls that a stream has not carried, which it is about to. */
  unseenBy(stream: Stream): (Signature & { index: number; tag: bigint })[] {
    const unseen = this.calls.filter((call) => call.answer && call.stream !== stream);
    for (const call of unseen) call.stream = stream;
    return unseen.map(({ index, tool, argumentsJson, answer }) => ({ index, tool, argumentsJson, tag: answer!.tag }));
  }

  check(): void {
    this.#usedAfterSeal = this.#sealed;
    if (this.#sealed) throw excusedIfLeftBehind(this, new SluiceError("SEALED", `run ${this.run} of workflow "${this.#owner.job.id}" is over: its function has returned`));
    this.checkAlive();
    if (this.declined) throw excusedIfLeftBehind(this, this.declined.error);
  }

  checkAlive(): void {
    if (this.#owner.life.over) throw excusedIfLeftBehind(this, this.#owner.aborted());
  }
}

function newCall(tool: string): Call {
  return { tool, argumentsJson: "", index: -1, answered: new Latch() };
}

function mayStand({ answer }: Call): boolean {
  return !answer || answer.kind === pb.Answer_Kind.OK || answer.kind === pb.Answer_Kind.HELD;
}

function present({ tool, index }: Call, answer: pb.Answer, fromTranscript: boolean): Answer {
  const rest = { index, json: answer.valueJson || "null", waits: fromTranscript ? [] : answer.waits, fromTranscript };
  switch (answer.kind) {
    case pb.Answer_Kind.OK:
      return { kind: "OK", ...rest };
    case pb.Answer_Kind.HELD:
      return { kind: "HELD", ...rest };
    case pb.Answer_Kind.REFUSED:
      return { kind: "REFUSED", error: new RefusedError(tool, answer.error?.message ?? "", decode(rest.json), answer.status), ...rest };
    default:
      return { kind: "FAILED", error: new CallError(tool, fromWire(answer.error)), ...rest };
  }
}
