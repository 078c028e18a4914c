// Rule 5 of docs/contract.md, with streams and pauses. A case is named for its file in journal/bugs.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { EventEmitter } from "node:events";
import { test } from "node:test";
import { setImmediate as nextTurn } from "node:timers/promises";
import { z } from "zod";
import { App, Retraction, type Tx } from "../src/index.js";
import { held, makeApp, paused, post, repaired, staleRead, unique, until } from "./shop.js";

const app = makeApp();
let [global, today] = [0, "Monday"];
const fresh = app.recorded("fresh", z.any(), (input) => ({ input, word: randomUUID() }), { result: z.object({ input: z.any(), word: z.string() }) });
const peek = app.recorded("peek", z.void(), () => global);
const purePeek = app.recorded("purePeek", z.void(), () => global, { pure: true });
const echo = app.recorded("echo", z.any(), (input) => input, { result: z.any() });
const socket = new EventEmitter();
const draft = app.recorded("draft", z.array(z.any()), async (events, { emit }) => {
  socket.on("data", emit);
  for (const event of events) await nextTurn().then(() => socket.emit("data", typeof event === "number" ? "x".repeat(event) : event));
  socket.off("data", emit);
  return randomUUID();
});
let lateEmit: (event: unknown) => void;
const leak = app.recorded("leak", z.boolean(), (bad, { emit }) => void ((lateEmit = emit), bad && emit(new Date())));
const pay = app.irreversible("pay", z.string(), () => {}, { ...held, approvalMs: 3_600_000 });
const bodies = new Map<string, (tx: Tx) => unknown>();
const any = app.workflow("any", z.string(), (tx, id) => bodies.get(id)!(tx));
const Booking = z.object({ day: z.string().default(() => today), id: z.string().default(() => randomUUID()), link: z.string().transform((text) => new URLSearchParams(text)) });
const book = app.workflow("book", Booking, async (tx, { day, id }) => {
  const steady = await fresh(tx, null);
  const mail = await echo(tx, [day, id]);
  tx.pause([steady.word, id]);
  return [mail, [day, id]];
});

function submit(body: (tx: Tx) => unknown) {
  const id = unique();
  bodies.set(id, body);
  return any.start(id);
}

/** Submits a workflow that pauses after body, and resolves with what body returned in the second run. */
async function resumed(body: (tx: Tx) => Promise<unknown>): Promise<any> {
  const handle = await submit(async (tx) => [await body(tx), tx.pause("go on?")][0]);
  await app.answer(await paused(handle), true);
  return handle.result();
}

function makeScreen() {
  const shown: unknown[] = [];
  return { shown, send: (event: unknown) => void (event instanceof Retraction ? shown.splice(0) : shown.push(event)) };
}

for (const [when, again] of Object.entries({ "in a repair": (body: (tx: Tx) => Promise<unknown>) => repaired(app, body), "after a pause": resumed })) {
  const inBothRuns = async (body: (tx: Tx, run: number) => Promise<unknown>): Promise<any[]> => {
    const results: unknown[] = [];
    await again(async (tx) => void results.push(await body(tx, results.length)));
    return results;
  };

  test(`reused-step-is-another-value, step-picks-from-afar: a step returns an equal copy ${when}`, async () => {
    const given = { list: [1], big: 2n ** 60n };
    const [first, second] = await inBothRuns(async (tx) => [await echo(tx, given), await echo(tx, undefined), await fresh(tx, 1), await fresh(tx, 1)]);
    assert.deepEqual([second, first.slice(0, 2)], [first, [given, undefined]]);
    assert.ok(first[0].list !== given.list && first[2].word !== first[3].word);
  });

  test(`unseen-step-input: a step with another argument is run again ${when}`, async () => {
    assert.deepEqual(await inBothRuns(async (tx, run) => (await fresh(tx, run)).input), [0, 1]);
  });

  test(`branches that change places keep their own steps ${when}`, async () => {
    const after = (turns: number) => async (tx: Tx) => {
      for (let turn = 0; turn < turns; turn++) await nextTurn();
      return [await fresh(tx, null), await tx.step("pure", null, () => randomUUID(), { pure: true })];
    };
    const [first, second] = await inBothRuns((tx, run) => tx.all(after(run ? 5 : 1), after(run ? 1 : 5)));
    assert.deepEqual(second, first);
    assert.notDeepEqual(first[0], first[1]);
  });

  test(`a step that failed and was retried is found at once ${when}`, async () => {
    let calls = 0;
    const flaky = (tx: Tx) => tx.step("flaky", null, () => (++calls === 1 ? assert.fail("busy") : calls), { pure: true, result: z.int() });
    assert.deepEqual(await inBothRuns((tx) => flaky(tx).catch(() => flaky(tx))), [2, 2]);
  });

  test(`stream-in-a-stale-context, stream-from-a-callback: a step's events are sent again ${when}`, async () => {
    const { shown, send } = makeScreen();
    const [first, second] = await inBothRuns((tx) => {
      const emit = tx.provisional(send);
      emit("Well,");
      return draft(tx, ["ship", { text: "it" }], { emit });
    });
    assert.deepEqual([shown, second], [["Well,", "ship", { text: "it" }], first]);
  });
}

