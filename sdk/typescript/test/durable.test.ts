// Submitted workflows through App. The shared scenarios kill workers, and these tests cover what is TypeScript's own.
import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import { test, type TestContext } from "node:test";
import { z } from "zod";
import { Release_Kind } from "../src/gen/sluice_pb.js";
import { type App, Fail, FailedError, Refused, SluiceError, type Tx } from "../src/index.js";
import { Link } from "../src/link/link.js";
import { makeApp, maxWaitMs, paused, post, unique, until } from "./shop.js";

const ask: Link["ask"] = Reflect.get(Link.prototype, "ask");

/** Resolves with the first Release that a worker sends for an input, and then cancels the workflow. It holds at every protocol level. */
async function releaseOf(t: TestContext, app: App, name: string, input?: unknown): Promise<string> {
  const releases: any[] = [];
  t.mock.method(Link.prototype, "ask", function (this: Link, ...args: Parameters<Link["ask"]>) {
    if (args[0] === "Release") releases.push(args[1]().value);
    return ask.apply(this, args);
  });
  const id = await (await app.client()).submit(name, input);
  await until(async () => releases.length > 0 || (await app.status(id)).state === "COMMITTED");
  await app.cancel(id);
  return releases.length > 0 ? `${Release_Kind[releases[0].kind]} ${releases[0].reason}` : "COMMITTED";
}

const failures: Record<string, [workflow: (tx: Tx) => unknown, release: RegExp]> = {
  "an exception costs a try": [() => Promise.reject(new RangeError("oops")), /^RAISED RangeError: oops/],
  "a result that JSON would change costs a try": [() => new Date(), /^RAISED .*would come back from JSON/],
  "an outage costs none": [() => Promise.reject(new Error("wrapped", { cause: new SluiceError("UNAVAILABLE", "down", true) })), /^RETRY/],
  "Fail is final": [() => Promise.reject(new Fail("no")), /^FAIL Fail: no/],
  "a tool's refusal is final": [(tx) => tx.call("reserve", { key: unique(), qty: 11 }), /^FAIL RefusedError/],
  "a function's refusal is final": [() => Promise.reject(new Refused("too few")), /^FAIL Refused/],
  "a broken rule parks": [(tx) => Promise.all([tx.call("book", { order: "a" }), tx.call("book", { order: "b" })]), /^PARK .*still busy/],
};
for (const [name, [workflow, release]] of Object.entries(failures)) {
  test(name, async (t) => {
    const app = makeApp(t);
    assert.match(await releaseOf(t, app, app.workflow(unique(), z.void(), workflow).name), release);
  });
}

const Load = z.object({ ref: z.string() });
const hazardous = { ref: "1", hazardous: true };
const Tagged = z.discriminatedUnion("by", [Load.extend({ by: z.literal("air") }), Load.extend({ by: z.literal("sea"), hazardous: z.boolean() })]);
const inputs: Record<string, [schema: z.ZodType, input: unknown, release: RegExp]> = {
  "a new member": [Load, hazardous, /^UNFIT .*hazardous/],
  "a new nested member": [z.object({ loads: z.array(Load.nullable()) }), { loads: [null, hazardous] }, /^UNFIT .*loads\.1\.hazardous/],
  "a new member in a map": [z.record(z.string(), Load), { a: hazardous }, /^UNFIT .*a\.hazardous/],
  "a new member before a transform": [Load.transform(({ ref }) => ref), hazardous, /^UNFIT/],
  "a new member beside a random default": [Load.extend({ id: z.string().default(unique) }), hazardous, /^UNFIT/],
  "a member of another choice": [Tagged, { ...hazardous, by: "air" }, /^UNFIT/],
  "a missing member": [Load, {}, /^UNFIT .*ref/],
  "a member of its own choice": [Tagged, { ...hazardous, by: "sea" }, /^COMMITTED/],
  "a loose object": [z.looseObject({ any: z.any() }), { ...hazardous, any: hazardous }, /^COMMITTED/],
  "a member that is renamed": [Load.transform(({ ref }) => ({ id: ref })), { ref: "1" }, /^COMMITTED/],
  "a member's old name": [z.preprocess((old: any) => ({ ref: old.ref ?? old.id }), Load), { id: "1" }, /^COMMITTED/],
};
for (const [name, [schema, input, release]] of Object.entries(inputs)) {
  test(`an input is handed back unless it is parsed whole: ${name}`, async (t) => {
    const app = makeApp(t);
    assert.match(await releaseOf(t, app, app.workflow(unique(), schema, () => {}).name, input), release);
  });
}

test("late-answer: only the first answer counts", async (t) => {
  const app = makeApp(t);
  const handle = await app.workflow(unique(), z.number(), (tx, crates) => crates + tx.pause<number>({ crates })).start(3);
  const status = await paused(handle);
  assert.deepEqual(status.question, { crates: 3 });
  await app.answer(status, 10);
  assert.equal(await handle.result(), 13);
  await assert.rejects(app.answer(status, 11), /too late/);
  await app.answer(status, 10); // a repeat of the answer that counted
});

