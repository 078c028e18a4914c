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

/** Makes the call outside the function, between that function's set and its return. */
async function restockBesideTheCall(): Promise<void> {
  let [hasSet, hasCalled] = [() => {}, () => {}];
  const [set, called] = [new Promise<void>((resolve) => (hasSet = resolve)), new Promise<void>((resolve) => (hasCalled = resolve))];
  const restock = app.transactional("restock", z.void(), async () => void (await stocks.set("crate", 40), hasSet(), await called));
  await Promise.all([restock(), set.then(audit).finally(hasCalled)]);
}

/** A gateway may still have the old statement, which leaves 50. The new one must be refused, or else leave 49. */
async function restockUntilTheChangeShows(): Promise<void> {
  let left: number | undefined;
  const count = app.transactional("count", z.void(), async () => void (left = await stocks.get("crate")));
  for (const end = Date.now() + 30_000; Date.now() < end; ) {
    try {
      await app.run(() => restock());
    } catch (error) {
      return assert.match(String(error), /restart the worker/);
    }
    await app.run(() => count());
    if (left !== 50) return assert.equal(left, 49);
  }
  assert.fail("the set has undone the statement's change");
}

await app.run(() => restock());
execFileSync(command!, args);
if (caller === "function") await restockUntilTheChangeShows();
else await assert.rejects(app.run(restockBesideTheCall), /restart the worker|would undo that/);
await app.stop();
