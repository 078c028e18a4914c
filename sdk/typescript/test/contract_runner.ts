// Plays the table of the contract: see sdk/scenarios/README.md. Its argument is the gateways.
import { randomUUID } from "node:crypto";
import { EventEmitter, once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { z } from "zod";
import { App, Fail, FailedError, ParkedError, type Placeholder, type Tx } from "../src/index.js";

type Operation = [verb: string, ...args: any[]];

const app = new App({ gateways: process.argv[2].split(","), signal: AbortSignal.timeout(120_000) });
const write = (event: object) => console.log(JSON.stringify(event));
const hex = (base64: string) => Buffer.from(base64, "base64").toString("hex");
const permits = new EventEmitter();
let kept: Tx;
let peeked: number | undefined;

const Product = z.object({ stock: z.int().default(0), buyer: z.string().default(""), crateCount: z.int().default(0), to: z.object({ city: z.string() }).nullable().default(null) });
const [money, products] = [app.records("money", z.int()), app.records("products", Product)];
const routes = app.records("routes", z.array(z.object({ city: z.string() })));
const collections = { money, products };
const word = (text: string) => `${text}#${randomUUID()}`;
const steps = { fresh: app.recorded("fresh", z.string(), word), pure_fresh: app.recorded("pure_fresh", z.string(), word, { pure: true }) };
const echo = app.recorded("echo", z.any(), (value) => value, { result: z.any() });
const peek = app.recorded("peek", z.void(), () => peeked, { result: z.any() });
const draft = app.recorded("draft", z.void(), async (_, { emit }) => {
  const words = [randomUUID(), randomUUID()];
  for (const each of words) await sleep(1, each).then(emit);
  return words.join("");
});
const label = app.reversible("label", z.object({ order: z.string() }), () => Buffer.from("fbff00", "hex"), {
  undo: (bytes) => write({ event: "undone", value: hex(bytes) }),
  undoLeavesTrace: false,
  dedupe: "key", keyLifetimeMs: 86_400_000,
  resources: [],
});
const inFunction = app.transactional("function", z.any(), play);
const Input = z.object({ script: z.array(z.any()) });
const submitted = app.workflow("play", Input, (tx, { script }) => play(tx, script), { tries: 2 });
app.workflow("race", Input, (tx, { script }) => play(tx, script), { branches: 2 });

const verbs: Record<string, (tx: Tx, ...args: any[]) => unknown> = {
  get: async (tx, name, key) => (name === "money" ? money.get(tx, key) : (await products.get(tx, key))?.stock),
  snapshot: (tx, script) => tx.snapshot((own) => play(own, script)),
  set: (tx, name: keyof typeof collections, key, value) => collections[name].set(tx, key, value),
  delete: (tx, name: keyof typeof collections, key) => collections[name].delete(tx, key),
  update: (tx, key, members) => products.update(tx, key, members),
  find: async (tx, prefix) => [...(await products.find(tx, {}, { prefix })).keys()],
  add: async (tx, key, n) => money.set(tx, key, ((await money.get(tx, key)) ?? 0) + n),
  call: (tx, tool, args) => app.configured(tool, z.looseObject({}), z.any())(tx, args),
  function: inFunction,
  all: (tx, ...scripts) => tx.all(...scripts.map((script) => (tx: Tx) => play(tx, script))),
  try: (tx, operation) => perform(tx, operation).catch(() => "caught"),
  raise: () => Promise.reject(new Error("its own error")),
  quit: () => Promise.reject("it quits"),
  fail: () => Promise.reject(new Fail("a deliberate no")),
  gather: (tx, ...operations) => Promise.all(operations.map((operation) => perform(tx, operation))),
  start: (tx, operation) => void perform(tx, operation).catch(() => write({ event: "swallowed", value: operation })),
  wait: async () => {
    write({ event: "waiting" });
    await once(permits, "go");
  },
  run: async (_, script) => (await app.run((tx) => play(tx, script))).value,
  beside: async (tx, operation) => (await Promise.all([later(tx, operation), sleep(1)]))[0],
  apart: (tx, operation) => new Promise((resolve, reject) => setImmediate(() => void perform(tx, operation).then(resolve, reject))),
  keep: (tx) => void (kept = tx),
  kept: (_, operation) => perform(kept, operation),
  step: (tx, name: keyof typeof steps, text) => steps[name](tx, text),
  echo: async (tx) => {
    const given = { id: randomUUID() };
    const result = await echo(tx, given);
    return [result.id === given.id, result === given];
  },
  peek: async (tx, key) => {
    peeked = await money.get(tx, key);
    return peek(tx);
  },
  draft: async (tx) => {
    const events: string[] = [];
    const result = await draft(tx, undefined, { emit: (event) => events.push(event) });
    return [events.join(""), result];
  },
  pause: (tx, question) => tx.pause(question),
  label: async (tx, order) => hex(await label(tx, { order })),
  branch: (tx, ...scripts) => play(tx, scripts[tx.branch]),
  by_run: (tx, ...scripts) => play(tx, scripts[tx.run - 1]),
  extend: async (tx, key, city) => routes.set(tx, key, [...(await routes.get(tx, key))!, { city }]),
  booked: async (tx, order, operation) => {
    const ref = (await tx.call<Placeholder>("book", { order })).ref("reference");
    return perform(tx, JSON.parse(JSON.stringify(operation).replaceAll("$ref", ref).replaceAll("$url", encodeURIComponent(ref))));
  },
  quiet: async (tx, operation) => void (await perform(tx, operation)),
  id: (tx) => tx.id,
  text: (_, text) => text,
  submit: async (tx, id, script) => (await submitted.submit(tx, { script }, { id })).id,
  signal: (_, id, value) => client.signal(id, value),
};

async function perform(tx: Tx, [verb, ...args]: Operation): Promise<unknown> {
  return (await verbs[verb](tx, ...args)) ?? null;
}

async function later(tx: Tx, operation: Operation): Promise<unknown> {
  await sleep(1);
  return perform(tx, operation);
}

async function play(tx: Tx, script: Operation[]): Promise<unknown[]> {
  const answers: unknown[] = [];
  for (const operation of script) {
    if (operation[0] === "show") write({ event: "shown", value: answers });
    answers.push(operation[0] === "show" ? null : await perform(tx, operation));
  }
  return answers;
}

const client = await app.client();
write({ event: "ready" });
for await (const line of createInterface({ input: process.stdin })) {
  const { op, job, id, name, script, branches } = JSON.parse(line);
  if (op === "go") {
    permits.emit("go");
    continue;
  }
  const submit = async () => ({ value: await client.result(await client.submit(name, { script }, { id })), repairs: 0 });
  (name ? submit() : app.run((tx) => play(tx, script), { id, branches })).then(
    ({ value, repairs }) => write({ event: "done", job, value, repairs }),
    (error) => write({ event: "done", job, error: { type: error instanceof FailedError ? "failed" : error instanceof ParkedError ? "parked" : "other", reason: String(error) } }),
  );
}
await app.stop();
