// Offers a worker's functions on its stream, and runs them when a gateway asks.
import type { MessageInitShape } from "@bufbuild/protobuf";
import { Latch } from "../context.js";
import { describe, fromWire, Refused, Retry, SluiceError } from "../errors.js";
import * as pb from "../gen/sluice_pb.js";
import type { Link } from "../link/link.js";
import { Shortcuts } from "../link/shortcut.js";
import type { Stream } from "../link/stream.js";
import { encode } from "../values/json.js";
import { detached } from "./detached.js";

export type Declaration = MessageInitShape<typeof pb.DeclarationSchema>;
/** Runs a function, and resolves with its result as JSON. */
export type Handler = (invocation: pb.Invocation) => Promise<string>;
export type Logger = { warn(message: string): void };
type Return = Partial<Omit<pb.Return, "$typeName">>;

export const maxResultBytes = 256 << 10;
/** Of an irreversible function's result, a gateway may keep only the parts that are quoted. */
export const maxHeldResultBytes = 4 << 20;
const maxMessageLength = 1000;
/** A registration that was refused is tried again after this long, since the other worker may have gone. */
const refusedMs = 5000;
const pollMs = 20;

/** Where an app's functions and collections are declared. */
export interface Registry {
  readonly logger: Logger;
  declare(declaration: Declaration, name?: string, handler?: Handler): void;
  checkRegistered(): void;
}

/** A function has returned, so it has taken effect, but its result cannot be sent. */
export class ResultLost extends Error {
  constructor(
    message: string,
    /** JSON that the workflow would take for another value, but with which the call can be undone. */
    readonly forTheUndo = "",
  ) {
    super(message);
  }
}

/** A follower of the link. It keeps each result until a gateway has acknowledged it, so a call whose gateway dies is not left in doubt. */
export class Host {
  /** Why the cluster refused the last registration, if it did. */
  refusal?: SluiceError;
  #declarations: Declaration[] = [];
  readonly #handlers = new Map<string, Handler>();
  #stream?: Stream; // the last on which it registered
  #registration = 0; // counts them, so that only the last one's answer is believed
  #answered = new Latch();
  #first = true;
  readonly #running = new Map<pb.Invocation, Stream>();
  readonly #unacknowledged = new Map<Return, Stream>(); // with the stream that has each
  #lastBusy = 0;

  constructor(
    private readonly link: Link,
    private readonly tools: Map<string, pb.Tool>,
    private readonly slots: number,
    private readonly logger: Logger,
  ) {
    link.followers.add(this);
    link.isRegistering = () => this.#declarations.length > 0 && !(this.#answered.isSet && this.#stream === link.stream && !link.stream?.life.over);
  }

