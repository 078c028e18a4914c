// Plays the shared scenarios with the TypeScript SDK. sdk/scenarios/README.md has the protocol.
import { EventEmitter, on, once } from "node:events";
import { createInterface } from "node:readline";
import { z } from "zod";
import { AbortedError, App, CallError, causeOf, CommitRefusedError, connect, ExactNumber, Fail, FailedError, ParkedError, type Placeholder, RefusedError, type Server, type Tx, UnknownOutcomeError } from "../src/index.js";

interface Order {
  op: string;
  job: number;
  fn: number;
  id: string;
  name: string;
  input?: unknown;
  value?: unknown;
  scope?: string[];
  branches?: number;
  timeout_ms?: number;
  max_attempts?: number;
  begin_first?: boolean;
  background?: boolean;
  pure?: boolean;
  final?: boolean;
  slots?: number;
  delay_ms?: number;
  first_tried_ms?: number;
  calls: { tool: string; arguments: object; ref?: string; with?: string }[];
}

const { SLUICE_TOKEN: token, SLUICE_LOCAL_GATEWAY: localGateway } = process.env;
const client = await connect({ gateways: process.argv[2].split(","), localGateway, token, signal: AbortSignal.timeout(60_000) });
const inboxes = new EventEmitter().setMaxListeners(0);
let lastFn = 0;
let server: Server | undefined;

write({ event: "ready", tools: client.tools.map((tool) => tool.name) });
for await (const line of createInterface(process.stdin)) {
  const order: Order = JSON.parse(line);
  if (order.op === "run") void report(order, run(order));
  else if (order.op === "outcome") void report(order, client.outcome(order.id));
  else if (order.job) void report(order, steer(order));
  else inboxes.emit(String(order.fn), order);
}
client.close();

function write(event: object): void {
  console.log(JSON.stringify(event, function (this: any, name, value) {
    return typeof value === "bigint" || this[name] instanceof ExactNumber ? Number(value) : value;
  }));
}

async function report({ job }: Order, result: Promise<object>): Promise<void> {
  const news = await result.then(
    (value) => ({ ...value, attempt: undefined, error: undefined }),
    (error) => ({ error: describe(error) }),
  );
  write({ event: "done", job, ...news });
}

function run({ job, id, input, scope, branches, timeout_ms: timeoutMs, max_attempts: maxAttempts, begin_first: beginFirst }: Order): Promise<object> {
  return client.run({ id, input: expand(input), scope, branches, timeoutMs, maxAttempts, beginFirst }, (tx) => enter(job, tx, input));
}

async function enter(job: number, tx: Tx, input: unknown): Promise<unknown> {
  const [fn, changes] = [++lastFn, tx.changes.map((change) => change.description)];
  write({ event: "entered", job, fn, branch: tx.branch, attempt: tx.attempt.number, run: tx.run, changes, value: String(input) });
  return obey(tx, fn, input).finally(() => write({ event: "left", fn }));
}

/** Carries out an order about submitted workflows. */
async function steer({ op, job, id, name, input, value, slots, delay_ms: delayMs, first_tried_ms: firstTried }: Order): Promise<object> {
  if (op === "submit") return { value: await client.submit(name, expand(input), { id, delayMs, firstTried }) };
  if (op === "result") return { value: await client.result(id) };
  if (op === "signal") return { value: (await client.signal(id, value)) === "ACCEPTED" };
  if (op === "cancel") return { value: await client.cancel(id, "as agreed") };
  if (op === "status") return client.status(id).then(({ state, steps, question }) => ({ state, steps, value: question }));
  if (op === "answer") await client.answer(await client.status(id), value);
  if (op === "serve") server = await client.serve({ [name]: (tx, input) => enter(job, tx, input) }, { slots: slots || undefined });
  if (op === "stop") await server?.stop(0);
  return {};
}

async function obey(tx: Tx, fn: number, input: unknown): Promise<unknown> {
  let lastValue: unknown;
  let lastError: unknown = new Error("the function's own error");
  for await (const [order] of on(inboxes, String(fn), { signal: tx.signal }) as AsyncIterable<[Order]>) {
    if (order.op === "return") return expand(order.value);
    if (order.op === "throw") throw order.final ? new Fail("the function's own error") : lastError;
    if (order.op === "change_input") {
      Object.assign(input as object, { changed: true });
      continue;
    }
    const settled = order.op === "calls" ? callAll(tx, order.calls, lastValue) : Promise.allSettled([perform(tx, order)]);
    if (order.background) continue;
    const answers = (await settled).map((s) => (s.status === "fulfilled" ? { value: (lastValue = s.value) } : { error: describe((lastError = s.reason)) }));
    write({ event: "answered", fn, answers });
  }
  throw new Error("the orders ended");
}

async function perform(tx: Tx, order: Order): Promise<unknown> {
  if (order.op === "pause") return tx.pause(order.value);
  if (order.op === "child") return tx.submit(order.name, order.input, { delayMs: order.delay_ms });
  if (order.pure) return tx.step(order.name, expand(order.input), (signal) => think(signal, order), { pure: true, result: z.any() });
  // The order stands for a global that the step reads. An app that never starts can declare a step at any time.
  return new App().recorded(order.name, z.any(), (_, { signal }) => think(signal, order), { result: z.any() })(tx, expand(order.input));
}

async function think(signal: AbortSignal, order: Order): Promise<unknown> {
  if (order.background) {
    write({ event: "thinking", fn: order.fn });
    await once(signal, "abort");
  }
  return order.value;
}

function callAll(tx: Tx, calls: Order["calls"], lastValue: unknown): Promise<PromiseSettledResult<unknown>[]> {
  const each = calls.map((c) => (tx: Tx) => Promise.allSettled([call(tx, c, lastValue)]));
  return each.length === 1 ? each[0](tx) : tx.all(...each).then((all) => all.flat());
}

async function call(tx: Tx, c: Order["calls"][0], lastValue?: unknown): Promise<unknown> {
  const args = Object.fromEntries(Object.entries(c.arguments).map(([name, value]) => [name, expand(value)]));
  if (c.with) args[c.with] = lastValue;
  const value = await tx.call(c.tool, args, { repeat: true });
  return c.ref ? (value as Placeholder).ref(c.ref) : value;
}

function expand(value: unknown): unknown {
  return value === "$lossy" ? new Map([["lost", 1]]) : value;
}

function describe(error: unknown): object {
  if (error instanceof CommitRefusedError) return { type: "commit_refused", retryable: causeOf(error)?.retryable, reason: error.reason };
  if (error instanceof FailedError) return { type: "failed", code: error.cause.code, reason: error.message };
  if (error instanceof ParkedError) return { type: "parked", reason: error.message };
  const types = { unknown: UnknownOutcomeError, aborted: AbortedError, refused: RefusedError, call: CallError };
  const type = Object.entries(types).find(([, type]) => error instanceof type)?.[0] ?? "own";
  return { type, code: causeOf(error)?.code, retryable: causeOf(error)?.retryable };
}
