import { Assignment } from "./assignment.js";
import { type Context, Latch } from "./context.js";
import { detached } from "./current.js";
import { causeOf, ClosedError, CommittedError, describe, SluiceError, UnknownOutcomeError } from "./errors.js";
import * as pb from "./gen/sluice_pb.js";
import { decode } from "./json.js";
import { heartbeatMs, type Link } from "./link.js";
import type { Tx } from "./tx.js";
import { type Options, runJob } from "./workflow.js";

const pollMs = 10;
const defaultSlots = 100;
const handBackMs = 2000;
const maxReasonLength = 2000;
const { RETRY, HUNG, FAIL, PAUSE } = pb.Release_Kind;

/** How to run submitted workflows. */
export interface ServeOptions {
  /** How many may run at once, 100 by default. */
  slots?: number;
  /** Gives up offering them. The default fires after 15 seconds. */
  signal?: AbortSignal;
}

/** A workflow that can be submitted. */
export interface Offer extends Pick<Options, "scope" | "timeoutMs" | "observe"> {
  name: string;
  fn(tx: Tx, input: any, id: string): unknown;
}

/** Asks the cluster for submitted workflows, and runs them. Client.serve makes it. */
export class Server {
  readonly #link: Link;
  readonly #tools: Map<string, pb.Tool>;
  readonly #slots: number;
  readonly #offers = new Map<string, Offer>();
  readonly #held = new Map<Assignment, { ended: Latch; stop: AbortController }>();
  #heard = 0n; // the highest grant
  #taking?: Context; // of the loop that keeps one Take waiting
  #stopping = false;

  /** @internal */
  constructor(link: Link, tools: Map<string, pb.Tool>, slots = defaultSlots) {
    if (!Number.isInteger(slots) || slots < 1) throw new TypeError(`slots must be a whole number from 1, not ${slots}`);
    if (link.serving) throw new SluiceError("INVALID", "a client may have one server at a time");
    link.serving = true;
    this.#link = link;
    this.#tools = tools;
    this.#slots = slots;
  }

  /** Adds workflows, and resolves once their names are known to the cluster. It stops the server if it cannot. */
  async offer(offers: Offer[], signal: AbortSignal): Promise<void> {
    for (const offer of offers) this.#offers.set(offer.name, offer);
    try {
      await this.#announce(signal);
    } catch (error) {
      await this.stop(0);
      throw error;
    }
    void this.#keepTaking();
  }

  /** Takes no more workflows, and gives those that are running graceMs. Other workers get the rest. */
  async stop(graceMs = 30_000): Promise<void> {
    if (this.#stopping) return;
    this.#stopping = true;
    await this.#announce(AbortSignal.timeout(handBackMs)).catch(() => {}); // if this fails, the lease's end frees them
    await this.#within(graceMs, Promise.all([...this.#held.values()].map(({ ended }) => ended.promise)));
    const rest = [...this.#held].map(([assignment, { stop }]) => {
      stop.abort(new ClosedError());
      return this.#release(assignment, new ClosedError());
    });
    await this.#within(handBackMs, Promise.all(rest));
    this.#link.serving = false;
  }

