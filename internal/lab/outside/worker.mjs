// A worker on the TypeScript SDK. It interprets the programs of lab/plan.go, as lab/worker.go does.
import { randomBytes } from "node:crypto";
import { openSync, writeSync } from "node:fs";
import { request } from "node:http";
import { createRequire } from "node:module";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const [folder, me, services, addresses, sdk] = process.argv.slice(2);
const sluice = await import(`${sdk}/dist/src/index.js`);
const { z } = createRequire(`${sdk}/`)("zod");
const record = openSync(`${folder}/${me}.jsonl`, "a");
const nonce = () => randomBytes(6).toString("hex");
// Date.now() rounds down, so an end gets a millisecond more.
const log = (k, event) => writeSync(record, "\t" + JSON.stringify({ k, t: (Date.now() + (k === "begin" ? 0 : 1)) / 1000, ...event }) + "\n");
const gateways = addresses.split(",");
const app = new sluice.App({ gateways, name: me, signal: AbortSignal.timeout(3600_000) });

function send(path, body, key = "") {
  return new Promise((resolve, reject) => {
    const options = { method: body ? "POST" : "GET", headers: { "Idempotency-Key": key }, timeout: 1500 };
    const sent = request(`http://${services}${path}`, options, (reply) => text(reply).then((answer) => {
      if (reply.statusCode === 422) throw new sluice.Refused("refused on purpose");
      if (reply.statusCode === 503) throw new sluice.Retry("busy", 50);
      if (reply.statusCode !== 200) throw new Error(`status ${reply.statusCode}`);
      return JSON.parse(answer);
    }).then(resolve, reject));
    sent.on("error", reject).on("timeout", () => sent.destroy(new Error("no answer"))).end(JSON.stringify(body));
  });
}

const post = (path) => async (body, { idempotencyKey }) => ({ n: 0, ...(await send(path, body, idempotencyKey)) });
const undo = (path) => ({ undo: (result, _, invocation) => post(path)(result, invocation), undoLeavesTrace: false });
const Change = z.object({ key: z.string(), n: z.int(), memo: z.string() });
const cell = { resources: ["cell/{key}"], timeoutMs: 3000 };
const bare = { resources: [], dedupe: "none", timeoutMs: 3000 };
const hosted = {
  h_get: app.read("h_get", z.object({ key: z.string() }), ({ key }) => send(`/host/count/${key}`).catch(() => Promise.reject(new sluice.Retry("no answer", 50))), cell),
  h_swap: app.reversible("h_swap", Change, post("/host/h_swap"), { ...cell, ...undo("/host/undo"), dedupe: "key", keyLifetimeMs: 86_400_000, remembersRefusals: true }),
  h_set: app.irreversible("h_set", Change, post("/host/h_set"), { ...cell, dedupe: "key", keyLifetimeMs: 86_400_000, neverRefuses: true }),
  h_poke: app.reversible("h_poke", Change, post("/bare/h_poke"), { ...bare, ...undo("/bare/undo") }),
  h_once: app.irreversible("h_once", Change, post("/bare/h_once"), { ...bare, neverRefuses: true }),
  h_pay: app.irreversible("h_pay", Change, post("/host/h_pay"), { ...cell, dedupe: "key", keyLifetimeMs: 86_400_000, remembersRefusals: true, decides: true }),
};
const docs = app.records("docs", z.looseObject({ owner: z.string().optional() }), { index: ["owner"] });
const useDocs = app.transactional("use_docs", z.any(), async (tx, { tool, args }) => {
  if (tool === "docs.get") return (await docs.get(tx, args.key)) ?? null;
  if (tool === "docs.find") {
    const found = await docs.find(tx, args.field ? { owner: args.equals } : {}, { prefix: args.prefix, limit: args.limit });
    return [...found].map(([key, value]) => ({ key, value }));
  }
  await docs.delete(tx, args.key); // since set replaces no object that has been read
  if (tool !== "docs.delete") await docs.set(tx, args.key, args.value);
  if (tool === "spoil") throw new sluice.Refused("this write must leave no trace");
  return null;
});
const think = app.recorded("think", z.any(), ({ ms, result }) => sleep(ms, result), { result: z.any() });

const nameOf = (job) => (job.app ? "app_program" : "program");
const throughTx = {
  call: (tx, tool, args) => tx.call(tool, args),
  think: (tx, given, ms, result) => (ms % 2 === 1 ? tx.step("think", given, () => sleep(ms, result), { pure: true, result: z.any() }) : think(tx, { given, ms, result })),
  submit: (tx, job) => tx.submit(nameOf(job), { job }),
};
const throughApp = {
  call: (tx, tool, args) => (hosted[tool] ? hosted[tool](tx, args) : useDocs(tx, { tool, args })),
  think: (tx, given, ms, result) => think(tx, { given, ms, result }),
  submit: async (tx, job) => (await appProgram.submit(tx, { job })).id,
};

class Declined extends sluice.Fail {
  constructor(trace) {
    super("declined on purpose");
    this.trace = trace;
  }
}

