import type { IncomingMessage } from "node:http";
import { json } from "node:stream/consumers";
import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import WebSocket from "ws";
import { Context } from "../context.js";
import { fromWire, SluiceError } from "../errors.js";
import * as pb from "../gen/sluice_pb.js";
import { Shortcuts } from "./shortcut.js";

const maxMessageBytes = 16 << 20;
/** A batch is kept small so that a heartbeat never waits long behind one. */
export const maxBatchBytes = 64 << 10;
// A request that the gateway's transport rejected would break every stream that it was resent on.
const maxRequestBytes = maxMessageBytes - 2 * maxBatchBytes;

/** How to prove who is at each end of a connection. */
export interface Security {
  // TLS hides the token and the calls, for about 5% more CPU and under 1 ms of wait, as measured with Go workers. It
  // is off because sluice dev serves plain text on loopback. Turn it on for any other cluster. See
  // journal/security.md.
  /** true trusts the system's authorities. Without it, the connection is plain text. */
  tls?: boolean | TlsOptions;
  /** Sent as a bearer token. */
  token?: string;
}

/** Certificates and keys are PEM. */
export interface TlsOptions {
  ca?: string | Buffer;
  cert?: string | Buffer;
  key?: string | Buffer;
  /** The name that the gateway's certificate must have, if not the one in its address. */
  servername?: string;
}

export type Body = NonNullable<MessageInitShape<typeof pb.RequestSchema>["body"]>;
export type Handler = (response: pb.Response["body"]) => void;

/** The HTTP answer of a gateway, or of a proxy before it, that did not open the stream. */
export class HandshakeError extends Error {
  /** The token was the reason, so trying again cannot help. */
  readonly denied: boolean;

  constructor({ statusCode, statusMessage }: IncomingMessage, reason?: string) {
    super(`the stream was refused with HTTP ${statusCode} ${statusMessage}${reason ? `: ${reason}` : ""}`);
    this.denied = statusCode === 401 || statusCode === 403;
  }
}

/**
 * One connection to a gateway, as api/sluice.proto specifies it. It is never repaired: what is
 * unanswered when it ends gets no answer, and its attempts resume on the next.
 */
export class Stream {
  readonly life: Context;
  /** Set before any response is handled. */
  welcome?: pb.Welcome;
  shortcuts?: Shortcuts; // likewise
  backlogged = false; // as the last heartbeat was told
  onInvocation?: (invocation: pb.Invocation) => void; // set before any function is offered
  readonly #socket: WebSocket;
  readonly #handlers = new Map<bigint, Handler>();
  readonly #queue: Uint8Array[] = []; // one for each waiting caller, and each call that was noted
  #heartbeat?: { id: bigint; bytes: Uint8Array }; // goes ahead of the queue
  #lastId = 0n;
  #writing = true; // requests are queued until the connection is open

  constructor(parent: Context, address: string, security: Security) {
    this.#socket = openSocket(address, security);
    this.life = parent.child();
    this.#socket.on("open", () => this.#write());
    this.#socket.on("message", (bytes: Buffer, binary) => this.#read(bytes, binary));
    this.#socket.on("unexpected-response", async (_, response) => {
      const body = await json(response).catch(() => null); // a proxy's answer may be anything
      this.life.cancel(new HandshakeError(response, (body as { message?: string } | null)?.message));
    });
    this.#socket.on("error", (error) => this.life.cancel(error));
    this.#socket.on("close", () => this.life.cancel(new Error("the gateway ended the stream")));
    void this.life.done.then(() => this.#socket.terminate());
  }

  /** Queues a request, or says why it cannot. Requests are written in the order of the calls to send. */
  send(body: Body, handle: Handler): SluiceError | undefined {
    const bytes = this.#encode(body);
    if (bytes.length > maxRequestBytes) {
      return new SluiceError("TOO_LARGE", `a request of ${bytes.length} bytes is over the limit of ${maxRequestBytes}`);
    }
    this.#queue.push(bytes);
    this.#expect(handle);
    return undefined;
  }

  /** Is send for a small request that can go with the next, which is a heartbeat at the latest. */
  enqueue(body: Body, handle: Handler): void {
    this.#queue.push(this.#encode(body));
    this.#handlers.set(this.#lastId, handle);
  }

  /** Queues a request that has no response. It goes with the next that has, which is a heartbeat at the latest. */
  note(value: MessageInitShape<typeof pb.NoteSchema>): void {
    this.#queue.push(this.#encode({ case: "note", value }));
  }

  /** Replaces any heartbeat that is still unsent. */
  sendHeartbeat(value: MessageInitShape<typeof pb.HeartbeatSchema>, handle: Handler): void {
    if (this.#heartbeat) this.#handlers.delete(this.#heartbeat.id);
    this.#heartbeat = { bytes: this.#encode({ case: "heartbeat", value }), id: this.#lastId };
    this.#expect(handle);
  }

  /** Returns a WorkRequest with one request. Several of those in a row are one with all of theirs. */
  #encode(body: Body): Uint8Array {
    return toBinary(pb.WorkRequestSchema, create(pb.WorkRequestSchema, { requests: [{ id: ++this.#lastId, body }] }));
  }

  #expect(handle: Handler): void {
    this.#handlers.set(this.#lastId, handle);
    if (this.#writing) return;
    this.#writing = true;
    process.nextTick(() => this.#write());
  }

  /** Sends whatever is ready as one WorkRequest, and the next only when that has gone. */
  #write(): void {
    let count = 0;
    for (let bytes = 0; count < this.#queue.length && bytes < maxBatchBytes; count++) bytes += this.#queue[count].length;
    const batch = this.#queue.splice(0, count);
    if (this.#heartbeat) batch.unshift(this.#heartbeat.bytes);
    this.#heartbeat = undefined;
    this.#writing = batch.length > 0 && !this.life.over;
    if (!this.#writing) return;
    this.#socket.send(Buffer.concat(batch), (error) => (error ? this.life.cancel(error) : this.#write()));
  }

  #read(bytes: Buffer, binary: boolean): void {
    let responses: pb.Response[] = [];
    try {
      if (!binary) throw new Error("the stream carries only binary messages");
      if (this.welcome) responses = fromBinary(pb.WorkResponseSchema, bytes).responses;
      this.welcome ??= fromBinary(pb.WelcomeSchema, bytes);
      this.shortcuts ??= new Shortcuts(this.welcome);
    } catch (error) {
      this.life.cancel(error);
    }
    for (const response of responses) this.#receive(response);
  }

  #receive({ id, body }: pb.Response): void {
    if (body.case === "error" && body.value.code === pb.Error_Code.UNAVAILABLE) this.life.cancel(fromWire(body.value));
    if (this.life.over) return;
    if (body.case === "invoke") return this.onInvocation?.(body.value);
    const handle = this.#handlers.get(id);
    this.#handlers.delete(id);
    handle?.(body);
  }
}

function openSocket(address: string, { tls, token }: Security): WebSocket {
  const { ca, key, cert, servername } = typeof tls === "object" ? tls : ({} as TlsOptions);
  const forTls = { ca, key, cert, servername }; // ws passes these on to node:tls
  return new WebSocket(`${tls ? "wss" : "ws"}://${address}/v1/Work`, {
    ...forTls,
    headers: token ? { authorization: `Bearer ${token}` } : {},
    maxPayload: maxMessageBytes,
    perMessageDeflate: false,
  });
}
