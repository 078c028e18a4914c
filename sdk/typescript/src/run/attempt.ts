import { create } from "@bufbuild/protobuf";
import { type Context, jitter, Latch } from "../context.js";
import { AbortedError, causeOf, CommitRefusedError, describe, fromWire, SluiceError } from "../errors.js";
import * as pb from "../gen/sluice_pb.js";
import { heartbeatMs } from "../link/link.js";
import type { Body, Handler, Stream } from "../link/stream.js";
import { describeSteps } from "./history.js";
import type { Attempt, Job } from "./job.js";
import { type Call, Run } from "./run.js";

const { COMMITTED, ABORTED } = pb.Outcome_State;
const maxReasonLength = 200; // keeps a long error out of the log
// Keeps the Begin that resumes an attempt within one message. The next gateway repeats the reads that lack a receipt.
const maxReceiptBytes = 8 << 20;
// How many Begins in a row must have opened an attempt before functions start ahead of theirs.
// So a worker that has just restarted, replays old ids or is being refused pays for almost no step in vain.
const openedBeforeAhead = 16;
const decidedCause = new Error("an attempt of it has been decided"); // shared, because taking a stack trace is slow
const maxMs = 2 ** 31 - 1; // that both a timer and the wire can hold

/**
 * A commit is resent until it is answered, because only its answer says what happened. If the attempt's life ends
 * meanwhile, an abort follows it. The commit may be waiting for a person, which a worker cannot know, and a yes
 * would commit it hours later. The abort's answer says whether the commit came first.
 */
export interface Commit {
  resultJson: string;
  decline?: string; // the reason, if the run is only to be validated
  stream?: Stream; // where it was last sent
  repair(repair: pb.Repair): void;
}

/**
 * The client's side of one attempt. It never waits. The function records what it wants,
 * the stream records what was answered, and after either, or a change of gateway,
 * advance sends whatever the present gateway has not been sent. A first send and a
 * resend are the same code.
 */
export class OpenAttempt {
  /** The function's. Once it has ended no commit is accepted, and its cause is why the attempt aborts. */
  readonly life: Context;
  readonly begun = new Latch(); // a Begin has been acknowledged
  readonly ended = new Latch(); // there is nothing more to send or to learn
  readonly steps = new Map<string, string>();
  stepped = false; // whether it has begun a model step
  slowestStepMs = 0;
  covered: string[] = [];
  details?: boolean; // whether the cluster records them, once Begin has said
  run = new Run(this);
  commit?: Commit; // while it is unanswered
  outcome?: pb.Outcome;

  readonly #receipts: Uint8Array[] = [];
  #receiptBytes = 0;
  readonly #deadline?: number;
  #lease = 0n; // fixed by the first Begin
  #incarnations = 0;
  #inputDigest = 0n; // as Begin was told
  #idUndecided = false; // likewise
  #prefix = ""; // of its placeholders, likewise
  #editions: bigint[] = []; // of its last answer
  #stream?: Stream; // where the last Begin or Abort went
  #phase: "beginning" | "open" | "aborting" = "beginning"; // on that stream

  constructor(
    readonly job: Job,
    readonly info: Attempt,
    parent: Context,
  ) {
    this.life = parent.child();
    if (job.timeoutMs) {
      this.#deadline = performance.now() + job.timeoutMs;
      this.life.cancelAfter(milliseconds(job.timeoutMs), () => new SluiceError("DEADLINE", "the attempt ran past timeoutMs"));
    }
    job.link.followers.add(this);
    void this.life.done.then(() => this.advance());
    this.advance();
  }

