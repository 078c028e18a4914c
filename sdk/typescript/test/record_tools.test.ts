// A tool changes a transactional function's records. TestTypeScriptRecordTools in sdk/scenarios runs this.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, test } from "node:test";
import { z } from "zod";
import { currentTx } from "../src/current.js";
import { App, step } from "../src/index.js";

process.env.SLUICE_GATEWAY = process.env.RECORD_TOOLS_GATEWAYS;
const app = new App({ signal: AbortSignal.timeout(120_000) });
const products = app.records("products", z.object({ stock: z.number(), buyer: z.string() }));
const sales = new App().records("products", z.object({ buyer: z.string() }));
after(() => app.stop());

const reserve = (sku: string, qty: number) => currentTx()!.call("reserve", { sku, qty });
const asFunction = <T>(fn: () => T | Promise<T>) => app.transactional("use", z.void(), fn)();
const inFunction = async <T>(fn: () => T | Promise<T>) => (await app.run(() => asFunction(fn))).value;
const stored = (sku: string) => inFunction(() => products.get(sku));
const readAgain = /read the record again after the call/;

async function stocked(): Promise<string> {
  const sku = randomUUID();
  await app.run(() => products.set(sku, { stock: 10, buyer: "" }));
  return sku;
}

for (const how of ["in place", "set", "read again", "call again"]) {
  test(`a write of the old value is refused: ${how}`, async () => {
    const sku = await stocked();
    const sell = async () => {
      const product = (await products.get(sku))!;
      await reserve(sku, 6);
      if (how === "read again") await products.get(sku);
      product.buyer = "ada";
      if (how === "set") await products.set(sku, { ...product });
      if (how === "call again") await reserve(sku, 1);
    };
    await assert.rejects(inFunction(sell), readAgain);
    assert.deepEqual(await stored(sku), { stock: 10, buyer: "" });
  });
}

test("a second read does not let the old value undo the call", async () => {
  const sku = await stocked();
  await inFunction(async () => {
    const old = (await products.get(sku))!;
    await reserve(sku, 6);
    const fresh = (await products.get(sku))!;
    assert.throws(() => products.set(sku, { ...old, buyer: "ada" }), readAgain);
    await products.set(sku, { ...fresh, buyer: "bob" });
  });
  assert.deepEqual(await stored(sku), { stock: 4, buyer: "bob" });
  await inFunction(async () => {
    const old = (await products.get(sku))!;
    await reserve(sku, 1);
    await products.has(sku);
    await products.delete(sku);
    await products.set(sku, { ...old, buyer: "on purpose" });
  });
  assert.deepEqual(await stored(sku), { stock: 4, buyer: "on purpose" });
});

test("a call and `has` do not let an old object replace a copy", async () => {
  const sku = await stocked();
  const wider = z.object({ stock: z.number(), buyer: z.string(), by: z.string().default("sea") });
  const ship = app.transactional("ship", wider, (copy) => ((copy.buyer = "ada"), products.set(sku, copy)));
  await inFunction(async () => {
    const old = (await products.get(sku))!;
    await ship(old);
    await reserve(sku, 1);
    await products.has(sku);
    assert.throws(() => products.set(sku, { ...old, stock: 1 }), /read the record again before you set it/);
    await products.set(sku, { ...(await products.get(sku))!, stock: 1 });
  });
  assert.deepEqual(await stored(sku), { stock: 1, buyer: "ada" });
});

test("a read sees the call, and the call sees a write", async () => {
  const sku = await stocked();
  const left = await inFunction(async () => {
    Object.assign((await products.get(sku))!, { stock: 100, buyer: "ada" });
    const [, , product] = await Promise.all([reserve(sku, 1), reserve(sku, 2), products.get(sku)]);
    await reserve(sku, 4);
    (await products.get(sku))!.buyer += " and bob";
    return product!.stock;
  });
  assert.equal(left, 97);
  assert.deepEqual(await stored(sku), { stock: 93, buyer: "ada and bob" });
});

test("a record may change while a call is pending", async () => {
  const [sku, ...others] = [await stocked(), await stocked(), await stocked()];
  await inFunction(async () => {
    const product = (await products.get(sku!))!;
    const calls = others.map((other) => ((product.buyer += "a"), reserve(other, 1)));
    product.buyer += "b";
    await Promise.all(calls);
  });
  assert.deepEqual(await stored(sku!), { stock: 10, buyer: "aab" });
});

