// Submitted workflows through App. The shared scenarios kill workers, and these tests cover what is TypeScript's own.
import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { setImmediate as nextTurn } from "node:timers/promises";
import { z } from "zod";
import { afterCommit, App, type AppConfig, bind, FailedError, type Handle, pause, provisional, Refused, Retraction, SluiceError, type Status, step } from "../src/index.js";
import { Link } from "../src/link.js";

const maxWaitMs = 120_000;
const unique = () => `w${randomUUID().replaceAll("-", "")}`;
const makeApp = (config?: AppConfig) => new App({ gateways: process.env.GATEWAYS!.split(","), signal: AbortSignal.timeout(maxWaitMs), ...config });

async function paused(handle: Handle<unknown>): Promise<Status> {
  const status = await handle.status(maxWaitMs);
  assert.equal(status.state, "PAUSED", status.reason);
  return status;
}

test("steps are reused after a pause, unless JSON would change their results", async (t) => {
  const [app, paid] = [makeApp(), [] as string[]];
  t.after(() => app.stop());
  const pay = <T>(name: string, input: unknown, result: T) => step(name, input, () => (paid.push(name), result));
  const plan = app.workflow(unique(), z.number(), async (crates) => {
    // The time differs in each run. As a step's result it does not, so the step that is given it is reused.
    const now = await pay("now", null, performance.now());
    const made = await pay("plan", { crates, now }, { crates, note: undefined });
    assert.equal(await pay("nothing", null, undefined), undefined);
    assert.ok((await pay("date", null, new Date())) instanceof Date);
    return made.crates + pause<number>(made);
  });
  const handle = await plan.start(3);
  const status = await paused(handle);
  assert.deepEqual(status.question, { crates: 3 });
  await app.answer(status, 10);
  assert.equal(await handle.result(), 13);
  await assert.rejects(app.answer(status, 11), /too late/);
  await app.answer(status, 10); // a repeat of the answer that counted
  assert.deepEqual(paid, ["now", "plan", "nothing", "date", "date"]);
});

test("a pause that meets an overload is sent again", async (t) => {
  const [app, ask] = [makeApp(), Link.prototype.ask];
  t.after(() => app.stop());
  let releases = 0;
  t.mock.method(Link.prototype, "ask", function (this: Link, ...args: Parameters<Link["ask"]>) {
    return args[0] === "Release" && releases++ === 0 ? Promise.reject(new SluiceError("OVERLOADED", "too much is in flight", true)) : ask.apply(this, args);
  });
  const handle = await app.workflow(unique(), z.void(), async () => pause<number>("how many?")).start();
  await app.answer(await paused(handle), 3);
  assert.equal(await handle.result(), 3);
});

test("a workflow whose question is new each time is parked", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  const charge = app.reversible(unique(), z.object({}), () => Promise.reject(new Refused("the card is frozen")), { undo: () => {}, dedupe: "key", resources: [] });
  const ask = app.workflow(unique(), z.number(), async (steady) => {
    await assert.rejects(charge({}), /frozen/);
    for (let n = 0; n <= steady; n++) pause(n < steady ? n : unique());
  });
  const handle = await ask.start(10);
  for (let n = 0; n < 10 + 8; n++) await app.answer(await paused(handle), true);
  assert.match((await handle.status(maxWaitMs)).reason, /changed after each of 8 answers/);
});

test("a workflow does not charge on each pass of an outage", async (t) => {
  const [app, count] = [makeApp(), { charges: 0, refunds: 0, tries: 0 }];
  t.after(() => app.stop());
  const charge = app.reversible(unique(), z.object({}), () => ++count.charges, { undo: () => void count.refunds++, dedupe: "key", resources: [] });
  const track = app.read(unique(), z.object({}), () => (count.tries < 7 ? Promise.reject(new Error("the tracker is down")) : null));
  const ship = app.workflow(unique(), z.void(), async () => {
    count.tries++;
    await charge({});
    await track({});
  });
  await (await ship.start()).result();
  assert.ok(count.charges <= 4 && count.refunds === count.charges - 1, JSON.stringify(count)); // a busy machine may cost it a lease
});