  advance(): void {
    if (this.ended.isSet) return;
    const { life, lease } = this.job.link;
    const stream = this.#stream && !this.#stream.life.over ? this.#stream : this.job.link.stream; // it stays with a gateway that still serves
    if (life.over) this.life.cancel(life.cause);
    if (this.#incarnations > 0 && this.#lease !== lease) this.life.cancel(new SluiceError("LEASE_LOST", "the worker's lease expired", true));
    const doomed = this.#phase === "aborting" || this.life.over;
    const paused = this.job.assignment?.pause?.attempt === this.info.id; // so it is left open
    if (life.over || (doomed && (paused || this.#incarnations === 0))) return this.#end();
    if (!stream) return;
    if (doomed) {
      if (this.#stream !== stream || this.#phase !== "aborting") this.#sendAbort(stream);
    } else if (this.#stream !== stream) {
      // An attempt that is thinking resumes at its next request, which spreads out the
      // work that a failed gateway leaves to the others.
      if (this.#hasRequest() && (this.#incarnations > 0 || lease !== 0n)) this.#sendBegin(stream, lease);
    } else {
      this.#sendRun(stream);
    }
  }

  /** Reports whether the function may start before the Begin that has just been sent is answered. */
  mayRunAhead(): boolean {
    const { beginFirst, scope, link } = this.job;
    const claims = !!scope?.length || this.#stream?.welcome?.claimsAtBegin !== false;
    return !beginFirst && !claims && this.info.number === 1 && link.opened >= openedBeforeAhead;
  }

  /** Answers the first run's newest call without asking, if that is allowed, and tells the gateway later. */
  takeShortcut(call: Call): void {
    const stream = this.#stream;
    if (this.#phase !== "open" || !stream || stream !== this.job.link.stream || stream.backlogged) return;
    call.answer = stream.shortcuts?.answer(call, this.run.calls.slice(0, -1), this.#prefix, this.#editions);
    if (call.answer) stream.note({ workflow: this.job.id, attempt: this.info.id, run: 1, made: this.run.unseenBy(stream) });
  }

  mayCommit(): boolean {
    return this.#idUndecided || (!!this.commit && !this.commit.decline && this.run.fence() !== pb.Fence.LEFT);
  }

  isOn(stream: Stream): boolean {
    return this.#stream === stream;
  }

  aborted(): AbortedError {
    const refused = this.outcome?.error?.code === pb.Error_Code.REFUSED_AT_COMMIT;
    return new (refused ? CommitRefusedError : AbortedError)(this.job.id, this.life.cause, this.job.link.excuse());
  }

  /**
   * Returns the outcome's error if somebody else has aborted the attempt, which a cause of its own may hide.
   * The log keeps the reason of the first Abort that it gets, so that is somebody else's unless it is ours.
   */
  operatorsAbort(): SluiceError | undefined {
    const error = this.outcome?.declined ? undefined : this.outcome?.error;
    if (error?.code !== pb.Error_Code.REQUESTED || !error.message.startsWith("aborted on request")) return undefined;
    return error.message.endsWith(`: ${reasonOf(this.life.cause)}`) ? undefined : fromWire(error);
  }

  /**
   * Reports whether a commit under this id is a commit of this input. An abort does
   * not compare inputs, so it may tell of some other workflow's commit.
   */
  inputAccepted(): boolean {
    return this.begun.isSet && causeOf(this.life.cause)?.code !== "ID_REUSED";
  }

  #hasRequest(): boolean {
    return !this.begun.isSet || !!this.commit || !!this.job.assignment?.unsaved.size || this.run.calls.some((call) => !call.answer);
  }

  /** Handles the response unless the attempt has moved on. */
  #send(body: Body, handle: Handler): void {
    const [stream, phase] = [this.#stream!, this.#phase];
    const error = stream.send(body, (response) => {
      if (this.#stream !== stream || this.#phase !== phase || this.ended.isSet) return;
      handle(response);
      this.advance();
    });
    if (error) this.#reject(error);
  }

  /** Gives the attempt up. The answer to the abort will say whether an earlier copy of its commit got through. */
  #reject(error: SluiceError): void {
    this.life.cancel(error);
    this.#sendAbort(this.#stream!);
  }

  #end(outcome?: pb.Outcome): void {
    if (outcome?.inputDigest && outcome.inputDigest !== this.#inputDigest) {
      const error = { code: pb.Error_Code.ID_REUSED, message: "its id has committed with other input" };
      outcome = create(pb.OutcomeSchema, { state: ABORTED, attempt: this.info.id, error });
    }
    this.outcome = outcome;
    this.ended.set();
    this.job.link.followers.delete(this);
    this.life.cancel(outcome?.error ? fromWire(outcome.error) : decidedCause);
  }

  #sendBegin(stream: Stream, lease: bigint): void {
    if (this.#incarnations === 0) this.#lease = lease;
    const timeoutMs = this.#deadline === undefined ? 0 : Math.max(milliseconds(this.#deadline - performance.now()), 1);
    const { inputJson, scope, traceparent, caller } = this.job;
    const patient = this.#incarnations === 0 && this.job.link.beginsUnawaited && !this.job.beginFirst;
    const given = this.job.assignment?.given;
    const value = {
      workflow: this.job.id,
      attempt: this.info.id,
      inputJson,
      scope,
      traceparent,
      patient,
      timeoutMs,
      lease: this.#lease,
      incarnation: this.#incarnations++,
      receipts: this.#receipts,
      run: this.run.run > 1 ? this.run.run : 0,
      name: given?.name,
      grant: given?.grant,
      adopts: !!given?.attempt,
      snapshot: !!caller,
      caller: caller?.workflow,
      callerAttempt: caller?.attempt,
    };
    this.#stream = stream;
    this.#phase = "beginning";
    this.#send({ case: "begin", value }, (response) => {
      const opened = response.case === "begin" && !decided(response.value.outcome);
      this.job.link.opened = opened ? this.job.link.opened + 1 : 0;
      if (response.case === "begin") {
        if (decided(response.value.outcome)) return this.#end(response.value.outcome);
        this.#phase = "open";
        this.#inputDigest = response.value.inputDigest;
        this.#idUndecided = response.value.idUndecided;
        this.#prefix = response.value.placeholderPrefix;
        this.details = response.value.details;
        if (!this.begun.isSet) this.job.link.beginsUnawaited = this.run.isThinking();
        this.begun.set();
      } else if (response.case === "error" && this.#incarnations === 1) {
        // No gateway holds anything to abort.
        this.#end(create(pb.OutcomeSchema, { state: ABORTED, attempt: this.info.id, error: response.value }));
      } else {
        this.#reject(errorIn(response));
      }
    });
  }

  /** Sends the run's unsent calls in index order, or else its commit. */
  #sendRun(stream: Stream): void {
    if (this.#phase === "open") this.job.assignment?.saveOn(stream);
    for (const call of this.run.calls) {
      if (this.#phase === "open" && !call.answer && call.stream !== stream) this.#sendCall(stream, call);
    }
    if (this.#phase === "open" && this.commit && this.commit.stream !== stream) this.#sendCommit(stream, this.commit);
  }

  #sendCall(stream: Stream, call: Call): void {
    call.stream = stream;
    const { index, tool, argumentsJson } = call;
    const value = { workflow: this.job.id, attempt: this.info.id, run: this.run.run, index, tool, argumentsJson, made: this.run.unseenBy(stream) };
    this.#send({ case: "call", value }, (response) => {
      const { answer, outcome } = response.case === "call" ? response.value : ({} as pb.CallResponse);
      if (decided(outcome)) return this.#end(outcome);
      if (!answer) return this.#reject(errorIn(response));
      this.#keepReceipts([answer]);
      stream.shortcuts?.keepOffer(tool, answer.shortcut);
      if (call === this.run.calls.at(-1)) this.#editions = answer.editions;
      call.answer = answer;
      call.answered.set();
    });
  }

  #sendCommit(stream: Stream, commit: Commit): void {
    commit.stream = stream;
    const head = { workflow: this.job.id, attempt: this.info.id, run: this.run.run, fence: this.run.fence() };
    const value = head.fence === pb.Fence.LEFT ? head : {
      ...head,
      calls: this.run.calls.length,
      made: this.run.unseenBy(stream),
      resultJson: commit.resultJson,
      decline: commit.decline,
      submissions: this.run.submissions,
      sawRefusal: this.run.sawRefusal,
      covered: this.covered,
      unseen: [...this.run.unseen],
      skipped: this.run.skipped,
      reliedOn: this.run.reliedOn(),
      needsWorker: this.run.submitted && this.run.afterCommit.length + this.run.streams.size > 0,
      steps: this.details ? describeSteps(this.run.notedSteps) : [],
      slowestStepMs: milliseconds(this.slowestStepMs),
    };
    this.#send({ case: "commit", value }, (response) => {
      const { repair, outcome } = response.case === "commit" ? response.value : ({} as pb.CommitResponse);
      if (decided(outcome)) return this.#end(outcome);
      if (!repair) return this.#reject(errorIn(response));
      this.#keepReceipts(repair.answers);
      this.commit = undefined;
      commit.repair(repair);
    });
  }

