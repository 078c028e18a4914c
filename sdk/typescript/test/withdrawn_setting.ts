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

await app.run(() => restock());
execFileSync(command!, args);
if (caller === "function") await assert.rejects(app.run(() => restock()), /restart the worker/);
else await assert.rejects(app.run(restockBesideTheCall), /restart the worker|would undo that/);
await app.stop();
