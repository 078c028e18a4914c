// One run of a workflow's function, as the protocol sees it: its calls in order, and what else its commit carries.
import { setImmediate as nextTurn } from "node:timers/promises";
import { type Context, Latch, Turns } from "../context.js";
import { AbortedError, describe, SluiceError } from "../errors.js";
import * as pb from "../gen/sluice_pb.js";
import type { Stream } from "../link/stream.js";
import { type Signature, Transcript } from "../link/transcript.js";
import { Copies } from "../values/frozen.js";
import { sameValue } from "../values/json.js";
import { type Answer, type Placeholder, present } from "./answer.js";
import type { NotedStep } from "./history.js";
import type { Attempt, Job } from "./job.js";
import { type Change, Retraction } from "./tx.js";
import { asStop } from "./unhandled.js";

export interface Call extends Signature {
  index: number;
  /** It may be the same change as a call whose index is below this. */
  mayRepeat: number;
  /** It is a read or a write that the SDK has made for a collection. */
  forRecords?: boolean;
  answer?: pb.Answer;
  answered: Latch;
  stream?: Stream; // the last on which it was sent or reported
}

/** What a run needs of its attempt. */
export interface Owner {
  readonly job: Job;
  readonly info: Attempt;
  readonly life: Context;
  /** The records of its steps, by key. */
  readonly steps: Map<string, string>;
  stepped: boolean;
  slowestStepMs: number;
  /** The resources that its snapshots have read. */
  covered: string[];
  details?: boolean;
  advance(): void;
  takeShortcut(call: Call): void;
  aborted(): AbortedError;
}

/** Matches the tools that come with a collection. No list has them, and a repeat of one doubles nothing. */
export const collectionTool = /\.(get|find|put|delete)$/;

export class Run {
  readonly calls: Call[] = [];
  readonly submissions: pb.SubmitRequest[] = []; // which its commit makes
  readonly notedSteps: NotedStep[] = []; // for the history
  readonly streams = new Set<(event: any) => void>();
  readonly afterCommit: (() => unknown)[] = [];
  readonly unseen = new Set<string>(); // as in CommitRequest
  readonly skipped: { tool: string; fromCall: number; afterCalls: number; excusedCalls: number[]; unseenChanges: string[] }[] = []; // likewise
  readonly explained: Placeholder[] = []; // to its models
  readonly copies = new Copies();
  readonly unhandled = new Set<Promise<unknown>>();
  /** Keeps the calls of tx.all in their order while a schema is asked about one, or a parcel could be shipped before it is packed. */
  readonly preparations = new Turns((earlier) => this.waitFor(earlier));
  /** Once it is set, the run ends with this error, whatever its function does. */
  declined?: { error: unknown };
  runningSteps = 0;
  sawRefusal = false; // as in CommitRequest
  questions = 0;
  hasAgent = false;
  /** The last run that was not fenced, if this one is: see Fence in api/sluice.proto. */
  unfenced?: Run;
  #leftFence = false;
  readonly #declining = new Latch();
  readonly #tools = new Map<string, pb.Tool | undefined>();
  readonly #transcript?: Transcript;
  readonly #unchecked: Call[] = []; // which may turn out to be repeats of a change
  #phase: "running" | "returned" | "sealed" | "withdrawn" = "running";

  constructor(
    readonly owner: Owner,
    readonly run = 1,
    readonly changes: Change[] = [],
    transcript?: Transcript,
  ) {
    this.#transcript = transcript;
  }

  /** It is too late for its code to stop its commit. */
  get sealed(): boolean {
    return this.#phase === "sealed" || this.#phase === "withdrawn";
  }

  get submitted(): boolean {
    return !!this.owner.job.assignment;
  }