test("mistakes are the caller's", async (t) => {
  const app = makeApp(t);
  const ship = app.workflow(unique(), Load, () => Promise.reject(new Fail("not today")));
  assert.throws(() => app.workflow(unique(), Load, () => {}, { tries: 0 }), /tries must be/);
  assert.throws(() => app.workflow(unique(), Load, () => {}, { branches: 129 }), /branches must be/);
  await assert.rejects(ship.start({ ref: 7 as never }), /expected string/);
  await assert.rejects(ship.start({ ref: "1" }, { delay: 86_400_000 } as never), /delay: the options of a schedule are/);
  await assert.rejects(app.run((tx) => ship.submit(tx, { ref: "1" }, { after: "SIGNAL", timeoutMs: null } as never)), /null is not a time/);
  await assert.rejects(ship.start(hazardous), /hazardous: its schema does not know/);
  await assert.rejects(app.run((tx) => ship.submit(tx, hazardous)), /hazardous: its schema does not know/);
  await assert.rejects((await ship.start({ ref: "1" })).result(), (error) => error instanceof FailedError && /not today/.test(error.message));
  await assert.rejects((await app.client()).submit(unique()), /no worker has ever offered/);
  await assert.rejects((await ship.start({ ref: "1" }, { delayMs: 86_400_000 })).result(AbortSignal.timeout(50)), /no answer/);
});

test("approval-not-withdrawn: a caller that gives up withdraws the approval of a record", async (t) => {
  const [app, id, caller] = [makeApp(t), unique(), new AbortController()];
  const payouts = app.records(unique(), z.number(), { approvalMs: 3_600_000 });
  const running = assert.rejects(app.run((tx) => payouts.set(tx, "ada", 500), { id, signal: caller.signal }));
  const isPending = async () => (await post("ListApprovals", {})).pending?.some(({ workflow }: any) => workflow === id);
  await until(isPending);
  caller.abort();
  await running;
  await until(async () => !(await isPending()));
});

test("a pause that meets an overload is sent again", async (t) => {
  const app = makeApp(t);
  let releases = 0;
  t.mock.method(Link.prototype, "ask", function (this: Link, ...args: Parameters<Link["ask"]>) {
    return args[0] === "Release" && releases++ === 0 ? Promise.reject(new SluiceError("OVERLOADED", "too much is in flight", true)) : ask.apply(this, args);
  });
  const handle = await app.workflow(unique(), z.void(), (tx) => tx.pause<number>("how many?")).start();
  await app.answer(await paused(handle), 3);
  assert.equal(await handle.result(), 3);
});

test("a workflow whose question is new each time is parked", async (t) => {
  const app = makeApp(t);
  const charge = app.reversible(unique(), z.object({}), () => Promise.reject(new Refused("the card is frozen")), { undoLeavesTrace: false, undo: () => {}, dedupe: "key", keyLifetimeMs: 86_400_000, resources: [] });
  const ask = app.workflow(unique(), z.number(), async (tx, steady) => {
    await assert.rejects(charge(tx, {}), /frozen/);
    for (let n = 0; n <= steady; n++) tx.pause(n < steady ? n : unique());
  });
  const handle = await ask.start(10);
  for (let n = 0; n < 10 + 8; n++) await app.answer(await paused(handle), true);
  assert.match((await handle.status(maxWaitMs)).reason, /changed after each of 8 answers/);
});

test("a workflow does not charge on each pass of an outage", async (t) => {
  const [app, count] = [makeApp(t), { charges: 0, refunds: 0, tries: 0 }];
  const charge = app.reversible(unique(), z.object({}), () => ++count.charges, { undoLeavesTrace: false, undo: () => void count.refunds++, dedupe: "key", keyLifetimeMs: 86_400_000, resources: [] });
  const track = app.read(unique(), z.object({}), () => (count.tries < 7 ? Promise.reject(new Error("the tracker is down")) : null), { resources: [] });
  const ship = app.workflow(unique(), z.void(), async (tx) => {
    count.tries++;
    await charge(tx, {});
    await track(tx, {});
  });
  await (await ship.start()).result();
  assert.ok(count.charges <= 4 && count.refunds === count.charges - 1, JSON.stringify(count)); // a busy machine may cost it a lease
});

test("a child starts after its parent, which cannot wait for it", async (t) => {
  const app = makeApp(t);
  const child = app.workflow(unique(), z.string(), (_, word) => word.repeat(2));
  const parent = app.workflow(unique(), z.void(), async (tx) => {
    const handle = await child.submit(tx, "ab");
    await assert.rejects(handle.result(), /cannot wait for it/);
    return handle.id;
  });
  assert.equal(await child.handle(await (await parent.start()).result()).result(), "abab");
});

test("workflows that fill every slot do not starve a compensation", async (t) => {
  const app = makeApp(t, { slots: 1, workflowSlots: 1 });
  let [refund, start] = [() => {}, () => {}];
  const [refunded, running] = [new Promise<void>((resolve) => (refund = resolve)), new Promise<void>((resolve) => (start = resolve))];
  const charge = app.reversible(unique(), z.object({}), () => null, { undoLeavesTrace: false, undo: () => refund(), dedupe: "key", keyLifetimeMs: 86_400_000, resources: [] });
  const waiter = app.workflow(unique(), z.void(), () => (start(), refunded));
  const handle = await waiter.start();
  await running;
  await assert.rejects(
    app.run((tx) => charge(tx, {}).then(() => Promise.reject(new RangeError()))),
    RangeError,
  );
  await handle.result(AbortSignal.timeout(maxWaitMs));
});