test("a child starts after its parent, which cannot wait for it", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  const child = app.workflow(unique(), z.string(), (word) => word.repeat(2));
  const parent = app.workflow(unique(), z.void(), async () => {
    const handle = await child.submit("ab");
    await assert.rejects(handle.result(), /cannot wait for it/);
    return handle.id;
  });
  assert.equal(await child.handle(await (await parent.start()).result()).result(), "abab");
});

test("mistakes are the caller's", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  const count = app.workflow(unique(), z.number(), (n) => new Map([["n", n]]));
  await assert.rejects(count.start("many" as never), /expected number/);
  await assert.rejects((await count.start(1)).result(), (error) => error instanceof FailedError && /is a Map/.test(error.message));
  await assert.rejects((await app.client()).submit(unique()), /no worker has ever offered/);
  await assert.rejects((await count.start(1, { delayMs: 86_400_000 })).result(AbortSignal.timeout(50)), /no answer/);
});

test("workflows that fill every slot do not starve a compensation", async (t) => {
  const app = makeApp({ slots: 1, workflowSlots: 1 });
  t.after(() => app.stop());
  let [refund, start] = [() => {}, () => {}];
  const [refunded, running] = [new Promise<void>((resolve) => (refund = resolve)), new Promise<void>((resolve) => (start = resolve))];
  const charge = app.reversible(unique(), z.object({}), () => null, { undo: () => refund(), dedupe: "key", resources: [] });
  const waiter = app.workflow(unique(), z.void(), () => (start(), refunded));
  const handle = await waiter.start();
  await running;
  await assert.rejects(
    app.run(() => charge({}).then(() => Promise.reject(new RangeError()))),
    RangeError,
  );
  await handle.result(AbortSignal.timeout(maxWaitMs));
});

test("a submission says whether it stands alone", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  const child = app.workflow(unique(), z.void(), () => 7);
  await assert.rejects(child.submit(), /use start in place of submit/);
  await assert.rejects(app.run(() => child.start()), /use submit inside a workflow/);
  assert.equal(await (await child.submit(undefined, { id: unique() })).result(), 7);
});

test("a passing error among several starts another attempt", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  let runs = 0;
  const askBoth = () => Promise.any([Promise.reject(new RangeError()), Promise.reject(new SluiceError("UNAVAILABLE", "the model is down", true))]);
  const ask = app.workflow(unique(), z.void(), async () => (++runs === 1 ? askBoth() : runs));
  assert.equal(await (await ask.start()).result(), 2);
});

test("branches that call one step do not swap its results", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  let runs = 0;
  const branch = async (name: string, turns: number) => {
    while (turns-- > 0) await nextTurn();
    return step("think", null, () => name);
  };
  const both = app.workflow(unique(), z.void(), async () => {
    const first = ++runs === 1;
    const results = await Promise.all([branch("a", first ? 1 : 5), branch("b", first ? 5 : 1)]);
    pause("go on?");
    return results;
  });
  const handle = await both.start();
  await app.answer(await paused(handle), true);
  assert.deepEqual(await handle.result(), ["a", "b"]);
});

test("a step that awaited another is run again with it", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  let runs = 0;
  const write = app.workflow(unique(), z.void(), async () => {
    const draft = step("draft", ++runs, (run) => nextTurn(run));
    const results = [await step("summary", null, () => draft), await draft];
    pause("go on?");
    return results;
  });
  const handle = await write.start();
  await app.answer(await paused(handle), true);
  assert.deepEqual(await handle.result(), [2, 2]);
});

test("a step that awaited a later one is run again with it", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  let drafts = 0;
  const write = app.workflow(unique(), z.void(), async () => {
    const draft = nextTurn().then(() => step("draft", null, () => ++drafts));
    const results = [await step("summary", null, () => draft), await draft];
    pause("go on?");
    return results;
  });
  const handle = await write.start();
  await app.answer(await paused(handle), true);
  const [summary, draft] = await handle.result();
  assert.equal(summary, draft);
});

