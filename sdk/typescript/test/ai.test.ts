// Rule 6 of docs/contract.md: what the Vercel AI SDK does around an agent.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createOpenAI } from "@ai-sdk/openai";
import { APICallError, generateText, hasToolCall, type ModelMessage, Output, stepCountIs, streamText, ToolLoopAgent } from "ai";
import type { MockLanguageModelV3 } from "ai/test";
import { z } from "zod";
import { recorded, recordedTool, separateTasks, tools, txOf } from "../src/ai.js";
import { causeOf, CommittedError, type Tx } from "../src/index.js";
import { app, counts, generate, Order, outage, own, scripted, settings, styles, type Turn, withTx } from "./scripted.js";
import { makeApp, unique } from "./shop.js";

const commentary = { type: "text", text: "Now I will book.", providerMetadata: { openai: { phase: "commentary" } } };
const shipping = (input: string) => ({ type: "tool-call", toolCallId: "same", toolName: "ship", input });
const words = { type: "text", text: "Let me look that up." };
const search = { type: "tool-call", toolCallId: "search", toolName: "search", input: "{}", providerExecuted: true };
const found = { type: "tool-result", toolCallId: "search", toolName: "search", result: [] };
const approval = [{ ...search, dynamic: true }, { type: "tool-approval-request", approvalId: "asked", toolCallId: "search" }];
const searching = { tools: { search: { type: "provider", id: "mock.search", args: {}, inputSchema: z.object({}), supportsDeferredResults: true } } };
const failing = (statusCode?: number, responseHeaders?: Record<string, string>) => () =>
  Promise.reject(new APICallError({ message: `status ${statusCode}`, url: "", requestBodyValues: {}, statusCode, responseHeaders, isRetryable: statusCode === undefined || undefined }));

