// Mistakes with records that only JavaScript allows. TestTypeScriptRecordMistakes in sdk/scenarios runs this.
import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import { EventEmitter, once } from "node:events";
import { after, test } from "node:test";
import { z } from "zod";
import { currentTx } from "../src/current.js";
import { afterCommit, App, bind, step, type Tx } from "../src/index.js";

const app = new App({ signal: AbortSignal.timeout(120_000) });
const counts = app.records("counts", z.number());
const anything = app.records("anything", z.any());
const events = app.records("events", z.object({ at: z.coerce.date(), seats: z.coerce.number() }));
const Place = z.object({ city: z.string() });
const Order = z.object({ to: Place, stops: z.array(Place), shipped: z.boolean() });
const orders = app.records("orders", Order);
const echo = app.read("echo", z.any(), (value) => value);
const echoLater = app.read("echoLater", z.object({ at: z.any() }).refine(async () => true), ({ at }) => typeof at);
const limitOf = app.read("limitOf", z.string(), (name) => new Map([["ada", 5]]).get(name));
const dated = app.workflow("dated", z.void(), () => new Date());
const silent = app.workflow("silent", z.void(), () => {});
const references: string[] = [];
const Seat = z.object({ seat: z.object({ reference: z.string().default(() => randomUUID()) }) });
const undone = new EventEmitter();
const hold = app.reversible("hold", Seat, ({ seat }) => void references.push(seat.reference), { undo: (_, { seat }) => undone.emit("undone", seat.reference), dedupe: "key", resources: [] });
let today = "Monday";
const Stay = z.object({ day: z.string().default(() => today), nights: z.number().default(1) });
const stay = app.reversible("stay", Stay, () => {}, { undo: (result, { day }) => undone.emit("stay", result, day), dedupe: "key", resources: [] });
const day = z.string().default(() => today);
const Leg = z.object({ day: day.transform((name) => `on ${name}`) });
/** Schemas with a default that changes, each with an input that leaves it out. */
const dependOnToday: Record<string, [z.ZodType, object]> = {
  plain: [z.object({ day }), {}],
  transformed: [Leg, {}],
  renamed: [z.object({ day }).transform(({ day }) => ({ when: day })), {}],
  asynchronous: [z.object({ day }).refine(async () => true), {}],
  nested: [z.object({ legs: z.array(Leg.nullable()), byName: z.record(z.string(), Leg) }), { legs: [{}, null], byName: { a: {} } }],
  union: [z.object({ leg: z.discriminatedUnion("by", [z.object({ by: z.literal("air"), gate: day }), Leg.extend({ by: z.literal("sea") })]) }), { leg: { by: "sea" } }],
  list: [z.array(Leg), { input: [{}] }],
  nullish: [z.object({ day: z.string().nullish().transform((given) => given ?? today) }), { day: null }],
  nullable: [z.object({ days: z.array(z.string().nullable().transform((given) => given ?? today)) }), { days: [null] }],
  prefault: [z.object({ day: z.string().transform((name) => name.length).prefault(() => today) }), {}],
};
for (const [name, [schema]] of Object.entries(dependOnToday)) {
  app.reversible(`${name}Day`, schema, (input) => input, { undo: (held, input) => undone.emit(name, held, input), dedupe: "key", resources: [] });
}
const Late = z.object({ day: z.string().transform((name) => name.length).default(() => today.length) });
app.reversible("late", Late, () => {}, { undo: () => {}, dedupe: "key", resources: [] });
const LateForNull = z.object({ day: z.string().nullable().transform((name) => (name ?? today).length) });
app.reversible("lateForNull", LateForNull, () => {}, { undo: () => {}, dedupe: "key", resources: [] });
let releases = 0;
const release = async () => (++releases === 1 ? Promise.reject(new Error("it is busy")) : undone.emit("seat"));
const seats = app.reversible("seats", z.array(z.string()), () => {}, { undo: (_, all) => all.map(release), dedupe: "key", resources: [] });
const runs: string[] = [];
const runTwice = (input: { day: string }) => {
  today = "Tuesday";
  if (runs.push(input.day) === 1) throw new Error("its answer was lost");
};
app.reversible("twice", z.object({ day }), runTwice, { undo: (_, { day }) => undone.emit("twice", day), dedupe: "key", resources: [] });
const get = app.transactional("get", z.string(), (key) => counts.get(key));
const increment = app.transactional("increment", z.string(), async (key) => counts.set(key, ((await counts.get(key)) ?? 0) + 1));
const stored = async (key: string) => (await app.run(() => get(key))).value;
after(() => app.stop());

