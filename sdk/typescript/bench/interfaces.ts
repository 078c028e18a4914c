/**
 * TypeScript's part of the benchmark in internal/lab/interfaces. It answers each line of "KIND LINES N" when done.
 *
 * @module
 */
import { strictEqual } from "node:assert";
import { randomUUID } from "node:crypto";
import { createInterface } from "node:readline";
import { z } from "zod";
import { App, type Tx } from "../src/index.js";

const found = 20;
const atOnce = 8;
const Order = z.object({ customer: z.string(), lines: z.array(z.object({ sku: z.string(), qty: z.int(), note: z.string() })) });
type Order = z.infer<typeof Order>;

const app = new App({ gateways: process.argv.slice(2) });
const orders = app.records("orders", Order, { index: ["customer"] });

async function workflow(tx: Tx, kind: string, key: string, order: Order): Promise<void> {
  const size = order.lines.length;
  if (kind === "write") return orders.set(tx, key, order);
  if (kind === "read") return strictEqual((await orders.get(tx, `${size}-0`))?.lines.length, size);
  if (kind === "search") return strictEqual((await orders.find(tx, { customer: `${size}` })).size, found);
  strictEqual((await tx.call<Order>("get", { key: `${size}-0` })).lines.length, size);
  await tx.call("put", { key, value: order });
}

for await (const line of createInterface({ input: process.stdin })) {
  const [kind = "", size, n] = line.split(" ");
  const lines = Array.from({ length: Number(size) }, (_, qty) => ({ sku: `crate-${qty}`, qty, note: "keep dry, and this side up" }));
  let left = Number(n);
  const run = async (): Promise<void> => {
    while (left-- > 0) {
      const id = randomUUID();
      await app.run((tx) => workflow(tx, kind, id, { customer: "other", lines }), { id });
    }
  };
  await Promise.all(Array.from({ length: atOnce }, run));
  console.log("done");
}
await app.stop();
