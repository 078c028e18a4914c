// Rules 1 to 3 of docs/contract.md. A case is named for its file in journal/bugs.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { z } from "zod";
import { recorded, separateTasks } from "../src/ai.js";
import { Latch } from "../src/context.js";
import * as sluice from "../src/index.js";
import { Refused, type Tx } from "../src/index.js";
import { erasable, expectEffects, gateways, inFunction, makeApp, unique } from "./shop.js";

const app = makeApp();
const money = app.records("money", z.number());
const child = app.workflow("child", z.void(), () => {});
const rate = app.read("rate", z.object({}), () => 7, { resources: [] });
const think = app.recorded("think", z.void(), () => 1);
const add = app.transactional("add", z.tuple([z.string(), z.number()]), async (tx, [key, n]) => {
  const balance = ((await money.get(tx, key)) ?? 0) + n;
  await money.set(tx, key, balance);
  if (balance < 0) throw new Refused("too little money");
});
const stored = async (key: string) => (await app.run((tx) => money.get(tx, key))).value;
const soldOut = () => Promise.reject(new Refused("sold out"));
const ignore = () => {};

type Work = (tx: Tx, key: string) => unknown;
const effects: Record<string, Work> = {
  "a charge": (tx, order) => tx.call("charge", { order }),
  "a held call": (tx, order) => tx.call("book", { order }),
  "a submission (submit-after-its-function-raised)": (tx) => child.submit(tx),
  "afterCommit (after-commit-outlives-its-function)": (tx) => tx.afterCommit(() => assert.fail("it was called")),
};
const changes: Record<string, Work> = { ...effects, "a write": (tx, key) => money.set(tx, key, 1), "a function": (tx, key) => add(tx, [key, 1]), "a step": (tx) => think(tx) };

/** Each of these is what a program of 0.2 would write, with what its error must show. */
const oldLines: [line: (tx: any, old: any) => unknown, advice: string][] = [
  [() => (add as any)(["a", 1]), "await add(tx, input)"],
  [() => (rate as any)({}), "await rate(tx, input)"],
  [() => (money as any).get("a"), "await money.get(tx, key)"],
  [() => void (money as any).set("a", 1), "await money.set(tx, key, value)"],
  [() => (money as any).find(), "await money.find(tx, "],
  [() => (child as any).submit(), "await child.submit(tx, input)"],
  [(_, old) => old.step("think", null, ignore), "app.recorded("],
  [(tx) => tx.step("think", null, ignore), 'app.recorded("think"'],
  [(_, old) => old.pause("go on?"), "tx.pause(question)"],
  [(_, old) => old.provisional(ignore), "tx.provisional(send)"],
  [(_, old) => old.afterCommit(ignore), "tx.afterCommit(fn)"],
  [(_, old) => old.bind(ignore), "charge(tx, input)"],
  [(_, old) => new old.App().workflow("greet", z.object({ name: z.string() }), ({ name }: any) => `Hello, ${name}`), "(tx, input) =>"],
  [(_, old) => new old.App().transactional("total", z.any(), (lines: any) => lines.length), "(tx, input) =>"],
  [() => (recorded as any)({ model: "any" }), "recorded(tx, settings)"],
  [() => (separateTasks as any)(ignore), "separateTasks(tx, "],
  [(_, old) => new old.App().reversible("book", z.object({}), ignore, { undo: ignore, dedupe: "key", keyLifetimeMs: 86_400_000, resources: [] }), "{ undoLeavesTrace: false }"],
];
for (const [line, advice] of oldLines) {
  test(`an old program is shown ${advice}`, () => assert.rejects(app.run((tx) => line(tx, sluice)), (error) => error instanceof TypeError && error.message.includes(advice)));
}

test("unbound-job, call-joins-another: a job belongs to the workflow whose tx it holds, whoever runs it", async () => {
  const [first, second, queued, jobs] = [unique(), unique(), new Latch(), [] as (() => unknown)[]];
  const givingUp = app.run(async (tx) => {
    await new Promise((resolve) => {
      jobs.push(() => money.set(tx, second, 1).then(resolve));
      queued.set();
    });
    await soldOut();
  });
  const draining = app.run(async (tx) => {
    await queued.promise;
    await money.set(tx, first, 1);
    await jobs.pop()!();
  });
  await Promise.all([assert.rejects(givingUp, /sold out/), draining]);
  assert.deepEqual([await stored(first), await stored(second)], [1, undefined]);
});