test("a read outside a function is refused, as is a write outside a workflow", async () => {
  await assert.rejects(counts.set("alone", 2), /outside a workflow/);
  await app.run(() => counts.set("alone", 1));
  await assert.rejects(counts.get("alone"), /app.transactional/);
  assert.equal(await stored("alone"), 1);
});

test("a workflow that has not awaited a function does not commit", async () => {
  const workflow = async () => {
    await increment("left");
    void increment("left");
  };
  await assert.rejects(app.run(workflow), /before it had awaited increment/);
  assert.equal(await stored("left"), undefined);
});

test("an input that does not fit is the function's own error", async () => {
  await assert.rejects(stored(7 as never), TypeError);
});

test("a repair repeats a step that has used records, though it made no call", async () => {
  await app.run(() => counts.set("read", 0));
  let rival: Promise<unknown> | undefined;
  const outside = AsyncResource.bind(() => app.run(() => increment("read")));
  const raced = app.transactional("raced", z.null(), async () => {
    await counts.get("read");
    await step("write", null, () => counts.set("written", 7));
    await counts.set("sum", await step("read", null, async () => (await counts.get("read"))! + 10));
    await (rival ??= outside());
  });
  assert.equal((await app.run(() => raced(null))).repairs, 1);
  assert.deepEqual([await stored("written"), await stored("sum")], [7, 11]);
});

test("a call from a listener does not commit apart from its workflow", async () => {
  const events = new EventEmitter();
  const timer = setInterval(() => events.emit("tick"), 1);
  const workflow = () => new Promise((resolve) => events.once("tick", () => resolve(increment("heard"))));
  await assert.rejects(app.run(workflow), /increment was called outside a workflow/).finally(() => clearInterval(timer));
  await assert.rejects(increment("heard"), /outside a workflow/); // after the last workflow has ended
  assert.equal(await stored("heard"), undefined);
});

test("a step that takes no input is run again after a stale read", async () => {
  const client = await app.client();
  await app.run(async () => {
    const count = (await get("captured")) ?? 0;
    const next = await step("think", null, () => count + 1);
    if (count === 0) await client.run({ id: "rival" }, (tx) => tx.call("counts.put", { key: "captured", value: 100 }));
    await counts.set("captured", next);
  });
  assert.equal(await stored("captured"), 101);
});

test("a function cannot return while its own work is in progress", async () => {
  const careless = app.transactional("careless", z.void(), () => void counts.get("careless"));
  await assert.rejects(app.run(careless), /careless returned before it had awaited a read of counts/);

  let late!: Promise<void>;
  let resume!: () => void;
  const hasty = app.transactional("hasty", z.void(), async () => {
    await counts.set("debited", 30);
    late = new Promise<void>((resolve) => (resume = resolve)).then(() => counts.set("credited", 30));
  });
  await assert.rejects(app.run(async () => (await hasty(), resume(), late.catch(() => {}))), /hasty had ended while code that it started was running/);
  assert.equal(await stored("debited"), undefined);
});

test("code that a failed function has left behind changes nothing", async () => {
  const changes: ((tx: Tx) => unknown)[] = [
    () => counts.set("left", 30),
    () => increment("left"),
    () => stay({}),
    (tx) => tx.call("counts.put", { key: "left", value: 30 }),
    () => silent.submit(),
    () => afterCommit(() => {}),
  ];
  for (const [change, nested] of changes.flatMap((change) => [[change, true] as const, [change, false] as const])) {
    const caught = new EventEmitter();
    let late!: Promise<unknown>;
    const transfer = app.transactional("transfer", z.void(), () => {
      late = once(caught, "caught").then(() => change(currentTx()!));
      throw new Error("ada has too little");
    });
    const pay = async () => {
      await assert.rejects(transfer(), /too little/);
      caught.emit("caught");
      await assert.rejects(late, /had ended while code that it started was running/);
    };
    await app.run(nested ? app.transactional("pay", z.void(), pay) : pay);
  }
  assert.equal(await stored("left"), undefined);
});

test("code that a failed function has left behind changes no object", async () => {
  for (const held of ["its own", "the caller's", "being read", "by nobody"]) {
    await app.run(() => anything.set(held, []));
    const [caught, read] = [new EventEmitter(), () => anything.get(held)];
    let late: Promise<unknown> | undefined;
    const transfer = app.transactional("transfer", z.void(), async () => {
      const entries = held === "being read" ? read() : await read();
      if (held !== "by nobody") late = Promise.all([entries, once(caught, "caught"), held === "the caller's" && echo(1)]).then(([entries]) => entries.push("credit"));
      throw new Error("ada has too little");
    });
    const paying = app.run(
      app.transactional("pay", z.void(), async () => {
        if (held === "the caller's") await read();
        await transfer().catch(() => caught.emit("caught"));
        await late;
        (await read()).push("unpaid");
      }),
    );
    await (held === "by nobody" ? paying : assert.rejects(paying, /too little/));
    assert.deepEqual((await app.run(app.transactional("read", z.void(), read))).value, held === "by nobody" ? ["unpaid"] : []);
  }
});

