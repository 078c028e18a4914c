// Adds to a decimal column. TestTypeScriptMoney in sdk/scenarios runs this.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { App, ExactNumber, RefusedError } from "../src/index.js";

const app = new App({ signal: AbortSignal.timeout(120_000) });
after(() => app.stop());

const charge = (amount: unknown) => app.run((tx) => tx.call("charge", { name: "ann", amount }));

test("a decimal is charged exactly or not at all", async () => {
  await Promise.all([new ExactNumber("11.06"), "11.06", 11.06].map(charge));
  await assert.rejects(charge(0.1 + 0.2), /at most 2 decimal places/);
  await assert.rejects(charge("-1"), /exclusiveMinimum/);
  await assert.rejects(charge("66.92"), RefusedError);
});