test("inner-workflow-writes-into-outer-function: a workflow that a function runs has its own writes", async () => {
  const [allowed, denied] = [unique(), unique()];
  const deny = async (tx: Tx) => {
    await money.set(tx, allowed, 1);
    await (await app.client()).run({ id: unique() }, (other) => money.set(other, denied, 1));
    await soldOut();
  };
  await app.run((tx) => assert.rejects(inFunction(tx, deny), /sold out/));
  assert.deepEqual([await stored(allowed), await stored(denied)], [undefined, 1]);
});

for (const [what, change] of Object.entries(changes)) {
  test(`stray-call, unawaited-work: ${what} is refused after its workflow, of which the rest stands`, async () => {
    const [before, late] = [unique(), unique()];
    let kept!: Tx;
    await app.run((tx) => money.set((kept = tx), before, 1));
    await assert.rejects(async () => change(kept, late), { code: "SEALED" });
    assert.deepEqual([await stored(before), await stored(late)], [1, undefined]);
    await expectEffects(late, []);
  });

  test(`nested-refusal-keeps-sibling-write: ${what} is refused after its function has thrown, and the caller commits`, async () => {
    const [own, late] = [unique(), unique()];
    await app.run(async (tx) => {
      let kept!: Tx;
      await inFunction(tx, (inner) => ((kept = inner), soldOut())).catch(ignore);
      await assert.rejects(async () => change(kept, late), /the tx of inner, which has ended/);
      await money.set(tx, own, 1);
    });
    assert.deepEqual([await stored(own), await stored(late)], [1, undefined]);
  });

  test(`unfinished-functions: ${what} after its function has returned aborts, whoever catches that`, async () => {
    const late = async (tx: Tx) => change(await inFunction(tx, (inner) => inner), unique());
    await assert.rejects(app.run((tx) => late(tx).catch(ignore)), /the tx of inner, which has ended/);
  });

  test(`${what} overlaps neither a change nor a read, and nothing commits`, async () => {
    for (const first of [changes["a write"], (tx: Tx, key: string) => money.get(tx, key)]) {
      const key = unique();
      await assert.rejects(app.run(async (tx) => void (await Promise.allSettled([first(tx, key), (async () => change(tx, key))()]))), /still busy with money\..*tx\.all/);
      assert.equal(await stored(key), undefined);
    }
  });
}