test("code that a failed function has left waiting outside Sluice cannot change its caller's object, and the caller can", async () => {
  const waits: Record<string, (caught: EventEmitter, then: () => void) => unknown> = {
    promise: async (caught, then) => (await once(caught, "caught"), then()),
    timer: (caught, then) => caught.once("caught", bind(() => setTimeout(then))),
    listener: (caught, then) => caught.once("caught", bind(then)),
    busy: async (caught, then) => {
      await once(caught, "caught");
      for (let turn = 0; turn < 1000; turn++) await undefined;
      then();
    },
  };
  const read = app.transactional("read", z.void(), () => anything.get("waited"));
  for (const [name, wait] of Object.entries(waits)) {
    for (const credits of [true, false]) {
      const first = name === "busy" ? "x".repeat(10_000) : "opened"; // much to compare at each turn
      await app.run(() => anything.set("waited", [first]));
      const caught = new EventEmitter();
      const transfer = app.transactional("transfer", z.any(), (entries) => {
        wait(caught, () => (credits && entries.push("credit"), caught.emit("resumed")));
        throw new Error("ada has too little");
      });
      const paying = app.run(
        app.transactional("pay", z.void(), async () => {
          const [entries, resumed] = [await read(), once(caught, "resumed")];
          await transfer(entries).catch(() => (credits || entries.push("unpaid"), caught.emit("caught")));
          await resumed;
          if (!credits) entries.push("told");
        }),
      );
      await (credits ? assert.rejects(paying, /too little/, name) : paying);
      assert.deepEqual((await app.run(() => read())).value, credits ? [first] : [first, "unpaid", "told"]);
    }
  }
});

test("a repair is not given an input that an earlier run has changed", async () => {
  const order = { total: 20 };
  const outside = bind(() => app.run(() => increment("spent")));
  let rival: Promise<unknown> | undefined;
  const place = app.transactional("place", z.any(), async (order) => {
    order.total += 5;
    await counts.set("spent", ((await counts.get("spent")) ?? 0) + order.total);
    await (rival ??= outside());
  });
  await assert.rejects(app.run(() => place(order)), /changed or used up its input in an earlier run/);
});

test("a value comes back as it was, or is refused", async () => {
  const changed = /would come back from JSON as/;
  for (const value of [{ at: new Date() }, [undefined], 7n]) {
    await assert.rejects(app.run(() => anything.set("one", value)), changed);
    await assert.rejects(app.run(() => echo(value)), changed);
  }
  await assert.rejects((await dated.start()).result(), changed);

  const at = new Date();
  await app.run(() => events.set("one", { at, seats: "7" as never }));
  await app.run(app.transactional("read", z.void(), async () => assert.deepEqual(await events.get("one"), { at, seats: 7 })));
});

test("the input of an asynchronous schema is compared too", async () => {
  await assert.rejects(app.run(() => echoLater({ at: new Date() })), /would come back from JSON as/);
  assert.equal((await app.run(() => echoLater({ at: 7 }))).value, "number");
});

test("a result of undefined arrives as undefined, and one of null as null", async () => {
  const [id, limitOfBob] = [randomUUID(), () => limitOf("bob")];
  const limit: number | undefined = (await app.run(limitOfBob, { id })).value;
  assert.equal(limit, undefined);
  const again = await app.run(limitOfBob, { id });
  assert.deepEqual([again.repeat, again.value], [true, undefined]);
  assert.equal((await app.run(() => echo(null))).value, null);
  assert.equal(await (await silent.start()).result(), undefined);
  const released = once(undone, "stay");
  await assert.rejects(app.run(() => stay({}).then(() => Promise.reject(new RangeError()))), RangeError);
  assert.equal((await released)[0], undefined);
});

test("the members that a schema does not know are kept, or the write is refused", async () => {
  const client = await app.client();
  const value = { to: { city: "Oslo", street: "Kai 1" }, stops: [{ city: "Moss", pier: 2 }], shipped: false, n: 1 };
  const read = app.transactional("read", z.void(), async () => (await orders.get("1"))!);
  const change = async (edit: (order: z.infer<typeof Order>) => unknown) => {
    await client.run({ id: randomUUID() }, (tx) => tx.call("orders.put", { key: "1", value }));
    await app.run(() => read().then((order) => (edit(order), orders.set("1", order))));
    return (await client.run({ id: randomUUID() }, (tx) => tx.call("orders.get", { key: "1" }))).value;
  };
  assert.deepEqual(await change((order) => (order.shipped = true)), { ...value, shipped: true });
  assert.deepEqual(await change((order) => order.stops.push({ city: "Son" })), { ...value, stops: [...value.stops, { city: "Son" }] });
  await assert.rejects(change((order) => (order.to.city = "Bergen")), /this change would lose them/);
});