test("a passing error among several starts another attempt", async (t) => {
  const app = makeApp(t);
  let runs = 0;
  const askBoth = () => Promise.any([Promise.reject(new RangeError()), Promise.reject(new SluiceError("UNAVAILABLE", "the model is down", true))]);
  const ask = app.workflow(unique(), z.void(), async () => (++runs === 1 ? askBoth() : runs));
  assert.equal(await (await ask.start()).result(), 2);
});

test("an error that is the cause of its own group is reported", async (t) => {
  const app = makeApp(t);
  const member = new RangeError("sold out");
  member.cause = new AggregateError([member]);
  await assert.rejects(app.run(() => Promise.reject(member)), member);
  const passing = new SluiceError("UNAVAILABLE", "down", true);
  (member.cause as AggregateError).errors.push(passing);
  let runs = 0;
  assert.equal((await app.run(() => (++runs === 1 ? Promise.reject(member) : runs))).value, 2);
});

test("a client sees the repeat of a tool that was declared after it connected", async (t) => {
  const [first, app, price, send] = [makeApp(t), makeApp(t), unique(), unique()];
  const early = await first.client();
  app.read(price, z.object({}), () => 5, { resources: [] });
  app.irreversible(send, z.object({}), () => {}, { dedupe: "key", keyLifetimeMs: 86_400_000, resources: [], neverRefuses: true });
  await app.start();
  const twice = (tool: string, repeat = false) => early.run({ id: unique() }, async (tx) => (await tx.all((tx) => tx.call(tool), (tx) => tx.call(tool, {}, { repeat }))).length);
  const declared = () => early.run({ id: unique() }, (tx) => tx.call(price)).catch(() => false); // its gateway may hear of it late
  for (const deadline = Date.now() + maxWaitMs; !(await declared()); ) assert.ok(Date.now() < deadline);
  await twice(price);
  await twice(send, true);
  await assert.rejects(twice(send), /called twice/);
});

test("a submitted workflow and a function have the context of no request", async (t) => {
  const [app, user] = [makeApp(t), new AsyncLocalStorage<string>()];
  const who = () => user.getStore() ?? "nobody";
  const read = app.read(unique(), z.object({}), who, { resources: [] });
  const author = app.workflow(unique(), z.void(), async (tx) => [who(), await read(tx, {})]);
  await user.run("ada", () => app.run(() => 1)); // which starts the app
  assert.deepEqual(await (await author.start()).result(), ["nobody", "nobody"]);
});

test("a request during which the SDK is loaded leaves it no context", async () => {
  const user = new AsyncLocalStorage<string>();
  const { detached } = await user.run("ada", () => import(`../src/worker/detached.js?${unique()}`));
  assert.equal(user.run("bob", detached, () => user.getStore()), undefined);
});

test("renamed-field-of-a-step-is-zero: a release whose step has another shape runs it again", async (t) => {
  const name = unique();
  const release = (field: string) => {
    const app = makeApp(t);
    const assess = app.recorded("assess", z.void(), () => ({ [field]: 4200 }), { result: z.object({ [field]: z.int().default(0) }) });
    return { app, refund: app.workflow(name, z.void(), async (tx) => [(await assess(tx))[field], tx.pause("Refund?")]) };
  };
  const old = release("cents");
  const handle = await old.refund.start();
  const question = await paused(handle);
  await old.app.stop();
  const { app, refund } = release("amount");
  await app.answer(question, true);
  assert.deepEqual(await refund.handle(handle.id).result(), [4200, true]);
});

test("a submitted workflow's step needs a schema for any result but a string", async (t) => {
  const app = makeApp(t);
  const assess = app.recorded("assess", z.void(), () => ({ cents: 4200 }));
  assert.match(await releaseOf(t, app, app.workflow(unique(), z.void(), (tx) => assess(tx)).name), /^RAISED .*give it a schema/);
});

test("a function that outlives its grant keeps its slot", async (t) => {
  const [app, running] = [makeApp(t, { workflowSlots: 2 }), [] as number[]];
  let free!: () => void;
  const freed = new Promise<void>((resolve) => (free = resolve));
  const hang = app.workflow(unique(), z.int(), (_, n) => (running.push(n), freed));
  try {
    const first = await hang.start(0);
    await until(() => running.length > 0);
    await first.cancel(); // which frees its slot in the cluster, as a deadline does
    const later = [await hang.start(1), await hang.start(1)];
    const isHandedBack = async () => (await Promise.all(later.map((handle) => handle.status()))).some(({ reason }) => reason.includes("slots are taken"));
    await until(async () => running.length > 2 || (await isHandedBack()));
    assert.deepEqual(running, [0, 1]);
    free();
    for (const handle of later) await handle.result();
  } finally {
    free();
  }
});
