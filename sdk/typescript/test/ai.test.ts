// What the Vercel AI SDK does around an agent. A script is a list of turns. A turn is a list of calls, the final
// answer, or a function that runs while the model thinks and returns one.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createOpenAI } from "@ai-sdk/openai";
import { APICallError, generateText, hasToolCall, type ModelMessage, stepCountIs, streamText, tool, ToolLoopAgent } from "ai";
import { convertArrayToReadableStream, MockLanguageModelV3 } from "ai/test";
import { z } from "zod";
import { catalogTools, recorded, recordedTool, separateTasks, tools } from "../src/ai.js";
import { currentTx } from "../src/current.js";
import { afterCommit, App, CommittedError } from "../src/index.js";

const app = new App({ gateways: process.env.GATEWAYS!.split(","), signal: AbortSignal.timeout(120_000) });
const counts = app.records("tallies", z.number());
const client = await app.client();
after(() => app.stop());

type Turn = string | { cutShort: string } | { content: object[]; ending: string; raw?: string } | [string, object | string][] | (() => Turn | Promise<Turn>);

function scripted(...script: Turn[]): MockLanguageModelV3 {
  const respond = async (): Promise<any> => {
    let turn = script.shift()!;
    while (typeof turn === "function") turn = await turn();
    const usage = { inputTokens: {}, outputTokens: {} };
    if (typeof turn === "object" && "content" in turn) return { content: turn.content, finishReason: { unified: turn.ending, raw: turn.raw }, usage, warnings: [] };
    if (!Array.isArray(turn)) {
      const [text, unified] = typeof turn === "string" ? [turn, "stop"] : ["Now I will bo", turn.cutShort];
      return { content: [{ type: "text", text }], finishReason: { unified }, usage, warnings: [] };
    }
    const content = turn.map(([toolName, input]) => ({ type: "tool-call", toolCallId: randomUUID(), toolName, input: typeof input === "string" ? input : JSON.stringify(input) }));
    return { content, finishReason: { unified: "tool-calls" }, usage, warnings: [] };
  };
  const doStream = async () => {
    const { content, finishReason, usage } = await respond();
    const text = ({ text: delta, providerMetadata }: any, id: string) => [{ type: "text-start", id, providerMetadata }, { type: "text-delta", id, delta }, { type: "text-end", id }];
    const parts = content.flatMap((part: any, index: number) => (part.type === "text" ? text(part, `${index + 1}`) : part));
    return { stream: convertArrayToReadableStream<any>([...parts, { type: "finish", finishReason, usage }]) };
  };
  return new MockLanguageModelV3({ doGenerate: respond, doStream });
}

const settings = (model: MockLanguageModelV3, more: any = {}) => ({ model, prompt: "Ship it.", stopWhen: stepCountIs(9), ...more, tools: { ...catalogTools(client), ...more.tools } });
const generate = async (given: any) => (await generateText(given)).text;
const styles = {
  generateText: generate,
  ToolLoopAgent: async ({ prompt, ...given }: any) => (await new ToolLoopAgent(given).generate({ prompt })).text,
  async streamText(given: any) {
    let text = "";
    for await (const piece of streamText({ ...given, onError: () => {} }).textStream) text += piece; // which hides every error
    return text;
  },
};
const own = (execute?: () => unknown, more = {}) => tool({ inputSchema: z.object({}), execute, ...more } as any);
const commentary = { type: "text", text: "Now I will book.", providerMetadata: { openai: { phase: "commentary" } } };
const shipping = (input: string) => ({ type: "tool-call", toolCallId: "same", toolName: "ship", input });
const words = { type: "text", text: "Let me look that up." };
const search = { type: "tool-call", toolCallId: "search", toolName: "search", input: "{}", providerExecuted: true };
const found = { type: "tool-result", toolCallId: "search", toolName: "search", result: [] };
const approval = [{ ...search, dynamic: true }, { type: "tool-approval-request", approvalId: "asked", toolCallId: "search" }];
const searching = { tools: { search: { type: "provider", id: "mock.search", args: {}, inputSchema: z.object({}), supportsDeferredResults: true } } };
const outage = () => Promise.reject(new Error("the model is down"));