  /** Returns a tool's entry in the client's list. The list may change, but a run goes by one entry throughout. */
  listed(name: string): pb.Tool | undefined {
    if (!this.#tools.has(name)) this.#tools.set(name, this.owner.job.tools.get(name));
    return this.#tools.get(name);
  }

  /** Lists the entries by which it has kept records and delayed writes, for the gateway to check. */
  reliedOn(): { name: string; tier?: string; collection?: string }[] {
    if (!this.calls.some((call) => call.forRecords)) return [];
    const names = new Set(this.calls.filter((call) => !call.forRecords).map((call) => call.tool));
    return [...names].map((name) => ({ name, tier: this.listed(name)?.tier, collection: this.listed(name)?.collection }));
  }

  /** Returns the collection that a tool uses, "*" if it may use any, or "". */
  collectionOf(tool: string): string {
    return collectionTool.test(tool) ? tool.replace(collectionTool, "") : (this.listed(tool)?.collection ?? "*");
  }

  isRead(tool: string): boolean {
    const tier = this.listed(tool)?.tier;
    return tier ? tier === "read" : /\.(get|find)$/.test(tool);
  }

  /** Reports whether a call is not a read, and has taken effect or still may. Its answer knows better than the client's list. */
  mayHaveChanged(call: Call): boolean {
    if (call.answer?.toolKind) return call.answer.toolKind === pb.Answer_ToolKind.CHANGES;
    return mayStand(call) && !this.isRead(call.tool);
  }

  /** Gives a call its place in the run, and sends it or answers it. */
  start({ tool, argumentsJson, mayRepeat, forRecords }: Pick<Call, "tool" | "argumentsJson" | "mayRepeat" | "forRecords">): Call {
    const call: Call = { tool, argumentsJson, mayRepeat, forRecords, index: this.calls.length, answered: new Latch() };
    this.check();
    this.#checkRepeat(call);
    this.check();
    this.calls.push(call);
    if (this.#transcript) call.answer = this.#transcript.answer(call, call.index, this.listed(call.tool));
    else this.owner.takeShortcut(call);
    if (call.answer) call.answered.set();
    else this.owner.advance();
    return call;
  }

  /** Waits for the answer to a call that has just been started. */
  async answer(call: Call): Promise<Answer> {
    const fromTranscript = !!call.answer && !!this.#transcript;
    if (!call.answer) await Promise.race([call.answered.promise, this.owner.life.done]);
    if (!call.answer) throw asStop(this.owner.aborted());
    if (call.answer.kind === pb.Answer_Kind.FAILED) this.leaveFence();
    if (call.answer.lost) this.refuse(`${call.tool} has taken effect, but ${call.answer.lost}`);
    return present(call.tool, call.index, call.answer, fromTranscript);
  }

  /** Only its answer says that a tool changes something, if it was declared, or stopped being a read, after the client had connected. */
  #checkRepeat(call: Call): void {
    if (call.mayRepeat >= call.index) return;
    if ((this.listed(call.tool)?.tier ?? "read") !== "read") {
      if (this.#isRepeat(call)) this.refuseUnlessStale(calledTwice(call));
    } else if (!collectionTool.test(call.tool)) this.#unchecked.push(call);
  }

  /** Finds a change that the run has made already. It is usually a retry, so the function has to say when it means both. */
  #isRepeat({ tool, argumentsJson, index, mayRepeat }: Call): boolean {
    return this.calls.slice(mayRepeat, index).some((made) => made.tool === tool && mayStand(made) && sameValue(made.argumentsJson, argumentsJson));
  }

  #invalidate(message: string): void {
    this.giveUp(new SluiceError("INVALID", message));
  }

  /** Ends the attempt for a cause that the run has brought about. A fenced run is only run again. */
  giveUp(cause: unknown): void {
    if (!this.unfenced) return this.owner.life.cancel(cause);
    this.#leftFence = true;
    this.decline(new SluiceError("INVALID", "this run has a value that is not committed yet, so it is run again"));
  }

  /** Precedes all that a fenced run may not do, and ends such a run. */
  leaveFence(): void {
    if (!this.unfenced) return;
    this.giveUp(undefined);
    this.check();
  }

  /** Returns what its commit says. An agent or a stream would leave any fence. */
  fence(): pb.Fence {
    if (this.unfenced) return this.#leftFence ? pb.Fence.LEFT : pb.Fence.KEPT;
    return this.calls.some((call) => call.answer?.chains) && !this.hasAgent && this.streams.size === 0 ? pb.Fence.OFFERED : pb.Fence.UNSPECIFIED;
  }

  /** Ends the attempt at once, whoever catches the error. */
  abort(cause: unknown): never {
    if (this.sealed) this.check();
    this.leaveFence();
    this.owner.life.cancel(cause);
    throw asStop(this.owner.aborted());
  }

  /** Aborts because the program has broken a rule. */
  refuse(message: string): never {
    this.abort(new SluiceError("INVALID", message));
  }

  /** Is refuse for what may follow from the values that the run has seen. If those are stale, it is repaired. */
  refuseUnlessStale(message: string): never {
    this.check();
    const error = asStop(new AbortedError(this.owner.job.id, new SluiceError("INVALID", message)));
    this.decline(error);
    throw error;
  }

  /** Ends the attempt with an error when the function ends, unless what the run has seen turns out to be stale. */
  decline(error: unknown): void {
    this.declined ??= { error };
    this.#declining.set();
  }