test("steps side by side are reused up to the first that has changed", async (t) => {
  const [app, paid] = [makeApp(), [] as string[]];
  t.after(() => app.stop());
  let runs = 0;
  const think = <T>(name: string, turns: number, result: T, input: unknown = null) =>
    step(name, input, async () => {
      paid.push(name);
      for (let turn = 0; turn < turns; turn++) await nextTurn();
      return result;
    });
  const write = app.workflow(unique(), z.void(), async () => {
    let draft: Promise<number>;
    const summary = step("summary", null, () => draft);
    draft = think("draft", 20, ++runs, runs);
    const results = await Promise.all([summary, draft, think("a", 9, { a: [1, 2] }), think("b", 1, "b"), think("c", 5, undefined)]);
    pause("go on?");
    assert.equal(results.pop(), undefined);
    return results;
  });
  const handle = await write.start();
  await app.answer(await paused(handle), true);
  assert.deepEqual(await handle.result(), [2, 2, { a: [1, 2] }, "b"]);
  assert.deepEqual(paid, ["draft", "a", "b", "c", "draft"]);
});

test("an error that is the cause of its own group is reported", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  const member = new RangeError("sold out");
  member.cause = new AggregateError([member]);
  await assert.rejects(app.run(() => Promise.reject(member)), member);
  const passing = new SluiceError("UNAVAILABLE", "down", true);
  (member.cause as AggregateError).errors.push(passing);
  let runs = 0;
  assert.equal((await app.run(() => (++runs === 1 ? Promise.reject(member) : runs))).value, 2);
});

test("a step that is reused streams its events again", async (t) => {
  const [app, screen] = [makeApp(), [] as unknown[]];
  t.after(() => app.stop());
  let paid = 0;
  const toScreen = (event: unknown) => void (event instanceof Retraction ? screen.splice(0) : screen.push(event));
  const chat = app.workflow(unique(), z.void(), async () => {
    const show = provisional(toScreen);
    show("Well,");
    const draft = await step("draft", null, () => (show("ship"), show({ text: "it" }), ++paid));
    show(pause(draft));
  });
  const handle = await chat.start();
  await app.answer(await paused(handle), "now");
  await handle.result();
  assert.deepEqual([screen, paid], [["Well,", "ship", { text: "it" }, "now"], 1]);
});

test("a repair streams a step's events again, and runs the step if it cannot find their stream", async (t) => {
  const [app, key, paid] = [makeApp(), unique(), [] as string[]];
  t.after(() => app.stop());
  const client = await app.client();
  const screens: string[][] = [[], [], []];
  const [first, second] = screens.map((screen) => (event: unknown) => void (event instanceof Retraction ? screen.splice(0) : screen.push(event as string)));
  const named = (event: unknown) => void (event instanceof Retraction ? screens[2].splice(0) : screens[2].push(event as string));
  const { repairs } = await client.run({ id: unique() }, async (tx) => {
    const say = (text: string, show: (text: string) => void) => step(text, null, () => (show(text), paid.push(text)));
    await say("named", provisional(named));
    provisional(tx.run === 1 ? first : second); // the two have no names, and are opened in either order
    provisional(tx.run === 1 ? second : first);
    await say("first", provisional(first));
    if ((await tx.call("get", { key })) === 10) await client.run({ id: unique() }, (other) => other.call("put", { key, value: 20 }));
    await tx.call("put", { key, value: 0 });
  });
  assert.deepEqual([repairs, screens, paid], [1, [["first"], [], ["named"]], ["named", "first", "first"]]);
});

test("a submitted workflow fails if a step's events could not be sent again", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  const [toScreen, twins] = [(_: unknown) => {}, [() => {}, () => {}]];
  const ways = {
    "opened in the step": () => step("draft", null, () => provisional(toScreen)("ship")),
    "not JSON": (show = provisional(toScreen)) => step("draft", null, () => show(new Date())),
    "two of one name": (shows = twins.map((twin) => provisional(twin))) => step("draft", null, () => shows[0]("ship")),
  };
  const chat = app.workflow(unique(), z.string(), (way) => ways[way as keyof typeof ways]());
  for (const way in ways) await assert.rejects((await chat.start(way)).result(), /cannot send the events of step draft again: .*before the step/, way);
});

test("a step runs again if there was no room for its events", async (t) => {
  const [app, screen] = [makeApp(), [] as number[]];
  t.after(() => app.stop());
  const toScreen = (event: unknown) => void (event instanceof Retraction ? screen.splice(0) : screen.push((event as string).length));
  const sizes = [1_100_000, 900_001, 900_002, 900_003, 900_004, 900_005]; // the first is too large for one record, and the last for all
  const chat = app.workflow(unique(), z.void(), async () => {
    const show = provisional(toScreen);
    for (const size of sizes) await step("draft", size, () => show("x".repeat(size)));
    pause("Send it?");
  });
  const handle = await chat.start();
  await app.answer(await paused(handle), "yes");
  await handle.result();
  assert.deepEqual(screen, sizes);
});

