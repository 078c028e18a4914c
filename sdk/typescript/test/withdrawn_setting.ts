// Calls a statement that has come to use the records. withdrawSetting in sdk/scenarios runs this.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { z } from "zod";
import { currentTx } from "../src/current.js";
import { App } from "../src/index.js";

const [caller, command, ...args] = process.argv.slice(2);
const app = new App({ signal: AbortSignal.timeout(120_000) });
const stocks = app.records("stocks", z.number());
const audit = () => currentTx()!.call("audit", { what: "crate" });
const restock = app.transactional("restock", z.void(), async () => void (await stocks.set("crate", 50), await audit()));

async function stock(): Promise<number | undefined> {
  let left: number | undefined;
  await app.run(() => app.transactional("count", z.void(), async () => void (left = await stocks.get("crate")))());
  return left;
}

/** Makes the call outside the function, between that function's set and its return. */
async function restockBesideTheCall(): Promise<void> {
  let [hasSet, hasCalled] = [() => {}, () => {}];
  const [set, called] = [new Promise<void>((resolve) => (hasSet = resolve)), new Promise<void>((resolve) => (hasCalled = resolve))];
  const restock = app.transactional("restock", z.void(), async () => void (await stocks.set("crate", 40), hasSet(), await called));
  await Promise.all([restock(), set.then(audit).finally(hasCalled)]);
}

/** Leaves it to the workflow to wait for the function's call. */
async function restockAheadOfTheAnswer(): Promise<void> {
  let call: Promise<unknown> | undefined;
  await app.transactional("restock", z.void(), async () => void (await stocks.set("crate", 50), (call = audit())))();
  await call;
}

await app.run(() => restock());
assert.equal(await stock(), 50);
execFileSync(command!, args); // nothing commits with the old statement once this has returned, whatever a gateway has heard
if (caller === "sibling") {
  await assert.rejects(app.run(restockBesideTheCall), /would undo that/);
  assert.equal(await stock(), 50);
} else {
  await app.run(caller === "function" ? () => restock() : restockAheadOfTheAnswer);
  assert.equal(await stock(), 49);
}
await app.stop();