test("a set does not overtake a call that is pending", async () => {
  const [a, b] = [await stocked(), await stocked()];
  await inFunction(async () => {
    products.set(b, { stock: 50, buyer: "" });
    const calls = [reserve(b, 1), reserve(a, 1)];
    products.set(a, { stock: 100, buyer: "" });
    await Promise.all(calls);
  });
  assert.deepEqual([(await stored(a))!.stock, (await stored(b))!.stock], [100, 49]);
  const setAgain = async () => {
    const product = { stock: 5, buyer: "" };
    products.set(a, product);
    const call = reserve(a, 1);
    products.set(a, { ...product, buyer: "ada" });
    await call;
  };
  await assert.rejects(inFunction(setAgain), readAgain);
});

test("a record that is found does not undo the call", async () => {
  const sku = await stocked();
  await inFunction(async () => {
    await reserve(sku, 6);
    (await products.find({}, { prefix: sku })).get(sku)!.buyer = "ada";
  }).then(
    async () => assert.deepEqual(await stored(sku), { stock: 4, buyer: "ada" }),
    (error) => assert.match(error.message, /search before that call/), // a search cannot see a statement
  );
});

test("a call follows a blind write, and other records are written as before", async () => {
  const [sku, otherSku] = [await stocked(), await stocked()];
  await inFunction(async () => {
    const other = (await products.get(otherSku))!;
    await products.set(sku, { stock: 100, buyer: "" });
    await reserve(sku, 3);
    other.buyer = "ada";
  });
  assert.deepEqual([await stored(sku), await stored(otherSku)], [{ stock: 97, buyer: "" }, { stock: 10, buyer: "ada" }]);
});

test("a call beside the function is not overwritten", async () => {
  const sku = await stocked();
  const both = () => {
    let hasRead!: () => void;
    const reserved = new Promise<void>((resolve) => (hasRead = resolve)).then(() => reserve(sku, 6));
    return asFunction(async () => {
      const product = (await products.get(sku))!;
      hasRead();
      await reserved;
      product.buyer = "ada";
    });
  };
  await assert.rejects(app.run(both), readAgain);
});

/** Sets a record in a function, which then waits for a call that a listener makes in the workflow's context. */
function setBesideACall(key: string, sku: string, then = () => {}): Promise<void> {
  let hasSet!: () => void;
  const reserved = new Promise<void>((resolve) => (hasSet = resolve)).then(() => reserve(sku, 3));
  return asFunction(async () => {
    await products.set(key, { stock: 100, buyer: "" });
    hasSet();
    await reserved;
    then();
  });
}

test("a listener without bind does not overtake a blind write", async () => {
  const [sku, otherSku] = [await stocked(), await stocked()];
  await assert.rejects(app.run(() => setBesideACall(sku, sku)), /in a job that has `bind`/);
  await app.run(() => setBesideACall(otherSku, sku));
  assert.deepEqual([await stored(sku), await stored(otherSku)], [{ stock: 7, buyer: "" }, { stock: 100, buyer: "" }]);
});

test("a blind write is dropped after a call beside it", async () => {
  const sku = await stocked();
  await app.run(() => setBesideACall(sku, sku, () => assert.fail("not today")).catch(() => {}));
  assert.deepEqual(await stored(sku), { stock: 7, buyer: "" });
});

test("a member that the schema lacks keeps the add", async () => {
  const sku = await stocked();
  await app.run(async () => {
    await asFunction(() => sales.get(sku));
    await reserve(sku, 6);
    await sales.set(sku, { buyer: "ada" });
  });
  assert.deepEqual(await stored(sku), { stock: 4, buyer: "ada" });
});

test("writes that were sent ahead do not outlast an error", async () => {
  const sku = await stocked();
  const sell = async () => {
    (await products.get(sku))!.buyer = "ada";
    await reserve(sku, 11);
    throw new Error("there are too few");
  };
  await assert.rejects(app.run(() => asFunction(sell).catch(() => {})));
  assert.deepEqual(await stored(sku), { stock: 10, buyer: "" });
});

// A statement is never refused at the call.
const batches = { skip: process.env.RECORD_TOOLS_REFUSE ? false : "the tool cannot refuse" };

test("a refused line leaves the rest of its batch", batches, async () => {
  const [a, b] = [await stocked(), await stocked()];
  const take = (sku: string, qty: number) => asFunction(async () => (await reserve(sku, qty), ((await products.get(sku))!.buyer += "a"), "taken"));
  const outcomes = await inFunction(async () => {
    const outcomes = [];
    for (const [sku, qty] of [[a, 3], [b, 11], [a, 1], [a, 11], [b, 2]] as const) outcomes.push(await take(sku, qty).catch(() => "sold out"));
    return outcomes;
  });
  assert.deepEqual(outcomes, ["taken", "sold out", "taken", "sold out", "taken"]);
  assert.deepEqual([await stored(a), await stored(b)], [{ stock: 6, buyer: "aa" }, { stock: 8, buyer: "a" }]);
});

