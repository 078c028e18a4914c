// What the tests of the Vercel AI adapter share. A script is a list of turns. A turn is a list of calls, the final
// answer, or a function that runs while the model thinks and returns one.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { generateText, stepCountIs, streamText, tool, ToolLoopAgent } from "ai";
import { convertArrayToReadableStream, MockLanguageModelV3 } from "ai/test";
import { z } from "zod";
import { catalogTools, txOf } from "../src/ai.js";
import type { Tx } from "../src/index.js";
import { expectEffects, makeApp } from "./shop.js";

export const app = makeApp();
export const counts = app.records("tallies", z.number());
const client = await app.client();

export type Turn = string | { cutShort: string } | { content: object[]; ending: string; raw?: string } | [string, object | string][] | (() => Turn | Promise<Turn>);

export function scripted(...script: Turn[]): MockLanguageModelV3 {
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

export const settings = (model: MockLanguageModelV3, more: any = {}) => ({ model, prompt: "Ship it.", stopWhen: stepCountIs(9), ...more, tools: { ...catalogTools(client), ...more.tools } });
export const generate = async (given: any) => (await generateText(given)).text;
export const styles = {
  generateText: generate,
  ToolLoopAgent: async ({ prompt, ...given }: any) => (await new ToolLoopAgent(given).generate({ prompt })).text,
  async streamText(given: any) {
    let text = "";
    for await (const piece of streamText({ ...given, onError: () => {} }).textStream) text += piece; // which hides every error
    return text;
  },
};
export const own = (execute?: (input: any, options: object) => unknown, more = {}) => tool({ inputSchema: z.object({}), execute, ...more } as any);
export const withTx = (fn: (tx: Tx) => unknown) => own((_, options) => fn(txOf(options)));
export const outage = () => Promise.reject(new Error("the model is down"));

/** A name that one test uses as its record, which starts at 10, and as its order. */
export class Order {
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
    await expectEffects(this.id, effects);
  }

  /** The workflow must abort for a reason, and its charge be refunded. */
  async undoes(reason: RegExp, fn: (tx: Tx) => unknown): Promise<void> {
    await assert.rejects(app.run(fn), reason);
    await this.settlesAs("charge()", "refund()");
  }
}