async function interpret(way, tx, job, callId = "") {
  const trace = { id: job.id, salt: job.salt, by: me, call: callId, nonce: nonce(), t0: 0, calls: [] };
  let held, refused, seen = 0;
  async function call(tool, args, own = tx) {
    let value;
    try {
      [value, refused] = [await way.call(own, tool, args), false];
    } catch (error) {
      if (error instanceof sluice.CallError && job.wild && (args.memo || ["tally", "notes", "h_get"].includes(tool))) return (refused = false);
      if (!(error instanceof sluice.RefusedError)) throw error;
      [value, refused] = ["refused", true];
    }
    if (value instanceof sluice.Placeholder) [held, value] = [value, "held"];
    trace.calls.push([tool, args, value]);
    trace.t0 ||= (Date.now() + 1) / 1000;
    return value;
  }
  const wild = job.wild && way === throughTx && tx.run <= 6, fresh = job.wild && !wild ? "calm" : trace.nonce, ops = [...job.ops.entries()];
  for (const [i, op] of wild && job.shuffle ? ops.sort(() => Math.random() - 0.5) : ops) {
    if (wild && op.maybe && Math.random() < 0.5) continue;
    const { key, tool = "", ms = 0 } = op;
    if (op.do === "call") {
      const args = { ...op.args };
      if (args.memo) args.memo += `~${op.fresh ? fresh : seen}`;
      if (op.ref && !refused) args.ref = held.ref("id");
      await call(tool, args);
      if (refused && op.must) throw new Declined(trace);
    } else if (op.do === "together") {
      const first = trace.calls.length;
      const made = op.ops.map(({ tool, args, fresh: renamed }) => (own) => call(tool, renamed ? { ...args, memo: `${args.memo}~${fresh}` } : args, own));
      await tx.all(...made);
      (trace.groups ??= []).push([first, trace.calls.length]);
    } else if (op.do === "update") {
      const old = await call(tool + "get", { key });
      seen = old?.n ?? 0;
      await call(tool + "put", { key, value: await way.think(tx, [i, old], ms, { n: seen + 1, by: job.id, prev: old?.by ?? null }) });
    } else if (op.do === "room") {
      const owned = { field: "owner", equals: key };
      const found = await call("docs.find", [owned, { prefix: key + "/" }, { ...owned, limit: 3 }, { ...owned, field: "tag" }][ms]);
      if (found.length < 3) {
        await call("docs.put", { key: `${key}/${job.id}`, value: { owner: key, tag: key, by: job.id } });
      } else {
        await call("docs.delete", { key: found[0].key });
        await call("docs.put", { key: found[1].key, value: { owner: tool, tag: tool, by: job.id } });
      }
    } else if (op.do === "spoil" && way === throughApp) {
      await useDocs(tx, { tool: "spoil", args: { key, value: { n: -1, by: "spoiled" } } }).catch((error) => {
        if (!(error instanceof sluice.Refused)) throw error;
        trace.calls.push(["spoil", { key }, null]);
      });
    } else if (op.do === "think") {
      await way.think(tx, i, ms, i);
    } else if (op.do === "ask") {
      const question = { id: job.id, op: i };
      trace.calls.push(["ask", question, tx.pause(question)]);
    } else if (op.do === "child") {
      trace.calls.push(["child", { id: op.child.id }, await way.submit(tx, op.child)]);
    } else if (op.do === "fail") {
      throw new Declined(trace);
    }
  }
  if (job.ops.some((op) => op.tool === "book")) {
    log("returned", { id: job.id, call: callId, purchases: trace.calls.filter(([tool, , told]) => tool === "book" && told === "held").length });
  }
  return { ...trace, t1: Date.now() / 1000 };
}

const appProgram = app.workflow("app_program", z.any(), (tx, { job }) => interpret(throughApp, tx, job));
await app.start();
const client = await sluice.connect({ gateways, name: me + "-plain", signal: AbortSignal.timeout(3600_000), logger: console });
await client.serve({ program: (tx, { job }) => interpret(throughTx, tx, job) }, { slots: 50 });

function describe(error) {
  if (error instanceof Declined) return { error: "declined", trace: error.trace };
  const cause = sluice.causeOf(error);
  return { error: error.constructor.name, message: [error, ...(error.errors ?? [])].map((e) => e.message).join(" "), code: cause?.code, retryable: cause?.retryable };
}

async function play(job) {
  const names = { id: job.id, call: nonce() };
  log("begin", { ...names, salt: job.salt, submit: job.submit, scope: job.scope, delay: job.delay });
  const options = { id: job.id, input: { job }, scope: job.scope, branches: job.branches };
  try {
    if (job.submit) {
      await client.submit(nameOf(job), { job }, { id: job.id, delayMs: job.delay });
      log("submitted", names);
      return log("end", { ...names, nonce: (await client.result(job.id)).nonce });
    }
    const result = await (job.app ? app.run((tx) => interpret(throughApp, tx, job, names.call), options) : client.run(options, (tx) => interpret(throughTx, tx, job, names.call)));
    log("end", { ...names, epoch: Number(result.epoch), repeat: result.repeat, nonce: result.value.nonce, attempts: result.attempts, repairs: result.repairs });
  } catch (error) {
    log("end", { ...names, ...describe(error) });
  }
}

log("started", {});
let open = 0;
for (; ; await sleep(20)) {
  const plan = await send("/next", { name: me, language: "typescript", room: 400 - open }).catch((error) => (console.error(error.message), { jobs: [] }));
  for (const job of plan.jobs) {
    open++;
    play(job).finally(() => open--);
  }
  if (plan.stop && !open) break;
}
log("drained", {});