for (const [style, ask] of Object.entries(styles)) {
  test(`${style}: a repair asks only for the turns after the stale read, even if a request was retried`, async () => {
    const order = new Order();
    const busy = () => Promise.reject(new APICallError({ message: "busy", url: "", requestBodyValues: {}, statusCode: 429, responseHeaders: { "retry-after-ms": "1" } }));
    const model = scripted(busy, order.charge(), order.get, order.staling("10"), "20");
    const { value, repairs } = await app.run((tx) => ask(recorded(tx, settings(model))));
    assert.deepEqual([value, repairs, model.doGenerateCalls.length + model.doStreamCalls.length], ["20", 1, 5]);
    await order.settlesAs("charge()");
  });

  test(`${style}: an answer that follows commentary commits`, async () => {
    const order = new Order();
    await app.run((tx) => ask(recorded(tx, settings(scripted(order.charge(), { content: [commentary, { type: "text", text: "Done." }], ending: "stop" })))));
    await order.settlesAs("charge()");
  });

  test(`${style}: an agent commits if it goes on from its provider's pause`, async () => {
    const order = new Order();
    const model = scripted(order.charge(), { content: [words, search], ending: "stop", raw: "pause_turn" }, { content: [found, words], ending: "stop", raw: "end_turn" });
    await app.run((tx) => ask(recorded(tx, settings(model, searching))));
    await order.settlesAs("charge()");
  });

  test(`${style}: an agent commits if its code goes on from a second pause, which has only a result`, async () => {
    const order = new Order();
    const pause = (...content: any[]): Turn => ({ content, ending: "stop", raw: "pause_turn" });
    const model = scripted(order.charge(), pause(words, search), pause(found, words), "Shipped.");
    await app.run(async (tx) => {
      const messages: any[] = [{ role: "user", content: "Ship it." }];
      let said: any[] = [];
      const onStepFinish = (step: any) => void (said = step.response.messages);
      await ask(recorded(tx, settings(model, { ...searching, prompt: undefined, messages, onStepFinish })));
      await ask(recorded(tx, settings(model, { ...searching, prompt: undefined, messages: [...messages, ...said] })));
    });
    await order.settlesAs("charge()");
  });

  test(`${style}: an agent may end at a final tool whose provider says "requires_action"`, async () => {
    const order = new Order();
    const model = scripted(order.charge(), { content: [shipping("{}")], ending: "tool-calls", raw: "requires_action" });
    await app.run((tx) => ask(recorded(tx, settings(model, { tools: { ship: own(() => "shipped") }, stopWhen: stepCountIs(2) }), { finalTools: ["ship"] })));
    await order.settlesAs("charge()");
  });

  test(`${style}: a structured answer commits`, async () => {
    const order = new Order();
    await app.run((tx) => ask(recorded(tx, settings(scripted(order.charge(), '{"moved":true}'), { output: Output.object({ schema: z.object({ moved: z.boolean() }) }) }))));
    await order.settlesAs("charge()");
  });

  test(`${style}: own-limit-then-a-writer: another model's answer does not finish an agent`, () => {
    const order = new Order();
    return order.undoes(/did not finish: the model did not answer/, async (tx) => {
      await ask(recorded(tx, settings(scripted(order.charge()), { stopWhen: stepCountIs(1) })));
      await ask(recorded(tx, settings(scripted("All is well."), { prompt: "Write a summary." })));
    });
  });

  test(`${style}: an agent has not finished without the tools that it requires`, async () => {
    const [order, require] = [new Order(), ["charge", "reserve"]];
    const ship = (...turns: Turn[]) => (tx: Tx) => ask(recorded(tx, settings(scripted(...turns, "Shipped.")), { require }));
    await assert.rejects(app.run(ship()), /did not finish: it never called charge/);
    await order.undoes(/it never called reserve/, ship(order.charge(), [["reserve", { key: order.id, qty: 11 }]]));
    await app.run(ship(order.charge(), [["reserve", { key: order.id, qty: 1 }]]));
    await assert.rejects(app.run((tx) => recorded(tx, settings(scripted()), { require: ["chrage"] })), /require names chrage/);
  });

  test(`${style}: a provider's passing failure is retried inside the step, so the charge stands`, async () => {
    const [order, reset] = [new Order(), () => Promise.reject(new TypeError("terminated", { cause: { code: "UND_ERR_SOCKET" } }))];
    const turns = [failing(408), failing(503), failing(), reset].flatMap((failure) => [failure, order.get]);
    const { attempts, value } = await app.run((tx) => ask(recorded(tx, settings(scripted(order.charge(), ...turns, "Done.")))));
    assert.deepEqual([attempts, value], [1, "Done."]);
    await order.settlesAs("charge()");
  });

  test(`${style}: Retry-After is honoured, one beyond a minute is an outage, and a 400 is neither`, async () => {
    const run = (failure: Turn) => app.run((tx) => ask(recorded(tx, settings(scripted(failure, "Done.")))), { maxAttempts: 1 });
    const start = performance.now();
    await run(failing(429, { "retry-after": "1" }));
    assert.ok(performance.now() - start > 990);
    for (const after of ["120", new Date(Date.now() + 600_000).toUTCString()]) {
      await assert.rejects(run(failing(429, { "retry-after": after })), (error) => causeOf(error)!.retryable && causeOf(error)!.retryAfterMs >= 120_000);
    }
    await assert.rejects(run(failing(400)), (error) => APICallError.isInstance(error) && !causeOf(error));
  });

  const endings: Record<string, [Turn[], any, RegExp]> = {
    "a limit on steps": [[], { stopWhen: stepCountIs(1) }, /did not answer after/],
    "a limit on tokens": [[{ cutShort: "length" }], {}, /cut short/],
    "a filter": [[{ cutShort: "content-filter" }], {}, /cut short/],
    "a call that was lost": [[{ cutShort: "tool-calls" }], {}, /cut short/],
    "an empty answer": [[" "], {}, /was empty/],
    commentary: [[{ content: [commentary], ending: "stop" }], {}, /only commentary/],
    "a call that a limit has left without arguments": [[{ content: [shipping("")], ending: "length" }, "Shipped."], { tools: { ship: own(() => "shipped") } }, /cut short/],
    "two calls with one id": [[{ content: [shipping('{"n":1}'), shipping('{"n":2}')], ending: "tool-calls" }], { tools: { ship: own(() => "shipped", { needsApproval: true }) } }, /the same id/],
    "a provider's pause": [[{ content: [words, search, found], ending: "stop", raw: "pause_turn" }], searching, /pause_turn/],
    "a provider's second pause": [[{ content: [words, search], ending: "stop", raw: "pause_turn" }, { content: [found, words], ending: "stop", raw: "pause_turn" }], searching, /pause_turn/],
    "a demand for action without a call": [[{ content: [words], ending: "stop", raw: "requires_action" }], {}, /requires_action/],
    "a provider's pause without a call": [[{ content: [words], ending: "stop", raw: "pause_turn" }], {}, /pause_turn/],
    "a provider's request for approval": [[{ content: [words, ...approval], ending: "stop" }], {}, /paused for an approval/],
    "an answer that passes over such a request": [[{ content: [...approval, shipping("{}")], ending: "tool-calls" }, "Shipped."], { tools: { ship: own(() => "shipped") } }, /did not finish/],
    "no reason for stopping (unreported-stream-is-cut)": [[{ cutShort: "other" }], {}, /cut short/],
    "an answer that does not fit its output (unfinished-agent)": [["I could not."], { output: Output.object({ schema: z.object({ moved: z.boolean() }) }) }, /did not finish: No object/],
    "an outage": [[outage], {}, /the model is down/],
    "a tool with no function": [[[["ask", {}]]], { tools: { ask: own() } }, /did not answer after/],
    "an approval": [[[["ship", {}]]], { tools: { ship: own(() => "shipped", { needsApproval: true }) } }, /only a submitted workflow/],
    "an abort": [[[["abort_workflow", { reason: "sold out" }]]], {}, /sold out/],
    "a malformed abort": [[[["abort_workflow", '{"reason": "sold']], "I have aborted."], {}, /asked to abort/],
  };
  for (const [ending, [turns, more, reason]] of Object.entries(endings)) {
    test(`${style}: an agent that ends at ${ending} does not commit, even if its error is caught`, () => {
      const order = new Order();
      return order.undoes(reason, (tx) => ask(recorded(tx, settings(scripted(order.charge(), ...turns), more))).catch(() => "Never mind."));
    });
  }

  for (const [what, wrong] of Object.entries({ prompt: { prompt: [] }, setting: { maxOutputTokens: -1 } })) {
    test(`${style}: an agent whose ${what} is rejected does not commit, even if its error is caught`, () => {
      const order = new Order();
      return order.undoes(/did not finish/, async (tx) => {
        await tx.call("charge", { order: order.id });
        await ask(recorded(tx, settings(scripted("Shipped."), wrong))).catch(() => "Never mind.");
      });
    });
  }

  test(`${style}: settings commit if they are never used, or are used again after a rejection`, async () => {
    await app.run(async (tx) => {
      JSON.stringify(new ToolLoopAgent(recorded(tx, settings(scripted()))));
      const given = recorded(tx, settings(scripted("Shipped.")));
      await ask({ ...given, prompt: [] }).catch(() => {});
      assert.equal(await ask(given), "Shipped.");
    });
  });

  type Paying = (input: unknown, options: object) => unknown;
  class Pay {
    readonly inputSchema = z.object({});
    constructor(readonly pay: Paying) {}
    execute(input: unknown, options: object) {
      return this.pay(input, options);
    }
  }
  const unwrappable = {
    "a frozen set": (pay: Paying) => Object.freeze({ pay: Object.freeze(own(pay)) }),
    "a frozen instance": (pay: Paying) => ({ pay: Object.freeze(new Pay(pay)) }),
    "a getter": (pay: Paying) => Object.defineProperty({}, "pay", { enumerable: true, get: () => own(pay) }),
  };
  for (const [what, toolsOf] of Object.entries(unwrappable)) {
    test(`${style}: an agent that is not recorded changes nothing through a tool in ${what}, and may use one that does not try`, async () => {
      const order = new Order();
      const charge = async (tx: Tx) => (await sleep(1), tx.call("charge", { order: order.id }));
      const given = (pay: Paying) => ({ model: scripted([["pay", {}]], "Paid."), prompt: "Pay.", tools: toolsOf(pay), stopWhen: stepCountIs(9) });
      await assert.rejects(app.run((tx) => ask({ ...given(() => charge(tx)), experimental_onToolCallStart: () => sleep(1) })), /recorded\(tx, settings\)/);
      await app.run(async (tx) => (await ask(given(() => "free")), ask(recorded(tx, given((_, options) => charge(txOf(options)))))));
      await order.settlesAs("charge()");
    });
  }

  test(`${style}: a tool that fails after its charge does not commit`, () => {
    const order = new Order();
    const pay = withTx((tx) => tx.call("charge", { order: order.id }).then(outage));
    return order.undoes(/the model is down/, (tx) => ask(recorded(tx, settings(scripted([["pay", {}]], "Paid."), { tools: { pay } }))));
  });
}

