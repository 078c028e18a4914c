// The example of docs/functions.md.
import { App, Refused, RefusedError } from "sluice-runtime";
import { z } from "zod";

const app = new App();
const payments = new Map();
const Customer = z.object({ customer: z.string() });
const resources = ["customer/{customer}"];

const price = app.read("price", z.object({ item: z.string() }), ({ item }) => (item === "crate" ? 500 : 9000), { resources: [] });
const charge = app.reversible(
  "charge",
  Customer.extend({ cents: z.int() }),
  ({ cents }, { idempotencyKey }) => {
    if (cents > 5000) throw new Refused("over the credit limit", { limit: 5000 });
    if (!payments.has(idempotencyKey)) payments.set(idempotencyKey, cents);
    return idempotencyKey;
  },
  { undo: (receipt) => void payments.set(receipt, 0), undoLeavesTrace: false, dedupe: "key", keyLifetimeMs: 86_400_000, resources },
);
const paid = app.read("paid", Customer, () => [...payments.values()].reduce((sum, cents) => sum + cents), { resources });
const Letter = Customer.extend({ text: z.string() });
const email = app.irreversible("email", Letter, ({ customer, text }) => console.log(`to ${customer}: ${text}`), { neverRefuses: true, dedupe: "none", resources });

async function buy(tx, customer, items) {
  for (const item of items) await charge(tx, { customer, cents: await price(tx, { item }) });
  await email(tx, { customer, text: `Thank you for ordering a ${items.join(" and a ")}.` });
}

await app.start();
await app.run((tx) => buy(tx, "ada", ["crate", "pallet"])).catch((error) => {
  if (!(error instanceof RefusedError)) throw error;
  console.log(error.reason, Object(error.body).limit);
});
await app.run((tx) => buy(tx, "ada", ["crate"]), { id: "order/17" });
console.log("paid", (await app.run((tx) => paid(tx, { customer: "ada" }))).value);
await app.stop();
