import { hostname } from "node:os";
import { Context, jitter } from "../context.js";
import { describe, fromWire } from "../errors.js";
import * as pb from "../gen/sluice_pb.js";
import { type Body, HandshakeError, type Security, Stream } from "./stream.js";

const ownLevel = 5; // of the protocol
export const heartbeatMs = 250;
// Silence is counted in heartbeats and not by the clock. A paused worker, or a blocked
// event loop, misses its ticks, so it does not blame the gateway when it wakes.
const silentBeats = 4;
// The wait grows to this while every gateway fails, or a cluster that is merely slow could never be rejoined.
const maxSilentBeats = 8;
// A client that is away from its first gateway tries that again within this time.
const returnMs = 20_000;
// A client that is told to move tries every gateway, and makes at least this many tries. One address may be a load balancer's.
const leastTries = 4;
const returning = Symbol("it is time to try the first gateway again");
const moving = Symbol("it is time to look for a quicker gateway");

/** How to reach a cluster. */
export interface Config extends Security {
  /** host:port addresses. The client uses one at a time, in an order of its own, and moves on when that one fails. */
  gateways: string[];
  /** The host:port of a gateway on this machine, if it has one. The client then uses the others only while it fails. */
  localGateway?: string;
  /** What operators see this worker as. The default is host/pid. */
  name?: string;
  /** Is told about changes of gateway and lost leases. The default is silence, but for a refused token. */
  logger?: { warn(message: string): void };
  /** Gives up connecting. The default fires after 15 seconds. It has no effect once connected. */
  signal?: AbortSignal;
}

/** Keeps a stream and a lease, going round the gateways for as long as it lives. */
export class Link {
  readonly life = new Context();
  /** Told when the stream or the lease changes, and when life ends. */
  readonly followers = new Set<{ advance(): void; isOn?(stream: Stream): boolean }>();
  /** The calls of run. They are cancelled while every gateway refuses the token. */
  readonly callers = new Set<Context>();
  /**
   * Unset until a heartbeat has been confirmed on it. So the lease is safe before any
   * attempt resumes, and none uses up an incarnation on a gateway that has no leader.
   */
  stream?: Stream;
  lease = 0n; // 0 while there is none
  recordsInDatabase = false; // as the Welcome of that lease's stream says
  opened = 0; // how many Begins in a row have opened an attempt
  beginsUnawaited = false; // the last of those was answered before its function needed that
  outdated = false; // the cluster no longer accepts this worker's functions
  isRegistering = () => false; // it has yet to say so on the present stream
  serving = false; // a lease has one Take at a time
  readonly #retiring = new Set<Stream>(); // those that were left open for their attempts
  #movesFrom = 0; // when it starts to obey the visited gateway's advice to move
  #mustMove = false;
  #clockUs = 0n;
  // As named, or else from the first lease, so that another cluster's gateway refuses this worker.
  #cluster = process.env.SLUICE_CLUSTER ? JSON.stringify(process.env.SLUICE_CLUSTER) : "";
  #lastError = "";
  readonly #refusing = new Set<string>(); // the gateways that refused the token when they were last tried
  #silent = 0;
  #maxWait = silentBeats;

  constructor(private readonly config: Config) {
    const invalid = (address: string) => !/^[^/]+:\d+$/.test(address);
    if (!config.gateways?.length || config.gateways.some(invalid)) {
      throw new TypeError(`gateways must be a list of at least one host:port, not ${JSON.stringify(config.gateways)}`);
    }
    if (config.localGateway && invalid(config.localGateway)) {
      throw new TypeError(`localGateway must be a host:port, not ${JSON.stringify(config.localGateway)}`);
    }
    this.#stayConnected().catch((error) => this.close(error));
  }

  close(cause: unknown): void {
    this.life.cancel(cause);
    this.#notify();
  }

  /** Says why there is no gateway, if there is none. */
  excuse(): string {
    return this.stream || !this.#lastError ? "" : ` (${this.#lastError})`;
  }

  /** Resolves with the tools, once there is a stream and a lease. */
  tools(signal: AbortSignal): Promise<pb.Tool[]> {
    return this.#insist("connect", signal, async (stream) => stream.welcome?.tools);
  }

  /** Asks what became of a workflow id, until some gateway answers. */
  async outcome(workflow: string, signal?: AbortSignal): Promise<pb.Outcome> {
    return (await this.ask("GetOutcome", () => ({ case: "outcome", value: { workflow } }), signal)) as pb.Outcome;
  }

