// Calls a statement that has come to use the records. withdrawSetting in sdk/scenarios runs this.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { z } from "zod";
import { Latch } from "../src/context.js";
import { App, type Tx } from "../src/index.js";

const [caller, command, ...args] = process.argv.slice(2);
const app = new App({ signal: AbortSignal.timeout(120_000) });
const stocks = app.records("stocks", z.number());
const audit = (tx: Tx) => tx.call("audit", { what: "crate" });
const restock = app.transactional("restock", z.void(), async (tx) => {
  await stocks.set(tx, "crate", 50);
  await audit(tx);
});
const stock = async () => (await app.run((tx) => stocks.get(tx, "crate"))).value;

/** Makes the call outside a function, between that function's set and its return. */
function restockBesideTheCall(tx: Tx): Promise<unknown> {
  const [set, called] = [new Latch(), new Latch()];
  const restock = app.transactional("restock", z.void(), async (tx) => {
    await stocks.set(tx, "crate", 40);
    set.set();
    await called.promise;
  });
  const auditMeanwhile = async (tx: Tx) => {
    await set.promise;
    const answer = audit(tx);
    called.set();
    await answer;
  };
  return tx.all((tx) => restock(tx), auditMeanwhile);
}

await app.run((tx) => restock(tx));
assert.equal(await stock(), 50);
execFileSync(command, args); // nothing commits with the old statement once this has returned, whatever a gateway has heard
await app.run<unknown>(caller === "function" ? (tx) => restock(tx) : restockBesideTheCall);
assert.equal(await stock(), caller === "function" ? 49 : 39);
await app.stop();