  /** Replaces what the worker offers, and resolves once the cluster has agreed. */
  async register(declarations: Declaration[], handlers: Map<string, Handler>, signal: AbortSignal): Promise<void> {
    [this.#declarations, this.#first] = [[...declarations], true];
    for (const [name, handler] of handlers) this.#handlers.set(name, handler);
    this.#registerAgain();
    const expired = new Promise((resolve) => signal.addEventListener("abort", resolve, { once: true }));
    await Promise.race([this.#answered.promise, this.link.life.done, expired]);
    if (this.link.life.over) throw this.link.life.cause;
    if (!this.#answered.isSet) throw new SluiceError("UNAVAILABLE", `the functions were not registered in time${this.link.excuse()}`, true);
    if (this.refusal) throw this.refusal;
  }

  /**
   * Stops taking calls, and gives those that are running graceMs. First it goes on until it has been idle for quietMs, or
   * for lingerMs at most. A script that ends with a commit would otherwise leave that commit's held calls to the next worker.
   */
  async drain(lingerMs: number, quietMs: number, graceMs: number): Promise<void> {
    if (this.#handlers.size === 0) return;
    this.#lastBusy = performance.now();
    await this.#until(lingerMs, () => this.#running.size === 0 && performance.now() > this.#lastBusy + quietMs);
    this.#declarations = [];
    const stream = this.#stream;
    if (stream && !stream.life.over) this.#register(stream);
    const withdrawn = () => this.#answered.isSet || !stream || stream.life.over;
    await this.#until(graceMs, () => withdrawn() && this.#running.size + this.#unacknowledged.size === 0);
  }

  async #until(limitMs: number, done: () => boolean): Promise<void> {
    const end = performance.now() + limitMs;
    while (!done() && performance.now() < end && !this.link.life.over) await this.link.life.sleep(pollMs);
  }

  advance(): void {
    const { stream } = this.link;
    if (!stream || stream.life.over) return;
    for (const [result, carrier] of this.#unacknowledged) {
      if (carrier.life.over) this.#return(Object.assign(result, { invocation: 0n }), stream);
    }
    if (stream === this.#stream || this.#declarations.length === 0) return;
    if (this.#stream && !this.#stream.life.over) this.#stream.send({ case: "register", value: {} }, () => {}); // or it would never be left idle
    this.#register(stream);
  }

  isOn(stream: Stream): boolean {
    return [...this.#running.values(), ...this.#unacknowledged.values()].includes(stream);
  }

  #registerAgain(): void {
    this.#expectAnswer();
    if (this.#stream === this.link.stream) this.#stream = undefined;
    this.advance();
  }

  #expectAnswer(): number {
    if (this.#answered.isSet) this.#answered = new Latch();
    return ++this.#registration;
  }

  #register(stream: Stream): void {
    const registration = this.#expectAnswer();
    this.#stream = stream;
    stream.onInvocation = (invocation) => void this.#invoke(stream, invocation);
    const value = { declarations: this.#declarations, slots: this.slots, first: this.#first, completes: true };
    const tooLarge = stream.send({ case: "register", value }, (answer) => {
      if (registration !== this.#registration) return;
      if (answer.case === "registered") this.#accept(stream, answer.value);
      else void this.#refuse(fromWire(answer.case === "error" ? answer.value : undefined));
    });
    if (tooLarge) void this.#refuse(tooLarge);
  }

  #accept(stream: Stream, welcome: pb.Welcome): void {
    [stream.welcome, stream.shortcuts] = [welcome, new Shortcuts(welcome)];
    for (const tool of welcome.tools) this.tools.set(tool.name, tool);
    [this.refusal, this.#first, this.link.outdated] = [undefined, false, false];
    this.#answered.set();
  }

  async #refuse(refusal: SluiceError): Promise<void> {
    [this.refusal, this.link.outdated] = [refusal, true];
    if (!this.#first) this.logger.warn(`sluice: this worker no longer offers its functions: ${refusal.message}`);
    this.#answered.set();
    const registration = this.#registration;
    if ((await this.link.life.sleep(refusedMs)) && registration === this.#registration) this.#registerAgain();
  }

  async #invoke(stream: Stream, invocation: pb.Invocation): Promise<void> {
    this.#running.set(invocation, stream);
    let result: Return;
    try {
      const handler = this.#handlers.get(invocation.name)!;
      result = { kind: pb.Return_Kind.DONE, valueJson: withinLimit(await detached(() => handler(invocation)), maxHeldResultBytes) };
    } catch (error) {
      result = this.#failed(invocation, error);
    }
    this.#running.delete(invocation);
    this.#lastBusy = performance.now();
    this.#return({ ...result, invocation: invocation.id, ticket: invocation.ticket }, stream);
    if (stream.life.over) this.advance();
  }

  #return(result: Return, stream: Stream): void {
    if (result.ticket?.length) this.#unacknowledged.set(result, stream);
    stream.send({ case: "return", value: result }, () => this.#unacknowledged.delete(result));
  }

  /** Only Refused and Retry say that nothing happened. */
  #failed({ name, undo }: pb.Invocation, error: unknown): Return {
    const message = describe(error).slice(0, maxMessageLength);
    if (error instanceof Refused) return { kind: pb.Return_Kind.REFUSED, message, valueJson: this.#dataOf(error), unrun: error instanceof Unrun };
    if (error instanceof Retry) return { kind: pb.Return_Kind.RETRY, message, retryAfterMs: Math.round(Math.min(Math.max(error.afterMs || 0, 0), 3_600_000)) };
    const what = undo ? `the undo of ${name}` : name;
    if (error instanceof ResultLost) {
      this.logger.warn(`sluice: ${what} has returned, but ${message}`);
      return { kind: pb.Return_Kind.DONE, message, valueJson: error.forTheUndo };
    }
    this.logger.warn(`sluice: ${what} threw an unexpected error: ${(error as Error)?.stack ?? message}`);
    return { kind: pb.Return_Kind.ERROR, message: `${what} threw: ${message}` };
  }

  #dataOf(refusal: Refused): string | undefined {
    try {
      return withinLimit(encode(refusal.data, "the data of a refusal"));
    } catch (error) {
      this.logger.warn(`sluice: the data of a refusal is left out: ${describe(error)}`);
      return undefined;
    }
  }
}

/** A refusal of a function's arguments. The function has not been asked, and an earlier run of it may have taken effect. */
export class Unrun extends Refused {}

/** Returns some JSON, unless it is too large for a result. */
export function withinLimit(valueJson: string, limit = maxResultBytes): string {
  const size = Buffer.byteLength(valueJson);
  if (size > limit) throw new ResultLost(`its result has ${size} bytes, and the limit is ${limit}`);
  return valueJson;
}
