// What a cluster at level 4 makes of the releases that durable.test.ts checks, and the branches of a submitted workflow.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { z } from "zod";
import { Latch } from "../src/context.js";
import { Fail, FailedError, ParkedError, Retraction, SluiceError, type Tx } from "../src/index.js";
import { expectEffects, makeApp, paused, unique, until } from "./shop.js";

const untilStopped = (tx: Tx) => (tx.signal.aborted ? Promise.resolve() : once(tx.signal, "abort"));

test("a workflow is parked after its tries, of which an outage costs none", async (t) => {
  let runs = 0;
  const broken = () => Promise.reject(++runs <= 2 ? new SluiceError("UNAVAILABLE", "down", true) : new RangeError("oops"));
  const handle = await makeApp(t).workflow(unique(), z.void(), broken, { tries: 2 }).start();
  await assert.rejects(handle.result(), (error) => error instanceof ParkedError && /oops/.test(error.reason));
  assert.equal(runs, 4);
});

test("a workflow's own error names the tools whose answers were not checked", async (t) => {
  const declining = async (tx: Tx) => {
    await Promise.all([tx.call("get", { key: unique() }), tx.call("quote", { order: unique() })]);
    await tx.call("charge", { order: unique() });
    throw new RangeError("too dear");
  };
  await assert.rejects(makeApp(t).run(declining), (error: any) => error.message === "too dear" && error.unchecked.includes("charge") && !error.unchecked.includes("get"));
});

test("an input with a new member waits for a worker that knows it", async (t) => {
  const [old, next, name, Load] = [makeApp(t), makeApp(t), unique(), z.object({ ref: z.string() })];
  old.workflow(name, z.object({ load: Load }), () => "booked without it");
  next.workflow(name, z.object({ load: Load.extend({ hazardous: z.boolean() }) }), (_, { load }) => load.hazardous);
  const id = await (await old.client()).submit(name, { load: { ref: "1", hazardous: true } });
  await until(async () => /load\.hazardous/.test((await old.status(id)).reason));
  await next.start();
  await until(async () => (await old.status(id)).state === "COMMITTED");
  assert.equal(await old.result(id), true);
});

for (const pauses of [false, true]) {
  test(`a branch that ${pauses ? "pauses" : "commits"} stops the other, whose charge is refunded`, async (t) => {
    const [app, order, charged] = [makeApp(t), unique(), new Latch()];
    const pay = async (tx: Tx) => {
      const card = await tx.step("card", null, () => `card ${tx.branch}`, { pure: true });
      if (tx.branch === 1) await charged.promise;
      await tx.call("charge", { order: `${order}-${tx.branch}` });
      charged.set();
      if (tx.branch === 0) await untilStopped(tx);
      return [card, pauses && tx.pause("go on?")];
    };
    const handle = await app.workflow(unique(), z.void(), pay, { branches: 2 }).start();
    if (pauses) await app.answer(await paused(handle), true);
    assert.deepEqual(await handle.result(), ["card 1", pauses]);
    await expectEffects(`${order}-0`, ["charge()", "refund()"]);
    await expectEffects(`${order}-1`, ["charge()"]);
  });
}

test("no other branch commits over a person's answer", async (t) => {
  const app = makeApp(t);
  const sell = async (tx: Tx) => {
    if (tx.branch === 1 && !tx.pause("sell?")) throw new Fail("the person said no");
    if (tx.attempt.number === 1) await untilStopped(tx);
  };
  const handle = await app.workflow(unique(), z.void(), sell, { branches: 2 }).start();
  await app.answer(await paused(handle), false);
  await assert.rejects(handle.result(), FailedError);
});

test("a workflow fails only if every branch says no", async (t) => {
  const refuse = (tx: Tx, all: boolean) => Promise.reject(all || tx.branch === 0 ? new Fail("no") : new RangeError("oops"));
  const workflow = makeApp(t).workflow(unique(), z.boolean(), refuse, { branches: 2, tries: 1 });
  await assert.rejects((await workflow.start(true)).result(), FailedError);
  await assert.rejects((await workflow.start(false)).result(), ParkedError);
});

test("a branch that has lost a deadlock is run again alone, and its sibling is not", async (t) => {
  const runs: number[] = [];
  const pay = (tx: Tx) => {
    runs.push(tx.branch);
    if (tx.branch === 0) throw new Fail("no");
    if (runs.length <= 2) throw new SluiceError("DEADLOCK", "it waited for its sibling", true);
  };
  await (await makeApp(t).workflow(unique(), z.void(), pay, { branches: 2 }).start()).result();
  assert.deepEqual(runs.slice(2), [1]);
});

test("a charge beside a pause in tx.all is paid once", async (t) => {
  const [app, order] = [makeApp(t), unique()];
  const handle = await app.workflow(unique(), z.void(), (tx) => tx.all((tx) => tx.call("charge", { order }), (tx) => tx.pause("go on?"))).start();
  await app.answer(await paused(handle), true);
  await handle.result();
  await expectEffects(order, ["charge()"]);
});

test("a second try retracts once for all its branches", async (t) => {
  const [shown, tried, spoken, opened] = [[] as unknown[], new Set<number>(), new Latch(), new Latch()];
  const send = (event: unknown) => void shown.push(event);
  const advise = async (tx: Tx) => {
    if (!tried.has(tx.branch)) {
      tried.add(tx.branch);
      throw new RangeError("the first try fails");
    }
    if (tx.branch === 1) {
      await spoken.promise;
      tx.provisional(send);
      opened.set();
      await untilStopped(tx);
      return;
    }
    tx.provisional(send)("Do not ship it.");
    spoken.set();
    await opened.promise;
  };
  await (await makeApp(t).workflow(unique(), z.void(), advise, { branches: 2 }).start()).result();
  assert.deepEqual(shown, [new Retraction(), "Do not ship it."]);
});