test("a stream that is not read to its end does not commit", () => {
  const order = new Order();
  return order.undoes(/did not finish/, async (tx) => {
    const result = streamText(recorded(tx, settings(scripted(order.charge(), () => new Promise(() => {})))));
    for await (const part of result.fullStream) if (part.type === "tool-result") break;
  });
});

test("an agent commits at a final tool only if every call of that turn succeeded", async () => {
  const ship = (tx: Tx, order: Order, qty: number) => {
    const model = scripted(order.charge(), [["reserve", { key: order.id, qty }], ["done", {}]]);
    return generate(recorded(tx, settings(model, { tools: { done: own() }, stopWhen: hasToolCall("done") }), { finalTools: ["done"] }));
  };
  const [refused, fine] = [new Order(), new Order()];
  await refused.undoes(/reserve in its last turn failed/, (tx) => ship(tx, refused, 11));
  await app.run((tx) => ship(tx, fine, 1));
  await fine.settlesAs("charge()");
});

for (const how of ["replaced", "dropped"]) {
  test(`a charge whose result is ${how} is never doubled`, async () => {
    const order = new Order();
    const reword = (message: any) => (message.role === "tool" ? { ...message, content: [{ ...message.content[0], output: { type: "text", value: "That failed." } }] } : message);
    const prepareStep = ({ messages }: { messages: ModelMessage[] }) => ({ messages: how === "dropped" ? messages.slice(0, 1) : messages.map(reword) });
    const model = scripted(order.charge(), how === "dropped" ? "Paid." : order.charge("again"), "Paid.");
    await order.undoes(how === "dropped" ? /did not finish/ : /was replaced/, (tx) => generate(recorded(tx, settings(model, { prepareStep }))));
  });
}

