// Commits two workflows through an installed npm package.
import assert from "node:assert";
import { App } from "sluice-runtime";
import { z } from "zod";

const app = new App();
const counts = app.records("counts", z.number());
const add = app.transactional("add", z.number(), async (tx, n) => {
  const total = ((await counts.get(tx, "total")) ?? 0) + n;
  await counts.set(tx, "total", total);
  return total;
});

await app.start();
assert.deepEqual([(await app.run((tx) => add(tx, 3))).value, (await app.run((tx) => add(tx, 4))).value], [3, 7]);
await app.stop();
console.log("Two workflows have committed.");