test("an undo gets the defaults of its call", async () => {
  const released = once(undone, "undone");
  await assert.rejects(app.run(() => hold({ seat: {} }).then(() => Promise.reject(new RangeError()))), RangeError);
  assert.deepEqual(await released, references);
  const releasedAgain = once(undone, "undone");
  await abortTomorrow("hold", { seat: {} });
  assert.deepEqual(await releasedAgain, references.slice(1));
});

/** Makes a call as a caller without the function does, and aborts on the next day. */
async function abortTomorrow(tool: string, args: object): Promise<void> {
  today = "Monday";
  const workflow = (tx: Tx) => tx.call(tool, args).then(() => ((today = "Tuesday"), Promise.reject(new RangeError())));
  await assert.rejects((await app.client()).run({ id: randomUUID() }, workflow), RangeError);
}

for (const [name, [, args]] of Object.entries(dependOnToday)) {
  test(`a default that has changed is not given to the undo of a caller without the function: ${name}`, async () => {
    const released = once(undone, name);
    await abortTomorrow(`${name}Day`, args);
    const [held, input] = await released;
    assert.deepEqual(input, held);
  });
}

test("each run of a call gets the same defaults as its undo", async () => {
  const released = once(undone, "twice");
  await abortTomorrow("twice", {});
  assert.deepEqual([...runs, ...(await released)], ["Monday", "Monday", "Monday"]);
});

test("a default that no input can stand for must be given", async () => {
  const client = await app.client();
  await assert.rejects(client.run({ id: randomUUID() }, (tx) => tx.call("late", {})), /put the default before the transform/);
  await assert.rejects(client.run({ id: randomUUID() }, (tx) => tx.call("lateForNull", { day: null })), /cannot be kept for the undo/);
  await client.run({ id: randomUUID() }, (tx) => tx.call("late", { day: today }));
});

test("a change that has lost a race commits only if it is awaited too", async () => {
  const answered = (key: string) => get(key); // which runs after the run's earlier functions
  for (const race of [(all: unknown[]) => Promise.race(all), (all: unknown[]) => Promise.any(all)]) {
    const key = randomUUID();
    await assert.rejects(app.run(async () => (await race([increment(key), "late"]), answered(key))), /increment lost a race/);
    assert.equal(await stored(key), undefined);
    await app.run(() => race([increment(key), new Promise(() => {})]));
    await app.run(async () => (await race([get(key), "late"]), answered(key)));
    await app.run(async () => {
      const both = [increment(key), increment(key)];
      await race(both);
      await Promise.all(both);
    });
    assert.equal(await stored(key), 3);
  }
});

test("a generator is not taken for a function", async () => {
  async function* lazy() {}
  assert.throws(() => new App().transactional("lazy", z.void(), lazy), /is a generator/);
  assert.throws(() => new App().reversible("lazy", z.object({}), () => null, { undo: lazy, dedupe: "key", resources: [] }), /is a generator/);
  await assert.rejects(app.run(app.transactional("wrapped", z.void(), () => lazy())), /returned a generator/);
});

test("an undo that returns a list of promises is done only when they all are", async () => {
  const released = once(undone, "seat");
  await assert.rejects(app.run(() => seats(["1a"]).then(() => Promise.reject(new RangeError()))), RangeError);
  await released;
});

test("errors say what to do", async () => {
  assert.throws(() => new App().records("posts", z.object({ tags: z.array(z.string()).nullable() }), { index: ["tags"] }), /never matches a list/);
  assert.throws(() => (step as any)("think", () => 1), /step\(name, input, fn\)/);
  await assert.rejects(app.answer("sale/17" as any, true), /app.status/);
  await assert.rejects(new App({ gateways: ["http://127.0.0.1:7420"] }).start(), /host:port/);
  await assert.rejects(new App({ gateways: ["127.0.0.1:1"], signal: AbortSignal.timeout(100) }).start(), /sluice dev/);
});

test("a change in place that JSON hides is refused", async () => {
  const at = new Date();
  await app.run(() => anything.set("hidden", { at: at.toISOString() }));
  const change = app.transactional("change", z.void(), async () => void ((await anything.get("hidden")).at = at));
  await assert.rejects(app.run(change), /would come back from JSON as/);
});