  #keepReceipts(answers: pb.Answer[]): void {
    for (const { receipt } of answers) {
      if (receipt.length === 0 || this.#receiptBytes + receipt.length > maxReceiptBytes) continue;
      this.#receipts.push(Uint8Array.from(receipt)); // copied, or each would keep alive the whole batch that it came in
      this.#receiptBytes += receipt.length;
    }
  }

  #sendAbort(stream: Stream): void {
    this.#stream = stream;
    this.#phase = "aborting";
    const reason = reasonOf(this.life.cause);
    this.#send({ case: "abort", value: { workflow: this.job.id, attempt: this.info.id, reason, grant: this.job.assignment?.given.grant, stepless: !this.stepped } }, (response) => {
      if (errorIn(response).retryable) return void this.#abortAgain();
      const outcome = response.case === "abort" ? response.value : undefined;
      this.#end(decided(outcome) && (outcome?.state !== COMMITTED || this.inputAccepted()) ? outcome : undefined);
    });
  }

  async #abortAgain(): Promise<void> {
    await this.job.link.life.sleep(jitter(heartbeatMs));
    this.#stream = undefined;
    this.advance();
  }
}

export function reasonOf(cause: unknown): string {
  return Buffer.from(describe(cause).slice(0, maxReasonLength)).toString(); // as the wire will have half of a surrogate pair
}

function decided(outcome?: pb.Outcome): boolean {
  return outcome?.state === COMMITTED || outcome?.state === ABORTED;
}

function errorIn(response: pb.Response["body"]): SluiceError {
  return fromWire(response.case === "error" ? response.value : undefined);
}

function milliseconds(ms: number): number {
  return Math.min(Math.max(Math.floor(ms), 0), maxMs);
}