test("a client sees the repeat of a tool that was declared after it connected", async (t) => {
  const [first, app, price, send] = [makeApp(), makeApp(), unique(), unique()];
  t.after(() => Promise.all([first.stop(), app.stop()]));
  const early = await first.client();
  app.read(price, z.object({}), () => 5);
  app.irreversible(send, z.object({}), () => {}, { dedupe: "key", resources: [], neverRefuses: true });
  await app.start();
  const twice = (tool: string, repeat = false) => early.run({ id: unique() }, async (tx) => (await Promise.all([tx.call(tool), tx.call(tool, {}, { repeat })])).length);
  const declared = () => early.run({ id: unique() }, (tx) => tx.call(price)).catch(() => false); // its gateway may hear of it late
  for (const deadline = Date.now() + maxWaitMs; !(await declared()); ) assert.ok(Date.now() < deadline);
  await twice(price);
  await twice(send, true);
  await assert.rejects(twice(send), /called twice/);
});

test("afterCommit does not outlive the writes of a function that threw", async (t) => {
  const [app, confirmed] = [makeApp(), [] as string[]];
  t.after(() => app.stop());
  const orders = app.records("orders", z.number());
  const place = app.transactional("place", z.string(), async (id) => {
    await orders.set(id, 1);
    afterCommit(() => confirmed.push(id));
    throw new Refused("sold out");
  });
  await assert.rejects(app.run(() => place(unique()).catch(() => "Never mind.")), /sold out/);
  assert.deepEqual(confirmed, []);
});

test("a submitted workflow and a function have the context of no request", async (t) => {
  const [app, user] = [makeApp(), new AsyncLocalStorage<string>()];
  t.after(() => app.stop());
  const who = () => user.getStore() ?? "nobody";
  const read = app.read(unique(), z.object({}), who);
  const author = app.workflow(unique(), z.void(), async () => [who(), await read({})]);
  await user.run("ada", () => app.run(() => 1)); // which starts the app
  assert.deepEqual(await (await author.start()).result(), ["nobody", "nobody"]);
});

test("a step whose callback streams must bind it", async (t) => {
  const [app, screen, outside] = [makeApp(), [] as unknown[], AsyncLocalStorage.snapshot()];
  t.after(() => app.stop());
  const toScreen = (event: unknown) => void (event instanceof Retraction ? screen.splice(0) : screen.push(event));
  const chat = app.workflow(unique(), z.boolean(), async (bound) => {
    const show = provisional(toScreen);
    await step("draft", null, () => void outside(bound ? bind(show) : show, "Dear Ada"));
    if (bound) pause("Send it?");
  });
  await assert.rejects((await chat.start(false)).result(), /wrap a callback in bind/);
  const handle = await chat.start(true);
  await app.answer(await paused(handle), "yes");
  await handle.result();
  assert.deepEqual(screen, ["Dear Ada"]);
});

test("a function is not done while a promise that it returns has failed", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  let tries = 0;
  const send = async () => assert.ok(++tries > 1, "it is busy");
  const mail = app.irreversible(unique(), z.array(z.string()), (to) => ({ sent: to.map(send) }), { dedupe: "key", resources: [], neverRefuses: true });
  await app.run(() => mail(["ada"]).then(() => {}));
  for (const deadline = Date.now() + maxWaitMs; tries < 2; await nextTurn()) assert.ok(Date.now() < deadline);
});

test("the queries that a function returns are run once, at any depth", async (t) => {
  const [app, ran] = [makeApp(), [] as string[]];
  t.after(() => app.stop());
  const query = (to: string) => ({ then: (done: (value: number) => void) => done(ran.push(to)) });
  const book = app.reversible(unique(), z.string(), () => 1, { dedupe: "key", resources: [], undo: (_, to) => [query(to), Promise.resolve([query("bob")])] });
  await assert.rejects(app.run(() => book("ada").then(() => Promise.reject(new Error("sold out")))), /sold out/);
  for (const deadline = Date.now() + maxWaitMs; ran.length < 2; await nextTurn()) assert.ok(Date.now() < deadline);
  assert.deepEqual(ran, ["ada", "bob"]);
});