test("a nested function changes the very record that it is given", async () => {
  const ship = (order: { shipped: boolean }) => void (order.shipped = true);
  const Shipped = z.object({ shipped: z.boolean() });
  const nested = <T>(schema: z.ZodType<T, any>, fn: (input: T) => unknown) => app.transactional("mark", schema, fn);
  const cases: [call: (order: z.infer<typeof Order>) => Promise<unknown>, refused?: boolean][] = [
    [nested(Order, ship)],
    [nested(Order.refine(async () => true), ship)],
    [(order) => nested(z.object({ all: z.array(Order), by: z.string().default("sea") }), ({ all }) => all.forEach(ship))({ all: [order] })],
    [(order) => nested(z.map(z.string(), Order), (all) => all.forEach(ship))(new Map([["a", order]]))],
    [(order) => nested(Shipped, ({ shipped }) => shipped)(order).then(() => ship(order))],
    [nested(Order.extend({ by: z.string().default("sea") }), (order) => (ship(order), orders.set("given", order)))],
    [nested(Shipped, ship), true],
    [(order) => nested(z.object({ order: Order }).transform(({ order }) => [order]), (all) => all.forEach(ship))({ order }), true],
  ];
  for (const [call, refused] of cases) {
    await app.run(() => orders.set("given", { to: { city: "Oslo" }, stops: [], shipped: false }));
    const marking = app.run(app.transactional("outer", z.void(), async () => void (await call((await orders.get("given"))!))));
    await (refused ? assert.rejects(marking, /a change to that would be lost/) : marking);
    assert.equal((await app.run(app.transactional("read", z.void(), () => orders.get("given")))).value?.shipped, !refused);
  }
});

test("a set of the record does not hide a change to its copy", async () => {
  const ship = app.transactional("ship", Order.omit({ to: true }), (order) => (order.shipped = true));
  const mayShip = app.transactional("mayShip", Order.omit({ to: true }), (order) => !order.shipped);
  const ways: [way: (order: z.infer<typeof Order>) => Promise<unknown>, refused?: boolean][] = [
    [async (order) => (await ship(order), orders.set("copied", order)), true],
    [async (order) => (await ship(order), orders.set("copied", { ...order, to: { city: "Rome" } })), true],
    [async (order) => orders.set("copied", { ...order, shipped: await ship(order) }), true],
    [async (order) => orders.set("copied", { ...order, shipped: await mayShip(order) })],
    [async (order) => ((order.shipped = await mayShip(order)), orders.set("copied", order))],
  ];
  for (const [way, refused] of ways) {
    await app.run(() => orders.set("copied", { to: { city: "Oslo" }, stops: [], shipped: false }));
    const shipping = app.run(app.transactional("outer", z.void(), async () => void (await way((await orders.get("copied"))!))));
    await (refused ? assert.rejects(shipping, /would be lost: .* leave its input as it is/) : shipping);
    assert.equal((await app.run(app.transactional("read", z.void(), () => orders.get("copied")))).value?.shipped, !refused);
  }
  const setTooSoon = app.transactional("outer", z.void(), async () => {
    const order = { to: { city: "Oslo" }, stops: [], shipped: false };
    await orders.set("copied", order);
    await ship(order);
  });
  await assert.rejects(app.run(setTooSoon), /a change to that would be lost/);
});

test("a nested call does not walk through its list of records once for each of them", async () => {
  let walks = 0;
  const sum = app.transactional("sum", z.array(z.object({ price: z.number() })), (all) => all.length);
  const report = app.transactional("report", z.void(), async () => {
    const all = Array.from({ length: 50 }, (_, price) => ({ price, note: "" }));
    all.forEach((line, i) => anything.set(`line/${i}`, line));
    return sum(new Proxy(all, { ownKeys: (list) => (walks++, Reflect.ownKeys(list)) }));
  });
  assert.equal((await app.run(report)).value, 50);
  assert.ok(walks < 10, `${walks} walks`);
});

test("code that a failed nested function has left behind may read, and is given the records' own objects", async () => {
  const read = app.transactional("read", z.void(), () => anything.get("looked/up"));
  for (const when of ["before the error", "during the error", "after the error"]) {
    await app.run(() => anything.set("looked/up", ["rate"]));
    const order = app.transactional("order", z.enum(["nobody", "left-behind code", "the cache's user"]), async (changer) => {
      const caught = new EventEmitter();
      const lookUp = async () => [await anything.get("looked/up"), ...(await anything.find({}, { prefix: "looked/" })).values()];
      let cached!: Promise<unknown[][]>;
      let late!: Promise<unknown>;
      const quote = app.transactional("quote", z.void(), async () => {
        const over = once(caught, "caught");
        cached = when === "after the error" ? over.then(lookUp) : lookUp();
        late = over.then(() => cached).then(([entries]) => changer === "left-behind code" && entries!.push("credit"));
        if (when === "before the error") await cached;
        throw new Error("none left");
      });
      await quote().catch(() => caught.emit("caught"));
      await late;
      if (changer === "the cache's user") (await cached)[0]!.push("credit");
      (await read()).push("sold out");
      assert.equal((await cached).length, 2);
      for (const entries of await cached) assert.equal(entries, await read());
    });
    await assert.rejects(app.run(() => order("left-behind code")), /^Error: none left/, when);
    await assert.rejects(app.run(() => order("the cache's user")), /read the record again after the error/, when);
    await app.run(() => order("nobody"));
    assert.deepEqual((await app.run(() => read())).value, ["rate", "sold out"]);
  }
});