/** A name that one test uses as its record, which starts at 10, and as its order. */
class Order {
  readonly id = randomUUID();
  readonly get: Turn = [["get", { key: this.id }]];

  charge(text = ""): Turn {
    return [["charge", { order: this.id, text }]];
  }

  /** Changes the record while the model thinks of a turn. */
  staling(turn: Turn): Turn {
    return () => client.run({ id: randomUUID() }, (tx) => tx.call("put", { key: this.id, value: 20 })).then(() => turn);
  }

  async settlesAs(...effects: string[]): Promise<void> {
    const made = async () => (await (await fetch(`${process.env.SHOP}/effects/${this.id}`)).json()) as string[];
    for (const deadline = Date.now() + 120_000; (await made()).length < effects.length && Date.now() < deadline; ) await sleep(10);
    assert.deepEqual(await made(), effects);
  }

  /** The workflow must abort for a reason, and its charge be refunded. */
  async undoes(reason: RegExp, fn: () => unknown): Promise<void> {
    await assert.rejects(app.run(fn), reason);
    await this.settlesAs("charge()", "refund()");
  }
}

for (const [style, ask] of Object.entries(styles)) {
  test(`${style}: a repair asks only for the turns after the stale read, even if a request was retried`, async () => {
    const order = new Order();
    const busy = () => Promise.reject(new APICallError({ message: "busy", url: "", requestBodyValues: {}, statusCode: 429, responseHeaders: { "retry-after-ms": "1" } }));
    const model = scripted(busy, order.charge(), order.get, order.staling("10"), "20");
    const { value, repairs } = await app.run(() => ask(recorded(settings(model))));
    assert.deepEqual([value, repairs, model.doGenerateCalls.length + model.doStreamCalls.length], ["20", 1, 5]);
    await order.settlesAs("charge()");
  });

  test(`${style}: an answer that follows commentary commits`, async () => {
    const order = new Order();
    await app.run(() => ask(recorded(settings(scripted(order.charge(), { content: [commentary, { type: "text", text: "Done." }], ending: "stop" })))));
    await order.settlesAs("charge()");
  });

  test(`${style}: an agent commits if it goes on from its provider's pause`, async () => {
    const order = new Order();
    const model = scripted(order.charge(), { content: [words, search], ending: "stop", raw: "pause_turn" }, { content: [found, words], ending: "stop", raw: "end_turn" });
    await app.run(() => ask(recorded(settings(model, searching))));
    await order.settlesAs("charge()");
  });

  test(`${style}: an agent commits if its code goes on from a second pause, which has only a result`, async () => {
    const order = new Order();
    const pause = (...content: any[]): Turn => ({ content, ending: "stop", raw: "pause_turn" });
    const model = scripted(order.charge(), pause(words, search), pause(found, words), "Shipped.");
    await app.run(async () => {
      const messages: any[] = [{ role: "user", content: "Ship it." }];
      let said: any[] = [];
      const onStepFinish = (step: any) => void (said = step.response.messages);
      await ask(recorded(settings(model, { ...searching, prompt: undefined, messages, onStepFinish })));
      await ask(recorded(settings(model, { ...searching, prompt: undefined, messages: [...messages, ...said] })));
    });
    await order.settlesAs("charge()");
  });

  test(`${style}: an agent may end at a final tool whose provider says "requires_action"`, async () => {
    const order = new Order();
    const model = scripted(order.charge(), { content: [shipping("{}")], ending: "tool-calls", raw: "requires_action" });
    await app.run(() => ask(recorded(settings(model, { tools: { ship: own(() => "shipped") }, stopWhen: stepCountIs(2) }), { finalTools: ["ship"] })));
    await order.settlesAs("charge()");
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
    "an outage": [[outage], {}, /the model is down/],
    "a tool with no function": [[[["ask", {}]]], { tools: { ask: own() } }, /did not answer after/],
    "an approval": [[[["ship", {}]]], { tools: { ship: own(() => "shipped", { needsApproval: true }) } }, /only a submitted workflow/],
    "an abort": [[[["abort_workflow", { reason: "sold out" }]]], {}, /sold out/],
    "a malformed abort": [[[["abort_workflow", '{"reason": "sold']], "I have aborted."], {}, /asked to abort/],
  };
  for (const [ending, [turns, more, reason]] of Object.entries(endings)) {
    test(`${style}: an agent that ends at ${ending} does not commit, even if its error is caught`, () => {
      const order = new Order();
      return order.undoes(reason, () => ask(recorded(settings(scripted(order.charge(), ...turns), more))).catch(() => "Never mind."));
    });
  }

  for (const [what, wrong] of Object.entries({ prompt: { prompt: [] }, setting: { maxOutputTokens: -1 } })) {
    test(`${style}: an agent whose ${what} is rejected does not commit, even if its error is caught`, () => {
      const order = new Order();
      return order.undoes(/did not finish/, async () => {
        await currentTx()!.call("charge", { order: order.id });
        await ask(recorded(settings(scripted("Shipped."), wrong))).catch(() => "Never mind.");
      });
    });
  }

  test(`${style}: settings commit if they are never used, or are used again after a rejection`, async () => {
    await app.run(async () => {
      JSON.stringify(new ToolLoopAgent(recorded(settings(scripted()))));
      const given = recorded(settings(scripted("Shipped.")));
      await ask({ ...given, prompt: [] }).catch(() => {});
      assert.equal(await ask(given), "Shipped.");
    });
  });

  class Pay {
    readonly inputSchema = z.object({});
    constructor(readonly pay: () => unknown) {}
    execute() {
      return this.pay();
    }
  }
  const unwrappable = {
    "a frozen set": (pay: () => unknown) => Object.freeze({ pay: Object.freeze(own(pay)) }),
    "a frozen instance": (pay: () => unknown) => ({ pay: Object.freeze(new Pay(pay)) }),
    "a getter": (pay: () => unknown) => Object.defineProperty({}, "pay", { enumerable: true, get: () => own(pay) }),
  };
  for (const [what, toolsOf] of Object.entries(unwrappable)) {
    test(`${style}: an agent that is not recorded changes nothing through a tool in ${what}, and may use one that does not try`, async () => {
      const order = new Order();
      const charge = () => currentTx()!.call("charge", { order: order.id });
      const given = (pay: () => unknown) => ({ model: scripted([["pay", {}]], "Paid."), prompt: "Pay.", tools: toolsOf(pay), stopWhen: stepCountIs(9) });
      await assert.rejects(app.run(() => ask({ ...given(charge), experimental_onToolCallStart: () => sleep(1) })), /recorded\(\)/);
      await app.run(async () => (await ask(given(() => "free")), ask(recorded(given(charge)))));
      await order.settlesAs("charge()");
    });
  }

  test(`${style}: a tool that fails after its charge does not commit`, () => {
    const order = new Order();
    const pay = own(() => currentTx()!.call("charge", { order: order.id }).then(outage));
    return order.undoes(/after it had changed something/, () => ask(recorded(settings(scripted([["pay", {}]], "Paid."), { tools: { pay } }))));
  });
}

test("a stream that is not read to its end does not commit", () => {
  const order = new Order();
  return order.undoes(/did not finish/, async () => {
    const result = streamText(recorded(settings(scripted(order.charge(), () => new Promise(() => {})))));
    for await (const part of result.fullStream) if (part.type === "tool-result") break;
  });
});

test("an agent commits at a final tool only if every call of that turn succeeded", async () => {
  const ship = (order: Order, qty: number) => {
    const model = scripted(order.charge(), [["reserve", { key: order.id, qty }], ["done", {}]]);
    return generate(recorded(settings(model, { tools: { done: own() }, stopWhen: hasToolCall("done") }), { finalTools: ["done"] }));
  };
  const [refused, fine] = [new Order(), new Order()];
  await refused.undoes(/reserve in its last turn failed/, () => ship(refused, 11));
  await app.run(() => ship(fine, 1));
  await fine.settlesAs("charge()");
});

for (const how of ["replaced", "dropped"]) {
  test(`a charge whose result is ${how} is never doubled`, async () => {
    const order = new Order();
    const reword = (message: any) => (message.role === "tool" ? { ...message, content: [{ ...message.content[0], output: { type: "text", value: "That failed." } }] } : message);
    const prepareStep = ({ messages }: { messages: ModelMessage[] }) => ({ messages: how === "dropped" ? messages.slice(0, 1) : messages.map(reword) });
    const model = scripted(order.charge(), how === "dropped" ? "Paid." : order.charge("again"), "Paid.");
    await order.undoes(how === "dropped" ? /did not finish/ : /was replaced/, () => generate(recorded(settings(model, { prepareStep }))));
  });
}

test("an agent that is run again charges again only if that is meant", async () => {
  const twice = async (order: Order, continues: boolean) => {
    const model = scripted(order.charge(), "Paid.", order.charge("b"), "Paid.");
    const { messages } = (await generateText(recorded(settings(model)))).response;
    await generate(recorded(settings(model, { prompt: [...(continues ? messages : []), { role: "user", content: "Pay." }] })));
  };
  const [retried, continued, separate] = [new Order(), new Order(), new Order()];
  await assert.rejects(app.run(() => twice(retried, false)), /separateTasks/);
  await app.run(() => twice(continued, true));
  await app.run(() => separateTasks(() => twice(separate, false)));
  await separate.settlesAs("charge()", "charge(b)");
});

test("a repair reaches a nested agent, which must finish too", async () => {
  const delegate = (clerk: MockLanguageModelV3, boss: MockLanguageModelV3) => () =>
    generate(recorded(settings(boss, { tools: { ask: own(() => generate(recorded(settings(clerk, { prompt: "Do it." }))).catch(() => "Sorry.")) } })));
  const [order, failing] = [new Order(), new Order()];
  const repaired = delegate(scripted(order.charge(), order.get, "10", "20"), scripted([["ask", {}]], order.staling("10"), "20"));
  assert.equal((await app.run(repaired)).value, "20");
  await order.settlesAs("charge()");
  await failing.undoes(/did not finish/, delegate(scripted(failing.charge(), outage), scripted([["ask", {}]], "Shipped.")));
});

test("a tool is run again unless it is recorded, and if a read before it has changed", async () => {
  const [order, ran] = [new Order(), [] as string[]];
  const note = (name: string) => own(() => void ran.push(name));
  const tools = { before: recordedTool(note("before")), plain: note("plain"), after: recordedTool(note("after")), pure: recordedTool(note("pure"), { pure: true }) };
  const model = scripted([["before", {}], ["plain", {}], ["get", { key: order.id }], ["after", {}], ["pure", {}]], order.staling("10"), "20");
  await app.run(() => generate(recorded(settings(model, { tools }))));
  assert.deepEqual(ran, ["before", "plain", "after", "pure", "plain", "after"]);
});

test("a tool that writes within a transactional function writes again in a repair", async () => {
  const order = new Order();
  const model = scripted([["write", {}]], "Written.");
  const write = own(() => counts.set(order.id, 1));
  const delegate = app.transactional("delegate", z.void(), () => generate(recorded(settings(model, { tools: { write } }))));
  const { repairs } = await app.run(async () => {
    await delegate();
    const tx = currentTx()!;
    if ((await tx.call("get", { key: order.id })) === 10) await (order.staling("") as () => unknown)();
    await tx.call("put", { key: order.id, value: 0 });
  });
  assert.deepEqual([repairs, (await app.run(app.transactional("read", z.void(), () => counts.get(order.id)))).value], [1, 1]);
});

test("a model that prepareStep chooses is recorded too", async () => {
  const order = new Order();
  const model = scripted(order.get, order.staling("10"), "20");
  assert.equal((await app.run(() => generate(recorded(settings(scripted(), { prepareStep: () => ({ model }) }))))).value, "20");
});

test("arguments keep their digits, and may not have a name twice", async () => {
  const order = new Order();
  const key = `{"key": "${order.id}"`;
  const model = scripted([["put", `${key}, "value": 1, "value": 2}`], ["get", `${key}}`], ["put", `${key}, "value": 1790112233445566771}`], ["get", `${key}}`]], "Done.");
  await app.run(() => generate(recorded(settings(model))));
  const results = (model.doGenerateCalls[1].prompt.at(-1)!.content as any[]).map((part) => part.output.value);
  assert.match(results[0], /same name twice/);
  assert.deepEqual([results[1], results[3]], ["10", "1790112233445566771"]);
});

test("an agent that is not recorded changes nothing", async () => {
  const order = new Order();
  await assert.rejects(app.run(() => generate(settings(scripted(order.charge(), "Charged.")))), /recorded\(\)/);
  assert.throws(() => recorded(settings(scripted())), /only inside a workflow/);
  await order.settlesAs();
});

test("a store that fails does not hide the commit", async () => {
  await assert.rejects(app.run(() => afterCommit(outage)), CommittedError);
});

test("an app's function is not taken for a tool that a person must answer", async () => {
  const tally = app.transactional("tally", z.object({}), () => 0);
  await assert.rejects(app.run(() => recorded(settings(scripted(), { tools: { tally } }))), /tools\(tally\)/);
});

test("a model is told of a bad key", async () => {
  const tally = app.transactional("tally", z.object({ key: z.string() }), ({ key }) => counts.get(key));
  const model = scripted([["tally", { key: "" }]], "None.");
  await app.run(() => generate(recorded(settings(model, { tools: tools(tally) }))));
  assert.match(JSON.stringify(model.doGenerateCalls[1].prompt), /"error-text","value":"\{.*cannot be a key/);
});

test("a stream does not print its workflow's abort", async (t) => {
  const printed = t.mock.method(console, "error", () => {});
  const model = scripted([["abort_workflow", { reason: "sold out" }]], "Sorry.");
  await assert.rejects(app.run(async () => streamText(recorded(settings(model))).consumeStream()), /sold out/);
  assert.equal(printed.mock.callCount(), 0);
});

test("an agent that is not recorded changes nothing through a tool of its own, which a recorded one can still use", async () => {
  const order = new Order();
  const tools = { pay: own(() => currentTx()!.call("charge", { order: order.id })) };
  await assert.rejects(app.run(() => generate({ model: scripted([["pay", {}]]), prompt: "Pay.", tools })), /recorded\(\)/);
  await app.run(() => generate(recorded(settings(scripted([["pay", {}]], "Paid."), { tools }))));
  await order.settlesAs("charge()");
});

test("a submitted agent is shown a read function's error, and code outlives it", async (t) => {
  const app = new App({ gateways: process.env.GATEWAYS!.split(","), signal: AbortSignal.timeout(120_000) });
  t.after(() => app.stop());
  const track = app.read("track_parcel", z.object({ parcel: z.string() }), ({ parcel }) => {
    if (parcel !== "3") throw new Error(`no answer about ${parcel}`);
    return 3;
  });
  const model = scripted([["track_parcel", { parcel: "x" }]], "Not found.");
  let runs = 0;
  const find = app.workflow(`w${randomUUID().replaceAll("-", "")}`, z.void(), async () => {
    if (++runs === 1) await generate(recorded(settings(model, { tools: tools(track) })));
    return track({ parcel: String(runs) });
  });
  assert.equal(await (await find.start()).result(AbortSignal.timeout(120_000)), 3);
  assert.match(JSON.stringify(model.doGenerateCalls[1].prompt), /no answer about x/);
});

test("a wrapper that runs a tool again never doubles its change", () => {
  const order = new Order();
  return order.undoes(/was run again/, () => {
    const given = recorded(settings(scripted(order.charge(), "Paid.")));
    const { execute } = given.tools.charge;
    given.tools.charge.execute = (...args: unknown[]) => execute(...args).then(() => execute(...args));
    return generate(given);
  });
});

test("a refusal must reach the model in its own words", async () => {
  const ship = (order: Order, reword: (text: string) => string) => {
    const edit = (part: any) => (part.toolName === "reserve" ? { ...part, output: { type: "text", value: reword(part.output.value) } } : part);
    const prepareStep = ({ messages }: any) => ({ messages: messages.map((one: any) => (one.role === "tool" ? { ...one, content: one.content.map(edit) } : one)) });
    return generate(recorded(settings(scripted(order.charge(), [["reserve", { key: order.id, qty: 11 }]], "Done."), { prepareStep })));
  };
  const [hidden, told] = [new Order(), new Order()];
  await hidden.undoes(/refusal of reserve was replaced/, () => ship(hidden, () => "ok"));
  await app.run(() => ship(told, (text) => `Mind this: ${text}`));
  await told.settlesAs("charge()");
  const redacted = new Order();
  await app.run(() => ship(redacted, (text) => text.replace("reserve", "[REDACTED]")));
  await redacted.settlesAs("charge()");
});

test("a person is asked about the arguments that the tool will be given", async (t) => {
  const app = new App({ gateways: process.env.GATEWAYS!.split(","), signal: AbortSignal.timeout(120_000) });
  t.after(() => app.stop());
  const [inputSchema, day] = [z.object({ cents: z.int(), day: z.string().transform((text) => new Date(text)) }), "2030-01-02T00:00:00.000Z"];
  const model = scripted([["pay", { cents: "five", day }], ["ask", "{not JSON"]], "Paid.");
  const paid: number[] = [];
  const tools = { pay: own(undefined, { inputSchema, needsApproval: true, execute: ({ cents }: any) => paid.push(cents) && "paid" }), ask: own(undefined, { inputSchema }) };
  const experimental_repairToolCall = async ({ toolCall }: any) => ({ ...toolCall, input: JSON.stringify({ cents: 500, day }) });
  const pay = app.workflow(`w${randomUUID().replaceAll("-", "")}`, z.void(), () => generate(recorded(settings(model, { tools, experimental_repairToolCall }))));
  const handle = await pay.start();
  for (const about of [{ approve: "pay" }, { result_of: "ask" }]) {
    const status = await handle.status(120_000);
    assert.deepEqual(status.question, { ...about, arguments: { cents: 500, day } }, status.reason);
    await app.answer(status, true);
  }
  assert.deepEqual([await handle.result(), new Set(paid)], ["Paid.", new Set([500])]);
});

test("a person is asked once about a repaired call, even if only the SDK's parser rejects it or its schema has a random default", async (t) => {
  const app = new App({ gateways: process.env.GATEWAYS!.split(","), signal: AbortSignal.timeout(120_000) });
  t.after(() => app.stop());
  const inputSchema = z.object({ cents: z.int(), receipt: z.string().default(() => randomUUID()) });
  const model = scripted([["pay", '{"cents":5,"__proto__":{}}']], "Paid.");
  const tools = { pay: own(undefined, { inputSchema, needsApproval: true, execute: () => "paid" }) };
  const experimental_repairToolCall = async ({ toolCall }: any) => ({ ...toolCall, input: '{"cents":500}' });
  const pay = app.workflow(`w${randomUUID().replaceAll("-", "")}`, z.void(), () => generate(recorded(settings(model, { tools, experimental_repairToolCall }))));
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
    return app.run(async () => await streamText(recorded(settings(model as any, { tools: { ship: own(() => ++shipped) } }))).text);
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
    return app.run(() => generate(recorded(settings(model as any, { tools: { ship: own(() => ++shipped) } }))));
  };
  for (const reason of ["MAX_TOKENS", "SAFETY"]) await assert.rejects(ask(reason), /cut short/);
  assert.equal(shipped, 0);
  assert.equal((await ask("finished")).value, "Shipped.");
});

test("an agent commits if its code answers the provider's request for approval", async () => {
  const order = new Order();
  const model = scripted(order.charge(), { content: [words, ...approval], ending: "stop" }, "Shipped.");
  await app.run(async () => {
    const { response } = await generateText(recorded(settings(model)));
    const answer = { role: "tool", content: [{ type: "tool-approval-response", approvalId: "asked", approved: true, providerExecuted: true }] };
    await generate(recorded(settings(model, { prompt: [{ role: "user", content: "Ship it." }, ...response.messages, answer] })));
  });
  await order.settlesAs("charge()");
});