test("a step fails if it streams through a callback that an earlier step has left", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  const toScreen = (_: unknown) => {};
  const chat = app.workflow(unique(), z.void(), async () => {
    const show = provisional(toScreen);
    let onData: typeof show | undefined;
    for (const word of ["Dear", "Ada"]) await step("draft", word, () => void (onData ??= bind(show))(word));
  });
  await assert.rejects((await chat.start()).result(), /wrap a callback in bind/);
});

test("a request during which the SDK is loaded leaves it no context", async () => {
  const user = new AsyncLocalStorage<string>();
  const { detached } = await user.run("ada", () => import(`../src/current.js?${unique()}`));
  assert.equal(user.run("bob", detached, () => user.getStore()), undefined);
});

test("an input is refused if its schema makes a part of it anew, and is otherwise left as it is", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  const made = [z.string().default(() => randomUUID()), z.date().default(() => new Date()), z.number().default(() => Date.now() + 60_000)];
  const refused = made.map((id) => app.workflow(unique(), z.object({ order: z.object({ id }) }), () => {}));
  const choice = (kinds: string[], fee: number) => z.object({ kind: z.enum(kinds), fee: z.number().default(fee) });
  let parses = 0;
  const Order = z.object({ id: made[0]!, tick: z.number().default(() => Math.min(++parses, 2)), payment: z.discriminatedUnion("kind", [choice(["gift", "promo"], 0), choice(["card", "wire"], 5)]) });
  const pay = app.workflow(unique(), Order, ({ payment }) => payment.fee);
  for (const workflow of refused) {
    for (let i = 0; i < 20; i++) await assert.rejects(workflow.start({ order: {} }), /makes order\.id anew: pass that field/);
    const id = await (await app.client()).submit(workflow.name, { order: {} });
    await assert.rejects(workflow.handle(id).result(), /makes order\.id anew/);
  }
  assert.equal(await (await pay.start({ id: "given", payment: { kind: "wire" } })).result(), 5);
});

test("a step is reused only if the input has been parsed as the same value", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  let today = "";
  class Open {
    constructor(readonly day: string) {}
  }
  class Closed {
    #day = today;
    get day() {
      return this.#day;
    }
  }
  const pool = new (class {
    uses = 0;
  })();
  const shapes: [make: () => unknown, read: (made: any) => string, comparable: boolean][] = [
    [() => ({ day: today, pool, at: new Date(0), link: new URL("https://example.com") }), (made) => made.day, true],
    [() => new Open(today), (made) => made.day, true],
    [() => new Map([["days", new Set([today])]]), (made) => [...made.get("days")][0], true],
    [() => new Closed(), (made) => made.day, false],
    [() => ((day) => () => day)(today), (made) => made(), false],
  ];
  let [drafts, runs, tomorrow] = [0, 0, ""];
  const books = shapes.map(([make, read, comparable]) => {
    const book = app.workflow(unique(), z.object({}).transform(make), async (made) => {
      const drafted = await step("draft", null, () => (drafts++, pool.uses++, read(made)));
      if (comparable) pause("go on?");
      else if (++runs === 1) {
        today = tomorrow; // such a workflow may not pause
        throw new SluiceError("UNAVAILABLE", "the model is busy", true);
      }
      return [drafted, read(made)];
    });
    return { book, comparable };
  });
  for (const { book, comparable } of books) {
    for (const later of ["Monday", "Tuesday"]) {
      [today, tomorrow, drafts, runs] = ["Monday", later, 0, 0];
      const handle = await book.start({});
      if (comparable) {
        const status = await paused(handle);
        today = later;
        await app.answer(status, true);
      }
      assert.deepEqual([await handle.result(), drafts], [[later, later], comparable && later === "Monday" ? 1 : 2]);
    }
  }
});