test("a changed copy counts only if it is set as its own record", async () => {
  type Order = z.infer<typeof Order>;
  const nested = (fn: (order: Order) => unknown) => app.transactional("price", Order.extend({ by: z.string().default("sea") }), fn);
  const ship = nested((order) => ((order.shipped = true), order.stops.push({ city: "Son" }), orders.set("own", order)));
  const to = { city: "Rome" };
  const ways: [way: (order: Order) => Promise<unknown>, refusal?: RegExp][] = [
    [async (order) => (await ship(order), orders.set("own", { ...(await orders.get("own"))!, to }))],
    [async (order) => (await ship(order), orders.set("own", { ...order, to })), /would be lost: read the record again before/],
    [async (order) => (await ship(order), await orders.has("own"), orders.set("own", { ...order, to })), /read the record again before/],
    [async (order) => (await nested(async (copy) => (await orders.set("own", copy), (copy.shipped = true)))(order), orders.set("own", { ...order, to })), /read the record again before/],
    [async (order) => (await ship(order), (order.to.city = "Rome")), /old object would be lost/],
    [async (order) => (await ship(order), ((await orders.get("own"))!.to.city = "Rome"))],
    [(order) => nested((copy) => anything.set("own", { stops: copy.stops }))(order).then(async () => ((await anything.get("own")).stops.push(to), await ship(order), ((await orders.get("own"))!.to = to)))],
    [nested((order) => nested((same) => (same.shipped = true))(order)), /would be lost/],
    [nested((order) => ((order.shipped = true), anything.set("own", order))), /would be lost/],
    [nested((order) => ((order.shipped = true), orders.set("another", order))), /would be lost/],
    [nested(async (order) => (await orders.set("own", order), Object.assign(order, { to, stops: [{ city: "Son" }], shipped: true })))],
    [nested(async (order) => (((await orders.get("own"))!.shipped = true), orders.set("own", order))), /would undo the change/],
    [async (order) => ((stops) => ship(order).then(() => stops.push(to)))(order.stops), /would be lost/],
  ];
  for (const [way, refusal] of ways) {
    await app.run(async () => (await orders.delete("own"), orders.set("own", { to: { city: "Oslo" }, stops: [], shipped: false })));
    const shipping = app.run(app.transactional("outer", z.void(), async () => void (await way((await orders.get("own"))!))));
    await (refusal ? assert.rejects(shipping, refusal) : shipping);
    const { value } = await app.run(app.transactional("read", z.void(), () => orders.get("own")));
    assert.deepEqual(value, refusal ? { to: { city: "Oslo" }, stops: [], shipped: false } : { to, stops: [{ city: "Son" }], shipped: true });
  }
});

test("a record that would read back as another choice of its union is refused", async (t) => {
  const Paid = z.object({ cents: z.number(), at: z.coerce.date() });
  const Refunded = Paid.extend({ by: z.string() });
  const Tagged = z.discriminatedUnion("is", [Paid.extend({ is: z.literal("paid") }), Refunded.extend({ is: z.literal("refunded") })]);
  const refund = { cents: 100, at: new Date(), by: "ada" };
  const cases: [schema: z.ZodType, value: object, refused?: boolean][] = [
    [z.union([Paid, Refunded]), refund, true],
    [z.union([Paid, z.record(z.string(), z.any())]), refund, true],
    [z.lazy(() => z.union([Paid.meta({ id: "Paid" }), Refunded.meta({ id: "Refunded" })])).transform((payment) => payment), refund, true],
    [z.union([Refunded, Paid]), { ...refund, note: "unknown to both" }],
    [Tagged, { ...refund, is: "paid" }],
    ...[z.enum(["refunded", "void"]), z.literal(["refunded", "void"]), z.union([z.literal("refunded"), z.literal("void")])].flatMap((is): typeof cases => [
      [z.discriminatedUnion("is", [Paid.extend({ is: z.literal("paid") }), Refunded.extend({ is })]), { ...refund, is: "paid" }],
      [z.union([Paid.extend({ is }), Refunded.extend({ is })]), { ...refund, is: "void" }, true],
    ]),
    [z.unknown().pipe(z.union([Paid, Refunded])), refund, true],
    [Paid, refund],
  ];
  const own = new App();
  t.after(() => own.stop());
  const collections = cases.map(([schema], i) => own.records(`payments${i}`, schema));
  for (const [i, [, value, refused]] of cases.entries()) {
    const setting = own.run(() => collections[i]!.set("1", value));
    await (refused ? assert.rejects(setting, /1\.by would come back from JSON as undefined/) : setting);
  }
});