test("an agent that is run again charges again only if that is meant", async () => {
  const twice = async (tx: Tx, order: Order, continues: boolean) => {
    const model = scripted(order.charge(), "Paid.", order.charge("b"), "Paid.");
    const { messages } = (await generateText(recorded(tx, settings(model)))).response;
    await generate(recorded(tx, settings(model, { prompt: [...(continues ? messages : []), { role: "user", content: "Pay." }] })));
  };
  const [retried, continued, separate] = [new Order(), new Order(), new Order()];
  await assert.rejects(app.run((tx) => twice(tx, retried, false)), /separateTasks/);
  await app.run((tx) => twice(tx, continued, true));
  await app.run((tx) => separateTasks(tx, (tx) => twice(tx, separate, false)));
  await separate.settlesAs("charge()", "charge(b)");
});

test("a repair reaches a nested agent, which must finish too", async () => {
  const delegate = (clerk: MockLanguageModelV3, boss: MockLanguageModelV3) => (tx: Tx) =>
    generate(recorded(tx, settings(boss, { tools: { ask: withTx((tx) => generate(recorded(tx, settings(clerk, { prompt: "Do it." }))).catch(() => "Sorry.")) } })));
  const [order, failing] = [new Order(), new Order()];
  const repaired = delegate(scripted(order.charge(), order.get, "10", "20"), scripted([["ask", {}]], order.staling("10"), "20"));
  assert.equal((await app.run(repaired)).value, "20");
  await order.settlesAs("charge()");
  await failing.undoes(/the model is down/, delegate(scripted(failing.charge(), outage), scripted([["ask", {}]], "Shipped.")));
});