  /** Waits for other code of the run, unless the run cannot go on. */
  async waitFor(promise: Promise<void>): Promise<void> {
    await Promise.race([promise, this.#declining.promise, this.owner.life.done]);
    this.check();
  }

  /** Throws unless the run may go on. */
  check(): void {
    const { job, life } = this.owner;
    if (this.#phase === "returned") this.#invalidate("the workflow returned before it had awaited code that went on to use its tx");
    if (this.#phase !== "running") throw asStop(new SluiceError("SEALED", `this tx has ended, since run ${this.run} of workflow "${job.id}" is over: await all that you start`));
    if (life.over) throw asStop(this.owner.aborted());
    if (this.declined) throw asStop(new AbortedError(job.id, this.declined.error));
  }

  /** Follows its function's return. It aborts the attempt if code that was left behind shows itself at once, and throws if a change was made twice. */
  async seal(): Promise<void> {
    this.#phase = "returned";
    await nextTurn(); // such code may have just been answered, and Node reports unhandled rejections only now
    this.#phase = "sealed";
    if (this.calls.some((call) => !call.answer)) await this.#allAnswered(); // a function that has thrown may have left a read
    if (this.unhandled.size > 0) this.#invalidate("a call was refused or failed, and nothing handled its error: await every promise that makes a call");
    const doubled = this.#unchecked.find((call) => this.mayHaveChanged(call) && this.#isRepeat(call));
    if (doubled) throw new AbortedError(this.owner.job.id, new SluiceError("INVALID", calledTwice(doubled)));
  }

  /** Ends a run whose function has thrown, and waits for its calls. */
  async sealToDecline(): Promise<void> {
    this.#phase = "sealed";
    await this.#allAnswered();
  }

  async #allAnswered(): Promise<void> {
    await Promise.race([Promise.all(this.calls.map((call) => call.answered.promise)), this.owner.life.done]);
  }

  /** Reports whether the function is in a step, and has made no call yet. */
  isThinking(): boolean {
    return this.runningSteps > 0 && this.calls.length === 0;
  }

  /** Is Tx.provisional. */
  openStream<T>(send: (event: T | Retraction) => void): (event: T) => void {
    this.leaveFence();
    const shown = (this.owner.job.shown ??= new Map());
    this.streams.add(send);
    if (!shown.has(send)) {
      shown.set(send, []);
      if (this.submitted && this.owner.info.number > 1) send(new Retraction()); // for the last worker, which has paused or died
    }
    return (event) => {
      if (this.#phase === "withdrawn") return;
      shown.get(send).push({ by: this, event });
      send(event);
    };
  }

  /** Tells those who have been shown its output that it is not known to commit. */
  withdraw(): void {
    this.#phase = "withdrawn";
    for (const [send, events] of this.owner.job.shown ?? []) {
      const kept = events.filter(({ by }) => by !== this);
      if (kept.length === events.length) continue;
      this.owner.job.shown!.set(send, kept);
      try {
        send(new Retraction());
        for (const { event } of kept) send(event); // a retraction covers what the other branches have shown too
      } catch (error) {
        process.emitWarning(`sluice: a stream's output could not be retracted: ${describe(error)}`);
      }
    }
  }

  next(repair: pb.Repair): Run {
    this.withdraw();
    for (const tool of repair.tools) this.owner.job.tools.set(tool.name, tool);
    const last = this.unfenced ?? this; // a fenced run is forgotten
    const misguessed = last.#transcript?.misguessed || repair.changes.some((change) => last.calls[change.index]?.guessed);
    const next = new Run(this.owner, this.run + 1, repair.changes, new Transcript(last.calls, repair.answers, repair.placeholderPrefix, misguessed));
    if (repair.pending) next.unfenced = last;
    return next;
  }

  /** Lists the answered calls that a stream has not carried, which it is about to. */
  unseenBy(stream: Stream): (Signature & { index: number; tag: bigint })[] {
    const unseen = this.calls.filter((call) => call.answer && call.stream !== stream);
    for (const call of unseen) call.stream = stream;
    return unseen.map(({ index, tool, argumentsJson, answer }) => ({ index, tool, argumentsJson, tag: answer!.tag }));
  }
}

function calledTwice({ tool }: Call): string {
  return `${tool} was called twice with the same arguments, and both calls would take effect. If that is meant, pass { repeat: true }`;
}

function mayStand({ answer }: Call): boolean {
  return !answer || answer.kind === pb.Answer_Kind.OK || answer.kind === pb.Answer_Kind.HELD;
}
