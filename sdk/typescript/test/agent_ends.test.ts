// What ends an agent of the Vercel AI SDK, and what follows when other code stands between it and its workflow.
import assert from "node:assert/strict";
import { test } from "node:test";
import { APICallError, generateText, hasToolCall, stepCountIs, streamText, wrapLanguageModel } from "ai";
import { z } from "zod";
import { recorded } from "../src/ai.js";
import { causeOf, Fail, FailedError, type Tx } from "../src/index.js";
import { app, counts, generate, Order, outage, scripted, settings, styles, type Turn, withTx } from "./scripted.js";
import { inFunction, makeApp, unique } from "./shop.js";

const stored = async (key: string) => (await app.run((tx) => counts.get(tx, key))).value;
const writing = (key: string) => ({ tools: { write: withTx((tx) => counts.set(tx, key, 1)) } });
/** A turn of a model that numbers the calls of each response from 0. */
const numbered = (toolName: string, input: object): Turn => ({ content: [{ type: "tool-call", toolCallId: "call_0", toolName, input: JSON.stringify(input) }], ending: "tool-calls" });
const awaitedText = async (given: any) => await streamText({ ...given, onError: () => {} }).text;

for (const [style, ask] of Object.entries({ ...styles, awaitedText })) {
  const stops: Record<string, [last: (order: Order) => Turn, more: object]> = {
    "an answer that is cut short": [() => ({ cutShort: "length" }), {}],
    "its limit of steps": [(order) => order.get, { stopWhen: stepCountIs(2) }],
    "a final tool that is refused": [(order) => [["reserve", { key: order.id, qty: 11 }]], { stopWhen: hasToolCall("reserve") }],
  };
  for (const [stop, [last, more]] of Object.entries(stops)) {
    test(`${style}: a submitted agent that ends at ${stop} is tried again, and asks only for that turn`, async (t) => {
      const order = new Order();
      const model = scripted(order.charge(), last(order), "Done.");
      const sell = makeApp(t).workflow(unique(), z.void(), (tx) => ask(recorded(tx, settings(model, more), { finalTools: ["reserve"] })), { tries: 2 });
      assert.match(await (await sell.start()).result(), /Done\.$/);
      await order.settlesAs("charge()", "refund()", "charge()");
    });
  }

  test(`${style}: an agent that a stale read has led to its limit is repaired`, async () => {
    const order = new Order();
    const model = scripted(order.get, order.staling([["put", { key: order.id, value: 0 }]]), "20");
    assert.equal((await app.run((tx) => ask(recorded(tx, settings(model, { stopWhen: stepCountIs(2) }))))).value, "20");
  });

  test(`${style}: an outage costs no try, and a model's abort is final`, async (t) => {
    const busy = () => Promise.reject(new APICallError({ message: "busy", url: "", requestBodyValues: {}, statusCode: 429, responseHeaders: { "retry-after": "120" } }));
    await assert.rejects(app.run((tx) => ask(recorded(tx, settings(scripted(busy)))), { maxAttempts: 1 }), (error) => causeOf(error)?.retryable === true);
    const sell = makeApp(t).workflow(unique(), z.void(), (tx) => ask(recorded(tx, settings(scripted([["abort_workflow", { reason: "sold out" }]])))), { tries: 1 });
    await assert.rejects((await sell.start()).result(), FailedError);
  });

  test(`${style}: a tool's Fail is not shown to the model, which could go on without that call`, async () => {
    const screen = withTx(() => Promise.reject(new Fail("this customer is barred")));
    await assert.rejects(app.run((tx) => ask(recorded(tx, settings(scripted([["screen", {}]], "Done."), { tools: { screen } })))), Fail);
  });

  test(`${style}: a fallback that is added after recorded cannot answer for an agent whose writes were dropped`, async () => {
    const key = unique();
    const middleware = {
      specificationVersion: "v3" as const,
      wrapGenerate: async ({ doGenerate, params }: any) => doGenerate().catch(() => scripted("Written.").doGenerate(params)),
      wrapStream: async ({ doStream, params }: any) => doStream().catch(() => scripted("Written.").doStream(params)),
    };
    const withFallback = (given: any) => ({ ...given, model: wrapLanguageModel({ model: given.model, middleware }) });
    const given = () => settings(scripted([["write", {}]], outage), writing(key));
    await assert.rejects(app.run((tx) => ask(withFallback(recorded(tx, given())))), /before you pass it to recorded/);
    await app.run((tx) => ask(recorded(tx, withFallback(given()))));
    assert.equal(await stored(key), 1);
  });

  for (const callback of ["onFinish", "onStepFinish"]) {
    test(`${style}: an error of ${callback}, which the AI SDK ignores, ends the workflow`, async () => {
      const key = unique();
      const run = (fn: (tx: Tx) => unknown) =>
        app.run(async (tx) => {
          await counts.set(tx, key, 1);
          return ask(recorded(tx, settings(scripted("Reserved."), { [callback]: () => fn(tx) })));
        });
      await assert.rejects(run((tx) => tx.call("reserve", { key, qty: 11 })), /reserve/);
      assert.equal(await stored(key), undefined);
      await assert.rejects(run(() => JSON.parse("Reserved.")), SyntaxError);
    });
  }

  test(`${style}: agents whose calls have the same ids may be nested, or run side by side`, async () => {
    const [nested, left, right] = [new Order(), new Order(), new Order()];
    const pay = (order: Order) => (tx: Tx) => ask(recorded(tx, settings(scripted(numbered("charge", { order: order.id }), "Paid."))));
    const book = (tx: Tx) => ask(recorded(tx, settings(scripted(numbered("book", { order: right.id }), "Booked."))));
    await app.run((tx) => ask(recorded(tx, settings(scripted(numbered("clerk", {}), "Done."), { tools: { clerk: withTx(pay(nested)) } }))));
    await app.run((tx) => tx.all(pay(left), book));
    await Promise.all([nested.settlesAs("charge()"), left.settlesAs("charge()"), right.settlesAs("book()")]);
  });
}

