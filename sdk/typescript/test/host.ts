// A worker with its own functions, as sdk/scenarios/README.md specifies.
import { createInterface } from "node:readline";
import { z } from "zod";
import { App, type Invocation, Refused, RefusedError, Retry, type Tx } from "../src/index.js";

const { env } = process;
const app = new App({ gateways: process.argv[2].split(","), slots: Number(env.HOST_SLOTS ?? 16), signal: AbortSignal.timeout(120_000) });

/** Has the back end say what a function does. */
async function ask(name: string, args: object, invocation?: Invocation, result?: unknown): Promise<unknown> {
  const body = JSON.stringify({ function: name, worker: env.HOST_NAME, key: invocation?.idempotencyKey ?? "", arguments: args, result });
  const reply = (await (await fetch(env.HOST_BACKEND!, { method: "POST", body })).json()) as { do: string; value: unknown };
  if (reply.do === "refuse") throw new Refused("the back end says no", reply.value);
  if (reply.do === "retry") throw new Retry("not now");
  if (reply.do === "throw") throw new Error("the back end broke");
  if (reply.do === "altered") return { receipt: { toJSON: () => [reply.value] } };
  return reply.do === "lossy" ? new Map() : reply.value;
}

const resources = ["order/{order}"];
const Order = z.object({ order: z.string() });
const Letter = Order.extend({ text: z.string() });
const Payment = Order.extend({ cents: z.int(), card: z.object({ holder: z.string() }).nullish(), rate: z.number().default(0) });
const functions: Record<string, (tx: Tx, input: any) => Promise<unknown>> = {
  price: app.read("price", Order, (input) => ask("price", input), { resources }),
  charge: app.reversible("charge", Payment, (input, invocation) => ask("charge", input, invocation), {
    undo: (result, input, invocation) => ask("refund", input, invocation, result),
    undoLeavesTrace: false,
    dedupe: "key", keyLifetimeMs: 86_400_000,
    resources,
  }),
  book: app.irreversible("book", Order.extend({ text: env.HOST_NUMBERED ? z.int() : z.string() }), (input, invocation) => ask("book", input, invocation), {
    resources: [],
    mayRefuse: true,
    dedupe: "key", keyLifetimeMs: 86_400_000,
    returns: z.string(),
    version: Number(env.HOST_VERSION ?? 1),
  }),
  confirm: app.irreversible("confirm", Order, (input, invocation) => ask("confirm", input, invocation), { decides: true, dedupe: "key", keyLifetimeMs: 86_400_000, remembersRefusals: true, resources: [], returns: z.string() }),
  email: app.irreversible("email", Letter, (input, invocation) => ask("email", input, invocation), { dedupe: "none", resources: [], mayRefuse: true }),
};

interface Job {
  job: number;
  id: string;
  end: string;
  calls: { tool: string; arguments: object; with?: string }[];
}

function write(event: object): void {
  console.log(JSON.stringify(event));
}

function describe(error: unknown): object {
  if (error instanceof RefusedError) return { type: "refused", reason: error.reason, body: JSON.stringify(error.body) };
  return { type: "other", reason: String(error) };
}

async function run({ job, id, end, calls }: Job): Promise<void> {
  let answers: { value: unknown }[] = [];
  const workflow = async (tx: Tx) => {
    answers = [];
    for (const call of calls) {
      const last = call.with ? { [call.with]: String(answers.at(-1)!.value) } : {};
      answers.push({ value: await functions[call.tool](tx, { ...call.arguments, ...last }) });
    }
    if (end === "throw") throw new Error("it changed its mind");
    if (end === "hang") await new Promise(() => write({ event: "hanging", job }));
  };
  const error = await (end === "alone" ? workflow(undefined as never) : app.run(workflow, { id })).then(() => null, describe);
  write({ event: "done", job, answers, error });
}

const error = await app.start().then(() => null, describe);
write({ event: "ready", error });
if (!error) {
  for await (const line of createInterface({ input: process.stdin })) void run(JSON.parse(line));
  await app.stop();
  write({ event: "stopped" });
}