test("stale-step: a step that reads a global is run again after another answer, unless it is pure", async () => {
  const key = unique();
  const { value } = await app.run(async (tx) => {
    [global] = await tx.all((tx) => staleRead(app, tx, key));
    return [await peek(tx), ...(await tx.all((tx) => peek(tx))), await purePeek(tx)];
  });
  assert.deepEqual(value, [20, 20, 10]);
});

test("a step runs again if there was no room for its events", async () => {
  const { shown, send } = makeScreen();
  const sizes = [1_100_000, 900_001, 900_002, 900_003, 900_004, 900_005]; // the first is too large for one record, and the last for all
  await resumed(async (tx) => {
    for (const size of sizes) await draft(tx, [size], { emit: tx.provisional(send) });
  });
  assert.deepEqual(shown.map((text) => (text as string).length), sizes);
});

test("stream-opened-in-a-step, approval-loses-history: a stream and afterCommit outlast an approval", async () => {
  const [{ shown, send }, drafts] = [makeScreen(), new Set<string>()];
  let saved = false;
  const { id } = await submit(async (tx) => {
    drafts.add(await draft(tx, ["It is paid."], { emit: tx.provisional(send) }));
    await pay(tx, "17");
    tx.afterCommit(() => (saved = true));
  });
  const pending = async () => (await post("ListApprovals", {})).pending?.find(({ workflow }: any) => workflow === id);
  await until(pending);
  await post("Judge", { workflow: id, digest: (await pending()).digest, kind: "APPROVE" });
  await until(() => saved);
  assert.deepEqual([shown, drafts.size], [["It is paid."], 1]);
});

test("workflow-input-default-made-anew, fingerprint-asks-for-ever, first-use-fails-a-question, input-differs-between-workers: an input is known by its JSON, and keeps its defaults", async () => {
  const handle = await book.start({ link: "a=1" });
  const status = await paused(handle);
  today = "Tuesday";
  await app.answer(status, true);
  assert.equal((await handle.status(120_000)).state, "COMMITTED");
  const approved = ["Monday", (status.question as string[])[1]];
  assert.deepEqual(await handle.result(), [approved, approved]);
});

test("a default is not transformed again after a pause", async (t) => {
  const Fee = z.object({ cents: z.number().default(5).transform((euros) => euros * 100) });
  const handle = await makeApp(t).workflow(unique(), Fee, (tx, { cents }) => [cents, tx.pause("go on?")]).start({});
  await app.answer(await paused(handle), true);
  assert.deepEqual(await handle.result(), [500, true]);
});

test("nested-step: each of several equal questions has its own answer, also in tx.all", async () => {
  const ask = (tx: Tx) => tx.pause("Refund the next order?");
  const handle = await submit(async (tx) => [ask(tx), ask(tx), ...(await tx.all(ask, ask))]);
  for (const answer of [1, 2, 3, 4]) await app.answer(await paused(handle), answer);
  assert.deepEqual(await handle.result(), [1, 2, 3, 4]);
});

test("what is no declared function from JSON to JSON is refused", async () => {
  assert.throws(() => app.recorded("late", z.void(), () => 1), /before the app is started/);
  const other = new App();
  // @ts-expect-error the compiler refuses a result that JSON would lose
  const dated = other.recorded("dated", z.void(), () => ({ at: new Date() }));
  assert.throws(() => other.recorded("dated", z.void(), () => 1), /has a step named dated already/);
  await app.run(async (tx) => {
    const cart: string[] = [];
    await assert.rejects(dated(tx), /would come back from JSON/);
    await assert.rejects(echo(tx, new Date()), /would come back from JSON/);
    await assert.rejects(leak(tx, true), /an event of step leak would come back/);
    await leak(tx, false);
    assert.throws(() => lateEmit("more"), /step leak has ended/);
    await assert.rejects(tx.step("fill", cart, () => cart.push("crate"), { pure: true }), /has changed its input/);
  });
});