for (const writer of ["the nested function", "its caller"]) {
  test(`a write that is sent ahead in a nested function goes with the error of ${writer}`, batches, async () => {
    const sku = await stocked();
    const write = async () => void ((await products.get(sku))!.buyer = "ada");
    const outer = async () => {
      if (writer === "its caller") await write();
      await asFunction(async () => (writer === "its caller" || (await write()), reserve(sku, 11))).catch(() => {});
      if (writer === "its caller") throw new Error("there are too few");
    };
    await assert.rejects(app.run(() => asFunction(outer).catch(() => {})));
    assert.deepEqual(await stored(sku), { stock: 10, buyer: "" });
  });
}

test("a read in SQL does not miss its function's write", { skip: "RECORD_TOOLS_REFUSE" in process.env }, async () => {
  const sku = randomUUID();
  const add = (countFirst: boolean) => async () => {
    if (!countFirst) await products.set(sku, { stock: 1, buyer: "" });
    await currentTx()!.call("count", { sku });
    await products.set(sku, { stock: 2, buyer: "" });
  };
  await assert.rejects(inFunction(add(false)), /call it first/);
  await inFunction(add(true));
  assert.deepEqual(await stored(sku), { stock: 2, buyer: "" });
});

for (const how of ["at once", "read again", "call again"]) {
  test(`an assignment of the old value is refused: ${how}`, async () => {
    const sku = await stocked();
    const restock = async () => {
      const product = (await products.get(sku))!;
      await reserve(sku, 6);
      if (how === "read again") await products.get(sku);
      product.stock = 10;
      if (how === "call again") await reserve(sku, 1);
    };
    await assert.rejects(inFunction(restock), readAgain);
    assert.deepEqual(await stored(sku), { stock: 10, buyer: "" });
  });
}

test("an equal assignment that undoes nothing commits, and a watched record is an ordinary object", async () => {
  const [sku, other, asRead] = [await stocked(), await stocked(), { stock: 10, buyer: "" }];
  let product = asRead;
  await inFunction(async () => {
    product = (await products.get(sku))!;
    product.stock = 10;
    await reserve(other, 1);
    product.stock = 10;
    await reserve(sku, 6);
    for (const seen of [product, structuredClone(product), await step("look", product, () => ({ held: product })).then(({ held }) => held)]) assert.deepEqual(seen, asRead);
    assert.deepEqual(Reflect.ownKeys(product), ["stock", "buyer"]);
    Object.create(product).stock = 10;
    Object.defineProperties({ stock: 0 }, Object.getOwnPropertyDescriptors(product)).stock = 7;
    product.buyer = "";
    (await products.get(sku))!.buyer = "ada";
  });
  assert.deepEqual(Object.getOwnPropertyDescriptors(product), Object.getOwnPropertyDescriptors(asRead));
  assert.deepEqual(await stored(sku), { stock: 4, buyer: "ada" });
});

test("a record is still watched after it has been set", async () => {
  const [sku, other] = [await stocked(), await stocked()];
  const restock = async () => {
    const product = (await products.get(sku))!;
    await reserve(other, 1);
    product.buyer = "ada";
    await products.set(sku, product);
    await reserve(sku, 6);
    product.stock = 10;
  };
  await assert.rejects(inFunction(restock), readAgain);
  assert.deepEqual(await stored(sku), { stock: 10, buyer: "" });
});

test("a watched record that is frozen takes no assignment", async () => {
  const [sku, other] = [await stocked(), await stocked()];
  await inFunction(async () => {
    const product = (await products.get(sku))!;
    await reserve(other, 1);
    Object.freeze(product);
    assert.throws(() => (product.buyer = "ada"), TypeError);
  });
  assert.deepEqual(await stored(sku), { stock: 10, buyer: "" });
});

for (const changed of [0, 1]) {
  test(`an object that is in two records is watched for both: ${changed}`, async () => {
    const skus = [await stocked(), await stocked()] as const;
    const restock = async () => {
      const product = (await products.get(skus[0]))!;
      await products.set(skus[1], product);
      await reserve(skus[changed]!, 6);
      product.stock = 10;
    };
    await assert.rejects(inFunction(restock), readAgain);
  });
}
