// Runs workflows on one counter until its input ends, and prints the id of each. All must commit.
import { connect } from "../src/index.js";

const client = await connect({ gateways: process.argv[2].split(","), signal: AbortSignal.timeout(60_000) });
const sell = client.workflow(
  async (tx, order: string) => {
    const [count] = await tx.all((tx) => tx.call<number>("get", { key: "counter" }), (tx) => tx.call("charge", { order }), (tx) => tx.call("book", { order }));
    await tx.call("put", { key: "counter", value: count + 1 });
  },
  { maxAttempts: 100 },
);

async function agent(name: number): Promise<void> {
  for (let i = 0; !process.stdin.readableEnded; i++) {
    const order = `order-${name}-${i}`;
    await sell(order, order);
    console.log(order);
  }
}

process.stdin.resume();
await Promise.all(Array.from({ length: 20 }, (_, name) => agent(name)));
client.close();