  async #within(ms: number, work: Promise<unknown>): Promise<void> {
    const waiting = this.#link.life.child();
    await Promise.race([work, waiting.sleep(ms)]);
    waiting.cancel(null);
  }

  #announce(signal: AbortSignal): Promise<void> {
    this.#taking?.cancel(null);
    return this.#take(0, signal);
  }

  async #keepTaking(): Promise<void> {
    this.#taking?.cancel(null);
    const taking = (this.#taking = this.#link.life.child());
    while (!taking.over && !this.#stopping) {
      if (this.#link.outdated) await taking.sleep(heartbeatMs);
      else await this.#take(this.#slots, taking.signal).catch(() => taking.sleep(heartbeatMs));
    }
  }

  async #take(slots: number, signal: AbortSignal): Promise<void> {
    const take = () => ({ case: "take" as const, value: { lease: this.#link.lease, names: [...this.#offers.keys()], slots, after: this.#heard } });
    try {
      const { assignments } = (await this.#link.ask("Take", take, signal)) as pb.Assignments;
      for (const given of assignments) {
        if (given.grant <= this.#heard) continue; // a Take that has been replaced told of it too
        this.#heard = given.grant;
        void detached(() => this.#run(new Assignment(given)));
      }
    } catch (error) {
      if (causeOf(error)?.code !== "LEASE_LOST" || !(await this.#link.life.sleep(heartbeatMs / 5))) throw error;
      return this.#take(slots, signal);
    }
  }

  async #run(assignment: Assignment): Promise<void> {
    const { workflow: id, name, inputJson } = assignment.given;
    const [ended, stop, offer] = [new Latch(), new AbortController(), this.#offers.get(name)];
    this.#held.set(assignment, { ended, stop });
    try {
      // A worker may wake after a function's contract has changed, and its calls would then fail for good.
      while (this.#link.isRegistering() && !this.#link.outdated && !this.#stopping && (await this.#link.life.sleep(pollMs)));
      if (!offer || this.#stopping) throw new ClosedError(); // it may have been granted to this lease's earlier server
      if (this.#link.outdated) throw outdated();
      const fn = (tx: Tx) => offer.fn(tx, inputJson ? decode(inputJson) : undefined, id);
      const job = { ...offer, id, fn, inputJson, assignment, link: this.#link, tools: this.#tools, signal: stop.signal, maxAttempts: 1 };
      if ((await runJob(job)).repeat) throw new SluiceError("SUSPENDED", "its id had committed already");
    } catch (error) {
      if (error instanceof CommittedError) process.emitWarning(`sluice: ${error.message}`);
      else if (!stop.signal.aborted) await this.#release(assignment, this.#link.outdated ? outdated() : error);
    }
    this.#held.delete(assignment);
    ended.set();
  }

  /** Sends the steps that the cluster lacks, and then ends the grant. */
  async #release(assignment: Assignment, failure: unknown): Promise<void> {
    const { given, attempt, question, questionNumber, unsaved } = assignment;
    const send = async (kind: pb.Release_Kind, reason: string): Promise<void> => {
      const value = { workflow: given.workflow, grant: given.grant, attempt, kind, reason, question, questionNumber, retryAfterMs: causeOf(failure)?.retryAfterMs };
      for (;;) {
        try {
          return void (await this.#link.ask("Release", () => ({ case: "release", value })));
        } catch (error) {
          if (!causeOf(error)?.retryable || !(await this.#link.life.sleep(heartbeatMs))) throw error;
        }
      }
    };
    const reason = (failure instanceof Error ? `${failure.name}: ${failure.message}` : describe(failure)).slice(0, maxReasonLength);
    const kind = kindOf(failure) === FAIL && this.#link.isRegistering() ? RETRY : kindOf(failure); // the cluster may be about to refuse its functions
    await Promise.allSettled([...unsaved.keys()].map((request) => this.#link.ask("RecordSteps", () => request)));
    const released = question ? send(PAUSE, "").catch((error) => send(FAIL, `it could not pause: ${describe(error)}`)) : send(kind, reason);
    await released.catch(() => {}); // the client has closed, so the lease's end frees the workflow
  }
}

/** A failure that says nothing about the workflow. */
function outdated(): SluiceError {
  return new SluiceError("UNAVAILABLE", "the cluster has refused its worker's functions", true);
}

function kindOf(failure: unknown): pb.Release_Kind {
  const cause = causeOf(failure);
  const closed = failure instanceof ClosedError || (failure instanceof Error && failure.cause instanceof ClosedError);
  if (closed || failure instanceof UnknownOutcomeError || cause?.retryable || cause?.code === "SUSPENDED") return RETRY;
  return cause?.code === "DEADLINE" ? HUNG : FAIL;
}