test("a tool is run again unless it is recorded, and if a read before it has changed", async () => {
  const [order, ran] = [new Order(), [] as string[]];
  const note = (name: string) => own(() => void ran.push(name));
  const tools = { before: recordedTool(note("before")), plain: note("plain"), after: recordedTool(note("after")), pure: recordedTool(note("pure"), { pure: true }) };
  const model = scripted([["before", {}], ["plain", {}], ["get", { key: order.id }], ["after", {}], ["pure", {}]], order.staling("10"), "20");
  await app.run((tx) => generate(recorded(tx, settings(model, { tools }))));
  assert.deepEqual(ran, ["before", "plain", "after", "pure", "plain", "after"]);
});

test("a tool that writes within a transactional function writes again in a repair", async () => {
  const order = new Order();
  const model = scripted([["write", {}]], "Written.");
  const write = withTx((tx) => counts.set(tx, order.id, 1));
  const delegate = app.transactional("delegate", z.void(), (tx) => generate(recorded(tx, settings(model, { tools: { write } }))));
  const { repairs } = await app.run(async (tx) => {
    await delegate(tx);
    if ((await tx.call("get", { key: order.id })) === 10) await (order.staling("") as () => unknown)();
    await tx.call("put", { key: order.id, value: 0 });
  });
  assert.deepEqual([repairs, (await app.run((tx) => counts.get(tx, order.id))).value], [1, 1]);
});

test("a model that prepareStep chooses is recorded too", async () => {
  const order = new Order();
  const model = scripted(order.get, order.staling("10"), "20");
  assert.equal((await app.run((tx) => generate(recorded(tx, settings(scripted(), { prepareStep: () => ({ model }) }))))).value, "20");
});

test("arguments keep their digits, and may not have a name twice", async () => {
  const order = new Order();
  const key = `{"key": "${order.id}"`;
  const model = scripted([["put", `${key}, "value": 1, "value": 2}`], ["get", `${key}}`], ["put", `${key}, "value": 1790112233445566771}`], ["get", `${key}}`]], "Done.");
  await app.run((tx) => generate(recorded(tx, settings(model))));
  const results = (model.doGenerateCalls[1].prompt.at(-1)!.content as any[]).map((part) => part.output.value);
  assert.match(results[0], /same name twice/);
  assert.deepEqual([results[1], results[3]], ["10", "1790112233445566771"]);
});

test("an agent that is not recorded changes nothing", async () => {
  const order = new Order();
  await assert.rejects(app.run(() => generate(settings(scripted(order.charge(), "Charged.")))), /recorded\(tx, settings\)/);
  await order.settlesAs();
});

test("a store that fails does not hide the commit", async () => {
  await assert.rejects(app.run((tx) => tx.afterCommit(outage)), CommittedError);
});

test("an app's function is not taken for a tool that a person must answer", async () => {
  const tally = app.transactional("tally", z.object({}), () => 0);
  await assert.rejects(app.run((tx) => recorded(tx, settings(scripted(), { tools: { tally } }))), /tools\(tally\)/);
});