const within = (work: Promise<unknown>) => new Promise((resolve) => (work.then(resolve, ignore), resolve("late")));
const overlaps: Record<string, [workflow: (tx: Tx, key: string) => Promise<unknown>, error: RegExp]> = {
  "lost-race: a replacement": [(tx, order) => Promise.race([tx.call("charge", { order }), Promise.resolve("late")]).then(() => tx.call("charge", { order, text: "other" })), /busy with a call of charge/],
  "lost-race: behind new Promise": [(tx, order) => within(tx.call("charge", { order })).then(() => tx.call("book", { order })), /busy with a call of charge/],
  "lost-race: no replacement": [(tx, order) => within(tx.call("charge", { order })), /returned before it had awaited a call of charge/],
  "timeout-around-a-nested-job": [(tx, order) => within(inFunction(tx, (inner) => inner.call("charge", { order }))).then(() => tx.call("book", { order })), /busy with inner/],
  "pending-call-fails-a-caught-refusal": [(tx, key) => Promise.all([tx.call("book", { order: key }), add(tx, [key, -1]).catch(ignore)]), /Await that first/],
  "half-a-function: forEach(async)": [(tx, key) => inFunction(tx, (inner) => [`${key}/1`].forEach((each) => void money.get(inner, each).catch(ignore))), /inner returned before it had awaited money.get/],
  "a function that leaves its call to its caller": [(tx, order) => inFunction(tx, (inner) => [inner.call("charge", { order }).catch(ignore)]).then(([call]) => call), /inner returned before it had awaited a call of charge/],
  "a function that uses its caller's tx": [(tx, key) => inFunction(tx, () => money.get(tx, key)), /use that function's own tx/],
  "nested-step: a step within a step": [(tx) => tx.step("draft", null, () => think(tx), { pure: true }), /busy with step draft/],
  "skipped-write: a write within a step": [(tx, key) => tx.step("draft", null, () => money.set(tx, key, 2), { pure: true }), /busy with step draft/],
  "step-awaits-a-later-one": [(tx) => Promise.all([think(tx), think(tx)]), /busy with step think/],
  "a function that throws while its change runs": [(tx, key) => inFunction(tx, (inner) => Promise.all([add(inner, [`${key}/1`, 1]), soldOut()])), /sold out/],
};
for (const [name, [workflow, error]] of Object.entries(overlaps)) {
  test(`${name} commits nothing, even if its error is caught`, async () => {
    const key = unique();
    await assert.rejects(app.run((tx) => money.set(tx, key, 1).then(() => workflow(tx, key).then(ignore, ignore))), error);
    assert.equal(await stored(key), undefined);
  });
}

test("lost-race: a call that was made is part of the workflow, whether or not its answer is used", async () => {
  const order = unique();
  await app.run(async (tx) => {
    const first = tx.call("charge", { order });
    await within(first);
    await first; // stands for a wait outside Sluice that outlasts the loser
    await tx.call("charge", { order, text: "other" });
  });
  await expectEffects(order, ["charge()", "charge(other)"]);
});

test("drained-queue-loses-a-race: reads may overlap and race", async () => {
  const { value } = await app.run(async (tx) => {
    const reads = [rate(tx, {}), tx.call("get", { key: unique() }), money.has(tx, unique())];
    await Promise.race(reads);
    return Promise.all(reads);
  });
  assert.deepEqual(value, [7, 10, false]);
});

test("a workflow goes on after a function whose Promise.all has left a read running", async (t) => {
  const [own, key, returned] = [makeApp(t), unique(), new Latch()];
  const price = own.read(unique(), z.boolean(), (slow) => (slow ? returned.promise.then(() => stored(unique())) : soldOut()), { resources: [] });
  await own.run(async (tx) => {
    await assert.rejects(inFunction(tx, (inner) => Promise.all([price(inner, false), price(inner, true)])), /sold out/);
    await money.set(tx, key, 1);
    returned.set();
  });
  assert.equal(await stored(key), 1);
});

test("many-sets-beside-a-call: 200 sets and a call take turns in tx.all", async () => {
  const order = unique();
  await app.run(async (tx) => {
    const setAll = async (inner: Tx) => {
      for (let i = 0; i < 200; i++) await money.set(inner, `${order}/${i}`, i);
    };
    await tx.all((tx) => inFunction(tx, setAll), (tx) => tx.call("money.put", { key: `${order}/x`, value: 1 }));
  });
  assert.equal((await app.run(async (tx) => (await money.find(tx, {}, { prefix: order })).size)).value, 201);
});

test("the calls and steps of tx.all run at once, and its functions lose no update", async (t) => {
  const [own, key, met] = [makeApp(t), unique(), new Latch()];
  let arrived = 0;
  const meet = () => (++arrived === 3 && met.set(), met.promise.then(() => 1));
  const hold = own.reversible(unique(), z.number(), meet, { ...erasable, undo: ignore });
  const { value } = await own.run((tx) => tx.all((tx) => hold(tx, 1), (tx) => hold(tx, 2), (tx) => tx.step("meet", null, meet, { pure: true })));
  assert.deepEqual(value satisfies [number, number, number], [1, 1, 1]);
  await app.run((tx) => tx.all(...[1, 2, 3].map((n) => (tx: Tx) => add(tx, [key, n]))));
  assert.equal(await stored(key), 6);
});

test("half-a-function, keep-alive-fails-a-batch: a refusal drops the writes of its function or its tx.all, and no others", async () => {
  const [a, b] = [unique(), unique()];
  const batch = async (tx: Tx) => {
    await add(tx, [a, 5]);
    await assert.rejects(add(tx, [a, -9]), /too little/);
    await assert.rejects(tx.all((tx) => add(tx, [b, 9]), (tx) => add(tx, [a, -9])), /too little/);
    await assert.rejects(inFunction(tx, (inner) => add(inner, [b, 9]).then(soldOut)), /sold out/);
    await tx.all((tx) => add(tx, [a, -9]).catch(ignore), (tx) => add(tx, [a, 1]));
  };
  await app.run((tx) => inFunction(tx, batch));
  assert.deepEqual([await stored(a), await stored(b)], [6, undefined]);
});

for (const [what, effect] of Object.entries(effects)) {
  for (const [where, wrap] of Object.entries({ "a function": inFunction, "tx.all": (tx: Tx, fn: (tx: Tx) => unknown) => tx.all(fn) })) {
    test(`an error of ${where} after ${what} ends the workflow, even if it is caught`, async () => {
      const key = unique();
      const workflow = async (tx: Tx) => {
        await money.set(tx, key, 1);
        await wrap(tx, async (inner) => (await inFunction(inner, (own) => effect(own, key)), soldOut())).catch(ignore);
      };
      await assert.rejects(app.run(workflow), Refused);
      assert.equal(await stored(key), undefined);
      await expectEffects(key, what === "a charge" ? ["charge()", "refund()"] : []);
    });
  }
}

/** The test runner listens for unhandled rejections, so each of these runs in a process of its own. It prints how its workflow ended. */
const leftBehind = (late: string) => `let go; await inner(tx, (own) => { new Promise((r) => (go = r)).then(() => ${late}); throw new Error("none"); }).catch(() => go()); await turn();`;
const unheard: Record<string, [body: string, ending: RegExp]> = {
  "left-behind-read-ends-the-process": [leftBehind('own.call("get", { key: "k" })'), /^committed/],
  "left-behind-error-ends-the-process": [leftBehind('Promise.any([own.call("book", {}).catch((cause) => { throw new Error("wrapped", { cause }); })])'), /^committed/],
  "the program's own error is still fatal": [leftBehind('own.call("book", {}).catch(() => { throw new Error("its own"); })'), /^exited.*its own/s],
  "a refusal that nobody awaited aborts": ['void inner(tx, () => { throw new Refused("too few"); }); await turn();', /^aborted.*nothing handled/],
  "a change that nobody awaited aborts the attempt, and not the process": ['void tx.call("reserve", { key: "k", qty: 11 }); await tx.call("get", { key: "k" });', /^aborted.*Await that first/],
  "a nested workflow is refused in a program that keeps no stacks": ["Error.stackTraceLimit = 0; await app.run(() => {});", /^aborted.*would stand after an abort/],
  "a nested workflow is refused in a program that formats its own stacks": ['Error.prepareStackTrace = () => ""; await app.run(() => {});', /^aborted.*would stand after an abort/],
  "an error that has left its workflow is fatal": ['void (await app.client()).run({ id: String(Math.random()) }, (own) => inner(own, () => { throw new Refused("too few"); })); await new Promise(() => {});', /^exited.*Refused: too few/s],
};
for (const [name, [body, ending]] of Object.entries(unheard)) {
  test(name, async () => {
    const program = `
      import { setImmediate as turn } from "node:timers/promises"; import { App, Refused } from "sluice-runtime"; import { z } from "zod";
      const app = new App({ gateways: ${JSON.stringify(gateways)}, signal: AbortSignal.timeout(120000) });
      const inner = (tx, fn) => app.transactional("inner", z.void(), fn)(tx);
      console.log(await app.run(async (tx) => { ${body} }).then(() => "committed", (error) => "aborted: " + error.message));
      await app.stop();`;
    const running = promisify(execFile)(process.execPath, ["--input-type=module", "-e", program], { cwd: new URL(".", import.meta.url), timeout: 120_000 });
    assert.match(await running.then(({ stdout }) => stdout, ({ stderr }) => `exited: ${stderr}`), ending);
  });
}
