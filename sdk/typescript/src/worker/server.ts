import { createHash } from "node:crypto";
import { type Context, Latch } from "../context.js";
import { causeOf, ClosedError, CommittedError, describe, SluiceError } from "../errors.js";
import * as pb from "../gen/sluice_pb.js";
import { Assignment } from "../link/assignment.js";
import { heartbeatMs, type Link } from "../link/link.js";
import type { Options } from "../run/job.js";
import type { Tx } from "../run/tx.js";
import { decode } from "../values/json.js";
import { parseWhole } from "../values/outline.js";
import { outlineOf, type Schema } from "../values/schema.js";
import { detached } from "./detached.js";
import { refusedPause, type Release, releaseFor, Unfit } from "./release.js";
import { Slots } from "./slots.js";
import { runJob } from "./workflow.js";

const pollMs = 10;
const defaultSlots = 100;
const handBackMs = 2000;
const maxBranches = 128;

/** How often a submitted workflow is run. */
export interface Persistence {
  /** It is parked once it has thrown this often, 4 by default. An outage does not count, and Fail or a refusal is final at once. */
  tries?: number;
  /** How many copies of it race. The first to commit wins, and the others leave nothing behind. */
  branches?: number;
}

/** How to run submitted workflows. */
export interface ServeOptions extends Persistence, Pick<Options, "observe"> {
  /** How many may run at once, 100 by default. */
  slots?: number;
  /** By a workflow's name, the name of the one that is submitted if it fails. */
  onFailure?: Record<string, string>;
  /** Gives up offering them. The default fires after 15 seconds. */
  signal?: AbortSignal;
}

/** A workflow that can be submitted. */
export interface Offer extends Persistence, Pick<Options, "scope" | "timeoutMs" | "observe"> {
  name: string;
  /** An input that this cannot parse whole is handed back, for a worker of another release. */
  schema?: Schema<any, unknown>;
  onFailure?: string;
  fn(tx: Tx, input: any, id: string): unknown;
}

/** Refuses settings that the cluster would. */
export function checkPersistence({ tries = 1, branches = 1 }: Persistence = {}): void {
  if (!Number.isInteger(tries) || tries < 1 || tries >= 2 ** 32) throw new TypeError(`tries must be a whole number from 1, not ${tries}`);
  if (!Number.isInteger(branches) || branches < 1 || branches > maxBranches) throw new TypeError(`branches must be a whole number from 1 to ${maxBranches}, not ${branches}`);
}

function termsOf({ schema, tries, branches, onFailure }: Offer): Persistence & { schema: bigint; onFailure?: string } {
  const outline = schema && outlineOf(schema);
  // A default may be the time, or a random id, and two processes of one build must agree.
  const text = JSON.stringify(outline, (name, member) => (name === "default" ? true : member));
  return { tries, branches, onFailure, schema: text ? createHash("sha256").update(text).digest().readBigUInt64BE() : 0n };
}

/** Asks the cluster for submitted workflows, and runs them. Client.serve makes it. */
export class Server {
  readonly #link: Link;
  readonly #tools: Map<string, pb.Tool>;
  readonly #slots: Slots;
  readonly #offers = new Map<string, Offer>();
  #terms: ReturnType<typeof termsOf>[] = []; // of each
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
    this.#slots = new Slots(slots);
  }

  /** Adds workflows, and resolves once their names are known to the cluster. It stops the server if it cannot. */
  async offer(offers: Offer[], signal: AbortSignal): Promise<void> {
    for (const offer of offers) this.#offers.set(offer.name, offer);
    this.#terms = Array.from(this.#offers.values(), termsOf);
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
      else if (this.#slots.areOverdue) await taking.sleep(pollMs);
      else await this.#take(this.#slots.count, taking.signal).catch(() => taking.sleep(heartbeatMs));
    }
  }

  async #take(slots: number, signal: AbortSignal): Promise<void> {
    const take = () => ({ case: "take" as const, value: { lease: this.#link.lease, names: [...this.#offers.keys()], offers: this.#terms, slots, after: this.#heard } });
    try {
      const { assignments } = (await this.#link.ask("Take", take, signal)) as pb.Assignments;
      for (const given of assignments) {
        if (given.grant <= this.#heard) continue; // a Take that has been replaced told of it too
        this.#heard = given.grant;
        void detached(() => this.#run(new Assignment(given, this.#offers.get(given.name)?.branches ?? 1)));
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
      assignment.freeSlot = await this.#slots.take(this.#link.life, handBackMs);
      // A worker may wake after a function's contract has changed, and its calls would then fail for good.
      while (this.#link.isRegistering() && !this.#link.outdated && !this.#stopping && (await this.#link.life.sleep(pollMs)));
      if (!offer || this.#stopping) throw new ClosedError(); // it may have been granted to this lease's earlier server
      if (this.#link.outdated) throw outdated();
      const input = () => (inputJson ? decode(inputJson) : undefined);
      if (offer.schema) await parseWhole(offer.schema, input()).catch((error) => Promise.reject(new Unfit(describe(error))));
      const fn = (tx: Tx) => offer.fn(tx, input(), id);
      const job = { ...offer, id, inputJson, assignment, link: this.#link, tools: this.#tools, signal: stop.signal };
      if ((await runJob(job, fn)).repeat) throw new SluiceError("SUSPENDED", "its id had committed already");
    } catch (error) {
      assignment.freeSlot();
      if (error instanceof CommittedError) process.emitWarning(`sluice: ${error.message}`);
      else if (!stop.signal.aborted) await this.#release(assignment, this.#link.outdated ? outdated() : error);
    }
    this.#held.delete(assignment);
    ended.set();
  }

  /** Sends the steps that the cluster lacks, and then ends the grant. */
  async #release(assignment: Assignment, failure: unknown): Promise<void> {
    const { workflow, grant } = assignment.given;
    const send = async (release: Release): Promise<void> => {
      for (;;) {
        try {
          return void (await this.#link.ask("Release", () => ({ case: "release", value: { workflow, grant, sawRefusal: assignment.sawRefusal, ...release } })));
        } catch (error) {
          if (!causeOf(error)?.retryable || !(await this.#link.life.sleep(heartbeatMs))) throw error;
        }
      }
    };
    const release = releaseFor(assignment, failure);
    if (!assignment.pause && this.#link.isRegistering()) release.kind = pb.Release_Kind.RETRY; // the cluster may be about to refuse its functions
    // The steps go ahead of the release on its stream, and their answers may wait for its own.
    void Promise.allSettled([...assignment.unsaved.keys()].map((request) => this.#link.ask("RecordSteps", () => request)));
    const released = send(release).catch((error) => assignment.pause && send(refusedPause(release.attempt, error)));
    await released.catch(() => {}); // the client has closed, so the lease's end frees the workflow
  }
}

/** A failure that says nothing about the workflow. */
function outdated(): SluiceError {
  return new SluiceError("UNAVAILABLE", "the cluster has refused its worker's functions", true);
}