test("nobody is asked about a step that the input would repeat after each answer", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  const tenant = { tokens: 0 };
  let ticks = 0;
  const parts: [make: () => unknown, pure: boolean, refusal?: RegExp][] = [
    [() => tenant, false, /step draft again, since input\.part\.tokens differs/],
    [() => new URLSearchParams("a=1"), false, /step draft again, since input\.part cannot be compared/],
    [() => new URLSearchParams("a=1"), true],
    [() => ++ticks > 3, false], // a clock that ticks between the first two parses of the run, after the two of the start
  ];
  const workflows = parts.map(([make, pure]) =>
    app.workflow(unique(), z.object({ part: z.string().transform(make) }), async (input) => {
      input.part = undefined; // what the run does to its own input does not count
      return pause(await step("draft", null, () => (tenant.tokens++, randomUUID()), { pure }));
    }),
  );
  for (const [i, [, , refusal]] of parts.entries()) {
    const handle = await workflows[i]!.start({ part: "" });
    const status = await handle.status(maxWaitMs);
    if (refusal) {
      assert.match(status.reason ?? "", refusal);
    } else {
      await app.answer(status, true);
      assert.equal((await handle.status(maxWaitMs)).state, "COMMITTED");
    }
  }
});

test("a workflow commits though it is the first to fill in a shared part of its input", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  const shared: { rates: object | null } = { rates: null };
  const send = app.workflow(unique(), z.string().transform(() => shared), async (tenant) => {
    tenant.rates ??= { north: 3 };
    return pause(await step("draft", null, () => randomUUID()));
  });
  const handle = await send.start("acme");
  await app.answer(await paused(handle), true);
  await app.answer(await paused(handle), true);
  assert.equal(await handle.result(), true);
});

test("a date that a schema drops does not hide the time that it adds", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  const sentAt = `${new Date().toISOString().slice(0, 10)}T00:00:00Z`;
  const made = [z.string().default(() => `ORD-${Date.now()}`), z.date().default(() => new Date())];
  for (const workflow of made.map((id) => app.workflow(unique(), z.object({ id }), () => {}))) {
    for (let i = 0; i < 20; i++) await assert.rejects(workflow.start({ sentAt } as {}), /makes id anew/);
  }
});

test("an input's objects are not walked once for each path to them", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  let walks = 0;
  const link = (stages: number) => {
    let task: object = new Proxy({}, { ownKeys: () => (walks++, []) });
    for (let i = 0; i < stages; i++) task = { needs: [task, task] };
    return task;
  };
  await (await app.workflow(unique(), z.number().transform(link), () => {}).start(10)).result();
  assert.ok(walks < 100, `${walks} walks`);
});

test("a start does not block its thread to let the clock tick", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  const wait = t.mock.method(Atomics, "wait");
  const workflow = app.workflow(unique(), z.object({ at: z.date().default(() => new Date()) }), () => {});
  await assert.rejects(workflow.start({}), /makes at anew/);
  assert.equal(wait.mock.callCount(), 0);
});

test("a submission in a workflow neither blocks its thread nor waits for a timer, and a default of the time still stops the commit", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  const wait = t.mock.method(Atomics, "wait");
  const remind = app.workflow(unique(), z.object({ due: z.iso.date().pipe(z.coerce.date()) }), ({ due }) => due.getUTCFullYear());
  const stamp = app.workflow(unique(), z.object({ at: z.date().default(() => new Date()) }), () => {});
  const { value: child } = await app.run(async () => {
    const turn = new Promise((resolve) => setImmediate(resolve));
    return (await Promise.race([remind.submit({ due: "2027-02-01" }).then(({ id }) => id), turn])) as string;
  });
  assert.equal(await remind.handle(child).result(), 2027);
  await assert.rejects(app.run(async () => void (await stamp.submit({}))), /makes at anew/);
  assert.equal(wait.mock.callCount(), 0);
});

test("a parent commits though the schema of its child makes a date and calls a transactional function", async (t) => {
  const app = makeApp();
  t.after(() => app.stop());
  const customers = app.records(unique(), z.string());
  const isNew = app.transactional(unique(), z.string(), async (key) => (await customers.get(key)) === undefined);
  const schema = z.object({ customer: z.string().refine((key) => isNew(key)), due: z.iso.date().pipe(z.coerce.date()) });
  const remind = app.workflow(unique(), schema, ({ due }) => due.getUTCFullYear());
  const { value: child } = await app.run(async () => (await remind.submit({ customer: "ann", due: "2027-02-01" })).id);
  assert.equal(await remind.handle(child).result(), 2027);
});
