// The runner of the scenarios about records: see sdk/scenarios/README.md. Its argument is the gateways.
import { createInterface } from "node:readline";
import { z } from "zod";
import { App, CallError, type Tx } from "../src/index.js";

class OwnError extends Error {}

const app = new App({ gateways: process.argv[2]!.split(","), signal: AbortSignal.timeout(120_000) });
const Order = z.object({ by: z.string(), n: z.number().int().default(0), paid: z.boolean().default(false) });
const orders = app.records("orders", Order, { index: ["by", "n", "paid"] });
const emit = (event: object) => console.log(JSON.stringify(event));
const mail = app.irreversible("mail", z.object({ text: z.string() }), ({ text }) => emit({ event: "mailed", value: text }), { dedupe: "key", keyLifetimeMs: 86_400_000, resources: [], mayRefuse: true });
const permits = new Map<number, () => void>();

const verbs: Record<string, (tx: Tx, ...args: any[]) => unknown> = {
  get: async (tx, key) => (await orders.get(tx, key))?.n,
  set: (tx, key, value) => orders.set(tx, key, { n: 0, paid: false, ...value }),
  delete: (tx, key) => orders.delete(tx, key),
  find: async (tx, where, more) => [...(await orders.find(tx, where, more)).keys()],
  count: async (tx, key) => {
    const { n } = (await orders.get(tx, key))!;
    await orders.get(tx, `${key}/pause`);
    await orders.update(tx, key, { n: n + 1 });
  },
  toggle: async (tx, by, key) => {
    const found = [...(await orders.find(tx, { by })).keys()];
    await (found.length < 3 ? orders.set(tx, key, Order.parse({ by })) : orders.delete(tx, found[0]));
    return found;
  },
  mail: async (tx, text) => void (await mail(tx, { text })),
  try: attempt,
  throw: () => Promise.reject(new OwnError()),
};

const transact = app.transactional("transact", z.array(z.array(z.any())), async (tx, operations) => {
  const answers = [];
  for (const [verb, ...args] of operations) answers.push((await verbs[verb](tx, ...args)) ?? null);
  return answers;
});

async function attempt(tx: Tx, operations: any[][]): Promise<unknown> {
  try {
    return await transact(tx, operations);
  } catch (error) {
    if (error instanceof OwnError || error instanceof TypeError || error instanceof CallError) return "thrown";
    throw error;
  }
}

async function workflow(tx: Tx, job: number, script: any[]): Promise<unknown[]> {
  const think = () =>
    new Promise<null>((resolve) => {
      permits.set(job, () => resolve(null));
      emit({ event: "thinking", job });
    });
  const answers = [];
  for (const step of script) {
    if (step.call) answers.push(await transact(tx, step.call));
    else if (step.try) answers.push(await attempt(tx, step.try));
    else if (step.together) await tx.all(...step.together.map((operations: any[][]) => (tx: Tx) => transact(tx, operations)));
    else await tx.step("think", answers, think, { pure: true });
  }
  return answers;
}

const client = await app.client();
emit({ event: "ready" });
for await (const line of createInterface({ input: process.stdin })) {
  const { op, job, id, script } = JSON.parse(line);
  if (op === "go") {
    permits.get(job)!();
    continue;
  }
  client.run({ id, maxAttempts: 100 }, (tx) => workflow(tx, job, script)).then(
    ({ value, epoch, repairs }) => emit({ event: "done", job, value, epoch: Number(epoch), repairs }),
    (error) => emit({ event: "done", job, error: { type: error instanceof OwnError ? "own" : "other", reason: String(error) } }),
  );
}
await app.stop();