test("an agent that is run again does not know of a charge just because its history has a call with that id", async () => {
  const order = new Order();
  const chat = async (tx: Tx, prompt: unknown[], turn: Turn) => [...prompt, ...(await generateText(recorded(tx, settings(scripted(turn, "Done."), { prompt })))).response.messages];
  const { value: history } = await app.run((tx) => chat(tx, [{ role: "user", content: "Pay." }], numbered("get", { key: order.id })));
  const pay = (tx: Tx, prompt: unknown[], text: string) => chat(tx, prompt, numbered("charge", { order: order.id, text }));
  await assert.rejects(app.run((tx) => pay(tx, history, "a").then(() => pay(tx, history, "b"))), /separateTasks/);
  await app.run((tx) => pay(tx, history, "a").then((said) => pay(tx, said, "b")));
});

test("an agent whose writes were dropped with its caller's may start again, and cannot go on", async () => {
  const key = unique();
  const retry = (goesOn: boolean) => async (tx: Tx) => {
    let said: unknown[] = [];
    const dislike = async (own: Tx) => {
      said = (await generateText(recorded(own, settings(scripted([["write", {}]], "Whatever."), writing(key))))).response.messages;
      throw new Error("that is rude");
    };
    await inFunction(tx, dislike).catch(() => {});
    const model = goesOn ? scripted("It is written.") : scripted([["write", {}]], "It is written.");
    await generate(recorded(tx, settings(model, { ...writing(key), prompt: [...(goesOn ? said : []), { role: "user", content: "Be polite." }] })));
  };
  await assert.rejects(app.run(retry(true)), /the writes of write were dropped/);
  await app.run(retry(false));
  assert.equal(await stored(key), 1);
});
