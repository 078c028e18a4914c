import assert from "node:assert/strict";
import { test } from "node:test";
import { z } from "zod";
import { App, Refused, Retry } from "../src/index.js";
import { Cluster, type Fake } from "../src/testing.js";

const app = new App({ gateways: ["nowhere.invalid:1"] });
const never = (): string => assert.fail("the real function has run");
const charge = app.reversible("charge", z.object({ cents: z.number() }), never, { undo: never, undoLeavesTrace: false, dedupe: "key", keyLifetimeMs: 86_400_000, resources: [], version: 2 });
const buy = app.workflow("buy", z.array(z.number()), async (tx, prices) => {
  const receipts = [];
  for (const cents of prices) receipts.push(await charge(tx, { cents }));
  return receipts;
});
const price = app.read("price", z.object({}), () => 500, { resources: [] });
const quote = app.workflow("quote", z.null(), (tx) => price(tx, {}));

function withCluster(name: string, body: (cluster: Cluster) => Promise<void>) {
  void test(name, async () => {
    const cluster = await Cluster.start({ apps: [app], config: process.env.CONFIG });
    await body(cluster).finally(() => cluster.stop());
  });
}

withCluster("a fake answers, refuses and is undone", async (cluster) => {
  const charges: Fake = await cluster.fake(charge, ({ cents }) => {
    if (charges.calls.length === 1) throw new Retry();
    if (cents > 100) throw new Refused("too much");
    return `${cents} EUR`;
  });
  assert.deepEqual(await (await buy.start([5])).result(), ["5 EUR"]);
  await assert.rejects((await buy.start([7, 500])).result(), /too much/);
  await cluster.settle();
  assert.deepEqual(charges.calls.map(({ cents }) => cents), [5, 5, 7, 500]);
  assert.deepEqual(charges.undone, [{ cents: 7 }]);
});

withCluster("an error in a fake fails the test", async (cluster) => {
  await cluster.fake(charge, () => assert.fail("a wrong amount"));
  await buy.start([5], { delayMs: 3_600_000 });
  await cluster.settle();
  await assert.rejects(cluster.skip(3_600_000), /a wrong amount/);
});

withCluster("a function that is not faked does not run, and fails the test", async (cluster) => {
  await buy.start([5]);
  await assert.rejects(cluster.settle(), /neither faked charge nor/);
});

void test("an unfaked call that is still owed fails the test", async () => {
  const shop = new App({ gateways: ["nowhere.invalid:1"] });
  const [book, mail] = ["book", "mail"].map((name) => shop.irreversible(name, z.object({}), () => {}, { neverRefuses: true, dedupe: "key", keyLifetimeMs: 86_400_000, resources: [] }));
  const cluster = await Cluster.start({ apps: [shop], config: process.env.CONFIG });
  await cluster.fake(book, () => new Promise(() => {}));
  await shop.run(async (tx) => {
    await book(tx, {});
    await mail(tx, {});
  });
  await assert.rejects(cluster.stop(), /neither faked mail nor/);
});

void test("a function that is named as real runs", async (t) => {
  const cluster = await Cluster.start({ apps: [app], config: process.env.CONFIG, real: [price] });
  t.after(() => cluster.stop());
  assert.equal(await (await quote.start(null)).result(), 500);
});

withCluster("a submission has its key and its priority", async (cluster) => {
  const { id } = await buy.start([], { delayMs: 3_600_000, key: "acme", priority: "low" });
  const asked = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify({ workflow: id }) };
  const { key, priority }: any = await (await fetch(`http://${cluster.gateway}/v1/GetSubmission`, asked)).json();
  assert.deepEqual([key, priority], ["acme", "LOW"]);
  await assert.rejects(buy.start([], { priority: "urgent" as any }), /priority must be/);
});

withCluster("mistakes are named", async (cluster) => {
  await assert.rejects(cluster.fake("chrage"), /no tool named/);
  await assert.rejects(cluster.skip(-1), /backwards/);
  await assert.rejects(Cluster.start({ apps: [app] }), /stop it first/);
  await assert.rejects(Cluster.start({ config: "missing.toml" }), /missing.toml/);
});

void test("only a large amount waits for its approver", async () => {
  const desk = new App();
  const options = { neverRefuses: true, dedupe: "none" as const, resources: [], approvalMs: 3_600_000, approvalAbove: { cents: 500 } };
  const refund = desk.irreversible("refund", z.object({ cents: z.number() }), never, options);
  const refundOne = desk.workflow("refundOne", z.number(), async (tx, cents) => void (await refund(tx, { cents })));
  const cluster = await Cluster.start({ apps: [desk] });
  const ask = async (cents: number) => {
    const handle = await refundOne.start(cents);
    for (;;) for (const request of await cluster.approver.pending()) return { handle, request };
  };
  try {
    const refunds = await cluster.fake(refund);
    await (await refundOne.start(500)).result();
    const approved = await ask(501);
    assert.deepEqual(approved.request.effects, [{ tool: "refund", arguments: { cents: 501 }, needsApproval: true }]);
    await cluster.approver.approve(approved.request);
    await approved.handle.result();
    const denied = await ask(900);
    await cluster.approver.deny(denied.request, "over budget");
    await assert.rejects(denied.handle.result(), /over budget/);
    await cluster.settle();
    assert.deepEqual(new Set(refunds.calls.map((call) => call.cents)), new Set([500, 501]));
  } finally {
    await cluster.stop();
  }
});