test("each record and each input has its own copy of a default", async (t) => {
  const own = new App();
  t.after(() => own.stop());
  const Wallet = z.object({ vouchers: z.array(z.string()) });
  const wallet = () => Wallet.default({ vouchers: [] });
  const plan = { vouchers: [] };
  const schemas: z.ZodType<{ wallet: z.infer<typeof Wallet> }, any>[] = [
    z.object({ wallet: wallet() }),
    z.object({ wallet: wallet().readonly() }).readonly(),
    z.object({ wallet: z.any().optional().pipe(Wallet.catch({ vouchers: [] })) }),
    z.lazy(() => z.union([z.object({ purse: wallet() })])).transform(async ({ purse }) => ({ wallet: purse })),
  ];
  const grant = ({ wallet }: { wallet: z.infer<typeof Wallet> }) => wallet.vouchers.push("500 EUR");
  const functions = schemas.flatMap((schema, i) => [own.transactional("grant", schema, grant), own.read(`grant${i}`, schema, grant)]);
  const workflow = own.workflow("grant", schemas[0]!, grant);
  const customers = own.records("customers", schemas[0]!);
  const isPlan = own.transactional("isPlan", z.object({ wallet: wallet() }).transform(() => ({ plan })), (input) => input.plan === plan);
  await (await own.client()).run({ id: randomUUID() }, (tx) => tx.call("customers.put", { key: "ada", value: {} }));
  for (let i = 0; i < 2; i++) {
    for (const call of functions) assert.equal((await own.run(() => call({}))).value, 1);
    assert.equal(await (await workflow.start({})).result(), 1);
    await assert.rejects(own.run(own.transactional("abort", z.void(), async () => Promise.reject(new Error(`${grant((await customers.get("ada"))!)} voucher`)))), /1 voucher/);
  }
  assert.ok((await own.run(() => isPlan({}))).value);
});

test("each call of a tool has its own copy of a default date, map or set", async (t) => {
  const own = new App();
  t.after(() => own.stop());
  const Due = z.object({ from: z.any().default(new Date(0)), map: z.any().default(new Map()), set: z.any().default(new Set()) });
  const due = own.read("due", Due, ({ from, map, set }) => [from.setTime(from.getTime() + 1), map.set(map.size, 0).size, set.add(set.size).size]);
  for (let i = 0; i < 2; i++) assert.deepEqual((await own.run(() => due({}))).value, [1, 1, 1]);
});

test("a time that a function has not changed keeps its stored text", async (t) => {
  const own = new App();
  t.after(() => own.stop());
  const at = z.coerce.date();
  const trips = own.records("trips", z.object({ placed: at, due: at, moved: at, log: z.array(z.object({ at, what: z.string() })) }));
  const time = (digits: number) => `2027-01-06T00:30:00.${digits}+02:00`;
  const log = [123001, 123002, 123003, 456004].map((digits, i) => ({ at: time(digits), what: `${i}` }));
  const value = { placed: time(123456), due: "2027-02-01", moved: time(123456), log };
  const client = await own.client();
  await client.run({ id: randomUUID() }, (tx) => tx.call("trips.put", { key: "1", value }));
  await own.run(
    own.transactional("change", z.void(), async () => {
      const trip = (await trips.get("1"))!;
      trip.moved = trip.due;
      trip.log = trip.log.slice(1).reverse();
      trip.log[0]!.what = "changed";
    }),
  );
  const stored = await client.run({ id: randomUUID() }, (tx) => tx.call("trips.get", { key: "1" }));
  assert.deepEqual(stored.value, { ...value, moved: "2027-02-01T00:00:00.000Z", log: [{ ...log[3], what: "changed" }, log[2], log[1]] });
});

test("an untouched time in UTC keeps the text by which another language searches for it", async (t) => {
  const own = new App();
  t.after(() => own.stop());
  const slots = own.records("utc-slots", z.object({ at: z.coerce.date(), until: z.coerce.date(), n: z.number() }), { index: ["at"] });
  const [client, times] = [await own.client(), { at: "2027-01-06T10:00:00Z", until: "2027-01-06T11:00:00.500000+00:00" }];
  await client.run({ id: randomUUID() }, (tx) => tx.call("utc-slots.put", { key: "1", value: { ...times, n: 0 } }));
  await own.run(own.transactional("count", z.void(), async () => void (await slots.get("1"))!.n++));
  assert.deepEqual((await client.run({ id: randomUUID() }, (tx) => tx.call("utc-slots.get", { key: "1" }))).value, { ...times, n: 1 });
});