  /** Sends a request that is safe to repeat until some gateway answers, and throws the answer if that is an error. */
  ask(what: string, request: () => Body, signal?: AbortSignal): Promise<pb.Response["body"]["value"]> {
    return this.#insist(what, signal, async (stream, context) => {
      const asking = stream.life.child();
      let answer = undefined as pb.Response["body"] | undefined;
      const refusal = stream.send(request(), (body) => {
        answer = body;
        asking.cancel(null);
      });
      if (!refusal) await Promise.race([asking.done, context.done]);
      asking.cancel(null);
      if (refusal) throw refusal;
      if (answer?.case === "error") throw fromWire(answer.value);
      return answer?.value;
    });
  }

  /** Calls ask with one stream after another, until it gives an answer. */
  async #insist<T>(
    what: string,
    signal: AbortSignal | undefined,
    ask: (stream: Stream, context: Context) => Promise<T | undefined>,
  ): Promise<T> {
    const context = Context.following(signal);
    try {
      while (!this.life.over && !context.over) {
        const response = this.stream && (await ask(this.stream, context));
        if (response) return response;
        await this.#change(context);
      }
      if (this.life.over) throw this.life.cause;
      throw new Error(`${what} got no answer: ${describe(context.cause)}${this.excuse()}`, { cause: context.cause });
    } finally {
      context.cancel(null);
    }
  }

  async #change(context: Context): Promise<void> {
    const waiting = context.child();
    const follower = { advance: () => waiting.cancel(null) };
    this.followers.add(follower);
    await waiting.sleep(heartbeatMs);
    waiting.cancel(null);
    this.followers.delete(follower);
  }

  #notify(): void {
    for (const follower of Array.from(this.followers)) follower.advance();
  }

  #relink(stream: Stream | undefined, lease: bigint): void {
    if (this.stream === stream && this.lease === lease) return;
    this.stream = stream;
    this.lease = lease;
    this.#notify();
  }

  // Each client has its own order, so those that leave a gateway spread over the rest,
  // and it returns to the first, so that they spread out again after a restart.
  async #stayConnected(): Promise<void> {
    const gateways = shuffled(this.config.gateways);
    if (this.config.localGateway) gateways.unshift(this.config.localGateway);
    for (let i = 0, failures = 0; !this.life.over; i++) {
      const address = gateways[i % gateways.length];
      const start = performance.now();
      this.#maxWait = Math.min(silentBeats + Math.floor(failures / gateways.length), maxSilentBeats);
      const reason = await this.#visit(address, i % gateways.length !== 0, failures < Math.max(gateways.length, leastTries));
      if (reason === returning || reason === moving) {
        [i, failures] = [reason === returning ? -1 : i, 0];
        continue;
      }
      const stayedMs = performance.now() - start;
      const served = this.stream?.life.over && stayedMs > heartbeatMs;
      this.#leave(address, reason);
      if (served) failures = 0;
      else if (++failures % gateways.length === 0) await this.life.sleep(jitter(heartbeatMs) - stayedMs);
    }
  }

  /**
   * Keeps the lease alive through one gateway until that fails, and says why it did, or until it is time to try another.
   * A choosy client has not yet looked everywhere in vain, and so moves as soon as it is told to.
   */
  async #visit(address: string, away: boolean, choosy: boolean): Promise<unknown> {
    const stayUntil = performance.now() + jitter(returnMs);
    const visit = this.life.child();
    const stream = new Stream(this.life, address, this.config);
    [this.#silent, this.#movesFrom, this.#mustMove] = [0, choosy ? 0 : stayUntil, false];
    this.#heartbeat(stream);
    const ticker = setInterval(() => {
      if (++this.#silent >= this.#maxWait) {
        stream.life.cancel(new Error("no heartbeat was confirmed: the gateway is stalled or has no leader"));
      } else if (this.#mustMove || (away && performance.now() >= stayUntil && this.#retiring.size === 0)) {
        void this.#retire(stream);
        visit.cancel(this.#mustMove ? moving : returning);
      } else if (this.lease !== 0n) {
        this.#heartbeat(stream); // otherwise one is being taken, and this would take another
      }
    }, heartbeatMs);
    await Promise.race([stream.life.done, visit.done]);
    clearInterval(ticker);
    visit.cancel(stream.life.cause);
    return visit.cause;
  }

  /**
   * Keeps a stream, and the lease, alive until another has taken over and the attempts that
   * began on this one have ended. Moving them would repeat the calls that they are waiting for.
   */
  async #retire(stream: Stream): Promise<void> {
    this.#retiring.add(stream);
    let silent = 0;
    const ticker = setInterval(() => {
      const used = this.stream === stream || [...this.followers].some((follower) => follower.isOn?.(stream));
      if (++silent >= silentBeats || this.lease === 0n || !used) return stream.life.cancel(new Error("the worker has moved on"));
      stream.sendHeartbeat({ lease: this.lease, clockUs: this.#clockUs, level: ownLevel, moved: this.stream !== stream }, (answer) => {
        if (answer.case !== "lease") return;
        silent = 0;
        if (answer.value.clockUs > this.#clockUs) this.#clockUs = answer.value.clockUs;
      });
    }, heartbeatMs);
    await stream.life.done;
    clearInterval(ticker);
    this.#retiring.delete(stream);
    this.#notify();
  }

  #leave(address: string, reason: unknown): void {
    if (this.stream && !this.stream.life.over) return; // the gateway that it is trying to leave still serves
    this.#relink(undefined, this.lease);
    if (this.life.over) return;
    this.#lastError = `gateway ${address}: ${describe(reason)}`;
    this.config.logger?.warn(`sluice: leaving ${this.#lastError}`);
    if (reason instanceof Unwelcome || (reason instanceof HandshakeError && reason.denied)) this.#refused(address, reason);
    else this.#refusing.delete(address);
  }

  /** Fails workflows once every gateway refuses the token. The link goes on trying, since it may be put back. */
  #refused(address: string, cause: Error): void {
    const { gateways, localGateway, logger = console } = this.config;
    const connected = this.#clockUs !== 0n || this.lease !== 0n;
    if (connected && this.#refusing.size === 0) logger.warn(`sluice: this worker's token was refused (${this.#lastError})`);
    this.#refusing.add(address);
    if (![localGateway || address, ...gateways].every((gateway) => this.#refusing.has(gateway))) return;
    const refusal = new Error(`every gateway refuses this worker or its token (${this.#lastError})`, { cause });
    if (!connected) this.close(refusal); // fails connect at once
    for (const caller of this.callers) caller.cancel(refusal);
  }

  #heartbeat(stream: Stream): void {
    const { lease } = this;
    const worker = lease === 0n ? (this.config.name ?? `${hostname()}/${process.pid}`) : "";
    stream.sendHeartbeat({ lease, worker, clockUs: this.#clockUs, cluster: this.#cluster, level: ownLevel }, (answer) => {
      if (answer.case === "error" && answer.value.code === pb.Error_Code.INVALID) return stream.life.cancel(new Unwelcome(answer.value.message));
      if (answer.case === "lease" && answer.value.level < ownLevel) return stream.life.cancel(new Unwelcome(`it is below protocol level ${ownLevel}: run \`sluice upgrade finish\` of 0.4.0`));
      const lost = answer.case === "error" && answer.value.code === pb.Error_Code.LEASE_LOST;
      if ((answer.case !== "lease" && !lost) || this.#retiring.has(stream)) return;
      this.#refusing.clear();
      this.#silent = 0;
      this.#maxWait = answer.case === "lease" && answer.value.busy ? maxSilentBeats : silentBeats;
      if (lease !== this.lease) return; // about a lease that is already given up
      if (answer.case === "lease") this.#renew(stream, answer.value);
      else this.#replaceLease(stream);
    });
  }

  #renew(stream: Stream, lease: pb.Lease): void {
    if (lease.move && performance.now() >= this.#movesFrom) {
      const hasAnother = this.stream && this.stream !== stream && !this.stream.life.over;
      if (hasAnother) return stream.life.cancel(new Error("the gateway is much slower than the others"));
      this.#mustMove = true;
    }
    if (lease.clockUs > this.#clockUs) this.#clockUs = lease.clockUs;
    this.recordsInDatabase = !!stream.welcome?.recordsInDatabase;
    this.#cluster ||= lease.cluster;
    stream.backlogged = lease.backlogged;
    if (this.lease !== 0n && this.stream !== stream) this.#heartbeat(stream); // the one just answered was dated before the outage
    this.#relink(stream, lease.id);
  }

  #replaceLease(stream: Stream): void {
    this.config.logger?.warn(`sluice: lease ${this.lease} expired`);
    this.#relink(stream, 0n);
    this.#heartbeat(stream);
  }
}

/** The answer to a heartbeat that will never be taken, such as one that names no cluster. */
class Unwelcome extends Error {}

function shuffled<T>(items: T[]): T[] {
  const ranked = items.map((item) => ({ item, rank: Math.random() }));
  return ranked.sort((a, b) => a.rank - b.rank).map(({ item }) => item);
}