test("a model is told of a bad key", async () => {
  const tally = app.transactional("tally", z.object({ key: z.string() }), (tx, { key }) => counts.get(tx, key));
  const model = scripted([["tally", { key: "" }]], "None.");
  await app.run((tx) => generate(recorded(tx, settings(model, { tools: tools(tally) }))));
  assert.match(JSON.stringify(model.doGenerateCalls[1].prompt), /"error-text","value":"\{.*cannot be a key/);
});

test("a stream does not print its workflow's abort", async (t) => {
  const printed = t.mock.method(console, "error", () => {});
  const model = scripted([["abort_workflow", { reason: "sold out" }]], "Sorry.");
  await assert.rejects(app.run(async (tx) => streamText(recorded(tx, settings(model))).consumeStream()), /sold out/);
  assert.equal(printed.mock.callCount(), 0);
});

test("an agent that is not recorded changes nothing through a tool of its own, which a recorded one can still use", async () => {
  const order = new Order();
  const charge = (tx: Tx) => tx.call("charge", { order: order.id });
  await assert.rejects(app.run((tx) => generate({ model: scripted([["pay", {}]]), prompt: "Pay.", tools: { pay: own(() => charge(tx)) } })), /recorded\(tx, settings\)/);
  const pay = (toolOf: (tx: Tx) => unknown) => app.run((tx) => generate(recorded(tx, settings(scripted([["pay", {}]], "Paid."), { tools: { pay: toolOf(tx) } }))));
  await assert.rejects(pay((tx) => own(() => charge(tx))), /txOf\(options\)/);
  await pay(() => withTx(charge));
  await order.settlesAs("charge()");
});

test("a submitted agent is shown a read function's error, and code outlives it", async (t) => {
  const app = makeApp(t);
  const track = app.read("track_parcel", z.object({ parcel: z.string() }), ({ parcel }) => {
    if (parcel !== "3") throw new Error(`no answer about ${parcel}`);
    return 3;
  }, { resources: [] });
  const model = scripted([["track_parcel", { parcel: "x" }]], "Not found.");
  let runs = 0;
  const find = app.workflow(unique(), z.void(), async (tx) => {
    if (++runs === 1) await generate(recorded(tx, settings(model, { tools: tools(track) })));
    return track(tx, { parcel: String(runs) });
  });
  assert.equal(await (await find.start()).result(AbortSignal.timeout(120_000)), 3);
  assert.match(JSON.stringify(model.doGenerateCalls[1].prompt), /no answer about x/);
});

test("a wrapper that runs a tool again never doubles its change", () => {
  const order = new Order();
  return order.undoes(/was run again/, (tx) => {
    const given = recorded(tx, settings(scripted(order.charge(), "Paid.")));
    const { execute } = given.tools.charge;
    given.tools.charge.execute = (...args: unknown[]) => execute(...args).then(() => execute(...args));
    return generate(given);
  });
});

test("a refusal must reach the model in its own words", async () => {
  const ship = (tx: Tx, order: Order, reword: (text: string) => string) => {
    const edit = (part: any) => (part.toolName === "reserve" ? { ...part, output: { type: "text", value: reword(part.output.value) } } : part);
    const prepareStep = ({ messages }: any) => ({ messages: messages.map((one: any) => (one.role === "tool" ? { ...one, content: one.content.map(edit) } : one)) });
    return generate(recorded(tx, settings(scripted(order.charge(), [["reserve", { key: order.id, qty: 11 }]], "Done."), { prepareStep })));
  };
  const [hidden, told] = [new Order(), new Order()];
  await hidden.undoes(/refusal of reserve was replaced/, (tx) => ship(tx, hidden, () => "ok"));
  await app.run((tx) => ship(tx, told, (text) => `Mind this: ${text}`));
  await told.settlesAs("charge()");
  const redacted = new Order();
  await app.run((tx) => ship(tx, redacted, (text) => text.replace("reserve", "[REDACTED]")));
  await redacted.settlesAs("charge()");
});

test("a person is asked about the arguments that the tool will be given", async (t) => {
  const app = makeApp(t);
  const [inputSchema, day] = [z.object({ cents: z.int(), day: z.string().transform((text) => new Date(text)) }), "2030-01-02T00:00:00.000Z"];
  const model = scripted([["pay", { cents: "five", day }], ["ask", "{not JSON"]], "Paid.");
  const paid: number[] = [];
  const tools = { pay: own(undefined, { inputSchema, needsApproval: true, execute: ({ cents }: any) => paid.push(cents) && "paid" }), ask: own(undefined, { inputSchema }) };
  const experimental_repairToolCall = async ({ toolCall }: any) => ({ ...toolCall, input: JSON.stringify({ cents: 500, day }) });
  const pay = app.workflow(unique(), z.void(), (tx) => generate(recorded(tx, settings(model, { tools, experimental_repairToolCall }))));
  const handle = await pay.start();
  for (const about of [{ approve: "pay" }, { result_of: "ask" }]) {
    const status = await handle.status(120_000);
    assert.deepEqual(status.question, { ...about, arguments: { cents: 500, day } }, status.reason);
    await app.answer(status, true);
  }
  assert.deepEqual([await handle.result(), new Set(paid)], ["Paid.", new Set([500])]);
});

test("a person is asked once about a repaired call, even if only the SDK's parser rejects it or its schema has a random default", async (t) => {
  const app = makeApp(t);
  const inputSchema = z.object({ cents: z.int(), receipt: z.string().default(() => randomUUID()) });
  const model = scripted([["pay", '{"cents":5,"__proto__":{}}']], "Paid.");
  const tools = { pay: own(undefined, { inputSchema, needsApproval: true, execute: () => "paid" }) };
  const experimental_repairToolCall = async ({ toolCall }: any) => ({ ...toolCall, input: '{"cents":500}' });
  const pay = app.workflow(unique(), z.void(), (tx) => generate(recorded(tx, settings(model, { tools, experimental_repairToolCall }))));
  const handle = await pay.start();
  const status = await handle.status(120_000);
  assert.deepEqual(status.question, { approve: "pay", arguments: { cents: 500 } }, status.reason);
  await app.answer(status, true);
  assert.equal(await handle.result(), "Paid.");
});

test("the native reason of a stream from LiteLLM's proxy is read too", async () => {
  let shipped = 0;
  const ask = (native_finish_reason: string) => {
    const call = { index: 0, id: randomUUID(), type: "function", function: { name: "ship", arguments: "{}" } };
    const streams = [
      [{ delta: { role: "assistant", tool_calls: [call] } }, { delta: {}, finish_reason: "tool_calls", provider_specific_fields: { native_finish_reason } }],
      [{ delta: { role: "assistant", content: "Shipped." }, finish_reason: "stop" }],
    ];
    const events = () => streams.shift()!.map((choice) => `data: ${JSON.stringify({ choices: [{ index: 0, ...choice }] })}\n\n`);
    const model = createOpenAI({ apiKey: "unused", fetch: async () => new Response(events().join("")) }).chat("gemini");
    return app.run(async (tx) => await streamText(recorded(tx, settings(model as any, { tools: { ship: own(() => ++shipped) } }))).text);
  };
  for (const reason of ["MAX_TOKENS", "SAFETY"]) await assert.rejects(ask(reason), /cut short/);
  assert.equal(shipped, 0);
  assert.equal((await ask("finished")).value, "Shipped.");
});

test("a call is not made if only the native reason of LiteLLM's proxy says that it was cut short", async () => {
  let shipped = 0;
  const ask = (native_finish_reason: string) => {
    const call = { id: randomUUID(), type: "function", function: { name: "ship", arguments: "{}" } };
    const choices = [
      { message: { role: "assistant", tool_calls: [call] }, finish_reason: "tool_calls", provider_specific_fields: { native_finish_reason } },
      { message: { role: "assistant", content: "Shipped." }, finish_reason: "stop" },
    ];
    const model = createOpenAI({ apiKey: "unused", fetch: async () => Response.json({ choices: [{ index: 0, ...choices.shift() }] }) }).chat("gemini");
    return app.run((tx) => generate(recorded(tx, settings(model as any, { tools: { ship: own(() => ++shipped) } }))));
  };
  for (const reason of ["MAX_TOKENS", "SAFETY"]) await assert.rejects(ask(reason), /cut short/);
  assert.equal(shipped, 0);
  assert.equal((await ask("finished")).value, "Shipped.");
});

test("an agent commits if its code answers the provider's request for approval", async () => {
  const order = new Order();
  const model = scripted(order.charge(), { content: [words, ...approval], ending: "stop" }, "Shipped.");
  await app.run(async (tx) => {
    const { response } = await generateText(recorded(tx, settings(model)));
    const answer = { role: "tool", content: [{ type: "tool-approval-response", approvalId: "asked", approved: true, providerExecuted: true }] };
    await generate(recorded(tx, settings(model, { prompt: [{ role: "user", content: "Ship it." }, ...response.messages, answer] })));
  });
  await order.settlesAs("charge()");
});

test("an agent that throws before any tool has changed something loses its writes, and its caller may go on", async () => {
  const [key, other] = [unique(), unique()];
  const given = () => settings(scripted([["write", {}]], outage), { tools: { write: withTx((tx) => counts.set(tx, key, 1)) } });
  await app.run((tx) => generate(recorded(tx, given())).catch(() => counts.set(tx, other, 1)));
  assert.deepEqual((await app.run((tx) => Promise.all([counts.has(tx, key), counts.has(tx, other)]))).value, [false, true]);
  const goOn = async (tx: Tx) => {
    let said: ModelMessage[] = [];
    await generate(recorded(tx, { ...given(), onStepFinish: (step: any) => void (said = step.response.messages) })).catch(() => {});
    await generate(recorded(tx, settings(scripted("Written."), { prompt: [{ role: "user", content: "Ship it." }, ...said] })));
  };
  await assert.rejects(app.run(goOn), /the writes of write were dropped/);
});

test("agents run side by side only in tx.all, and an unread stream does not commit", async () => {
  const agent = (text: string) => (tx: Tx) => generate(recorded(tx, settings(scripted(() => sleep(5, text)))));
  await assert.rejects(app.run((tx) => Promise.all([agent("a")(tx), agent("b")(tx)])), /tx\.all/);
  assert.deepEqual((await app.run((tx) => tx.all(agent("a"), agent("b")))).value, ["a", "b"]);
  await assert.rejects(app.run((tx) => void streamText(recorded(tx, settings(scripted("a"), { onError: () => {} })))), /did not finish/);
});

test("prepareStep has a tx, and may offer fewer tools (denial-with-fewer-tools-aborts)", async () => {
  const order = new Order();
  const prepareStep = async (step: any) => ({ system: `${await txOf(step).call<number>("get", { key: order.id })} are left`, activeTools: step.stepNumber ? [] : ["charge"] });
  const model = scripted(order.charge(), "Done.");
  await app.run((tx) => generate(recorded(tx, settings(model, { prepareStep }))));
  assert.equal(model.doGenerateCalls[1].prompt[0].content, "10 are left");
  await order.settlesAs("charge()");
});

test("a tool of an agent without the adapter may run a whole workflow", async () => {
  const order = new Order();
  const executeTool = async (tx: Tx) => void (await tx.call("charge", { order: order.id })); // as the AI SDK's own is named
  await generate({ model: scripted([["pay", {}]]), prompt: "Pay.", tools: { pay: own(() => app.run(executeTool).then(() => "paid")) } });
  await order.settlesAs("charge()");
});