test("a string that is assigned does not keep the text of an equal time", async (t) => {
  const own = new App();
  t.after(() => own.stop());
  const slots = own.records("text-slots", z.object({ at: z.string().transform((at) => new Date(at).toISOString()), n: z.number() }), { index: ["at"] });
  const [client, value] = [await own.client(), { at: "2027-01-06T10:00:00.000Z", n: 1 }];
  await client.run({ id: randomUUID() }, (tx) => tx.call("text-slots.put", { key: "1", value: { at: "2027-01-06T10:00:00Z", n: 0 } }));
  await own.run(own.transactional("assign", z.void(), async () => void Object.assign((await slots.get("1"))!, value)));
  assert.deepEqual((await client.run({ id: randomUUID() }, (tx) => tx.call("text-slots.get", { key: "1" }))).value, value);
});

test("an untouched time with no zone, a bare day and a number stay as they are", async (t) => {
  const own = new App();
  t.after(() => own.stop());
  const stamps = own.records("stamps", z.object({ times: z.record(z.string(), z.coerce.date()), n: z.number() }));
  const [client, times] = [await own.client(), { naive: "2027-01-06T10:00:00", day: "2027-01-06", epoch: 1800000000000 }];
  await client.run({ id: randomUUID() }, (tx) => tx.call("stamps.put", { key: "1", value: { times, n: 0 } }));
  await own.run(own.transactional("count", z.void(), async () => void (await stamps.get("1"))!.n++));
  assert.deepEqual((await client.run({ id: randomUUID() }, (tx) => tx.call("stamps.get", { key: "1" }))).value, { times, n: 1 });
});

test("a workflow that a function runs has its own writes", async () => {
  const prefix = `${randomUUID()}/`;
  const deny = app.transactional("deny", z.void(), async () => {
    await counts.set(`${prefix}allowed`, 1);
    await (await app.client()).run({ id: randomUUID() }, async () => {
      await counts.set(`${prefix}denied`, 1);
      await assert.rejects(counts.get(`${prefix}denied`), /app.transactional/);
    });
    throw new Error("it is not allowed");
  });
  await app.run(() => assert.rejects(deny(), /not allowed/));
  const list = app.transactional("list", z.void(), async () => [...(await counts.find({}, { prefix })).keys()]);
  assert.deepEqual((await app.run(() => list())).value, [`${prefix}denied`]);
});

test("a time that is set is found by a search, and replaces a text that is no time", async (t) => {
  const own = new App();
  t.after(() => own.stop());
  const Visit = z.object({ at: z.coerce.date(), seen: z.coerce.date(), paid: z.iso.date().catch("2027-01-06") });
  const visits = own.records("visits", Visit, { index: ["at"] });
  const [client, at] = [await own.client(), "2027-01-06T00:30:00+02:00"];
  const renew = own.transactional("renew", z.void(), async () => visits.set("1", { ...(await visits.get("1"))! }));
  await client.run({ id: randomUUID() }, (tx) => tx.call("visits.put", { key: "1", value: { at, seen: at, paid: "" } }));
  await own.run(() => renew());
  const found = await own.run(own.transactional("find", z.void(), async () => (await visits.find({ at: new Date(at) })).size));
  const stored = await client.run({ id: randomUUID() }, (tx) => tx.call("visits.get", { key: "1" }));
  assert.deepEqual([found.value, stored.value], [1, { at: new Date(at).toISOString(), seen: at, paid: "2027-01-06" }]);
});

test("a set of a copy leaves the caller's object, and the other records in the copy, as they are", async () => {
  const discount = app.transactional("discount", z.object({ cents: z.number() }), async (order) => {
    await anything.set("copied/order", Object.assign(order, { cents: 70, product: await anything.get("copied/product") }));
  });
  await app.run(async () => (await anything.set("copied/order", { cents: 100, email: "ada" }), anything.set("copied/product", { left: 5 })));
  await app.run(
    app.transactional("outer", z.void(), async () => {
      const before = await anything.get("copied/order");
      await anything.set("copied/history", before);
      await discount(before);
      (await anything.get("copied/product")).left--;
    }),
  );
  const { value } = await app.run(app.transactional("read", z.void(), async () => Object.fromEntries(await anything.find({}, { prefix: "copied/" }))));
  assert.deepEqual([value["copied/history"], value["copied/order"].cents, value["copied/product"]], [{ cents: 100, email: "ada" }, 70, { left: 4 }]);
});
