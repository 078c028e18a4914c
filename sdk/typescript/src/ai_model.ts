// Makes each request to a model of the Vercel AI SDK a recorded step.
import { isDeepStrictEqual } from "node:util";
import { gateway, type LanguageModel, wrapLanguageModel } from "ai";
import type { Agents, ToolUse } from "./agents.js";
import { digest } from "./assignment.js";
import { describe } from "./errors.js";

export const abortTool = "abort_workflow";
/** Ends the message of each refusal. A result that keeps it tells the model enough, even if the reason has been redacted. */
export const nothingChanged = "The call changed nothing.";

// How providers say that a model ended its own turn, in lower case. The SDK also says "stop" of Anthropic's "pause_turn".
const ownEndings = /^(stop|end_turn|stop_sequence|eos|eos_token|completed?|tool[_-]calls?|tool_use|function_call)$/;

// Gemini's reasons for a limit, a filter or an error, and Anthropic's for a pause. Other providers' native reasons may be any word at all.
const nativeCuts = new Set([
  "pause_turn",
  ...["MAX_TOKENS", "SAFETY", "RECITATION", "LANGUAGE", "OTHER", "BLOCKLIST", "PROHIBITED_CONTENT", "SPII", "MODEL_ARMOR"],
  ...["IMAGE_SAFETY", "IMAGE_PROHIBITED_CONTENT", "IMAGE_RECITATION", "IMAGE_OTHER"],
  ...["MALFORMED_FUNCTION_CALL", "MALFORMED_RESPONSE", "UNEXPECTED_TOOL_CALL", "TOO_MANY_TOOL_CALLS"],
]);

type Model = ReturnType<typeof wrapLanguageModel>;
type Request = Parameters<Model["doGenerate"]>[0];
type Generated = Awaited<ReturnType<Model["doGenerate"]>>;
type Streamed = Awaited<ReturnType<Model["doStream"]>>;
type Part = Streamed["stream"] extends ReadableStream<infer T> ? T : never;
type Content = Part | Generated["content"][number];

/** The agent may end at a call of one of finalTools, without its model having seen the results of that turn. */
export function recordModel(given: LanguageModel, agents: Agents, finalTools: ReadonlySet<string>): Model {
  const model = typeof given === "string" ? (globalThis.AI_SDK_DEFAULT_PROVIDER ?? gateway).languageModel(given) : given;
  if (model.specificationVersion !== "v3") throw new TypeError(`${model.modelId} needs a provider for version 6 of the AI SDK`);
  return wrapLanguageModel({
    model,
    middleware: {
      specificationVersion: "v3",
      wrapGenerate: ({ params }) => new Exchange(agents, finalTools, model, params).generate(),
      wrapStream: ({ params }) => new Exchange(agents, finalTools, model, params).stream(),
    },
  });
}

/** One request, and its response. */
class Exchange {
  readonly #shown: ToolUse[] = [];
  readonly #prompt: string;

  constructor(
    private readonly agents: Agents,
    private readonly finalTools: ReadonlySet<string>,
    private readonly model: Model,
    private readonly request: Request,
  ) {
    agents.turnsBegun = Math.max(agents.turnsBegun - 1, 0); // a retry has no turn of its own
    agents.check();
    this.#prompt = digest(toJson(request.prompt));
    const results = request.prompt.flatMap((message) => (message.role === "tool" ? message.content : [])).filter((part) => part.type === "tool-result");
    for (const [id, { output }] of new Map(results.map((result) => [result.toolCallId, result]))) {
      const use = agents.use(id);
      if (use?.turn.open && agents.changed(use) && !isDeepStrictEqual(gist(output), gist(use.output))) {
        agents.refuse(`the result of ${use.tool} was replaced, so the model cannot know what it changed. Pass such a result on as it is`);
      }
      if (use?.turn.open && use.refused && !quotes(output, use.output) && !quotes(output, { value: nothingChanged })) {
        agents.refuse(`the refusal of ${use.tool} was replaced, so the model cannot know that it did nothing. Pass a refusal on in its own words`);
      }
      if (use) this.#shown.push(use);
    }
  }

  async generate(): Promise<Generated> {
    const text = await this.#step("model", async () => {
      const { request: _, response, ...rest } = await this.model.doGenerate(this.request);
      const finishReason = nativeCut(response?.body) ?? rest.finishReason;
      return toJson({ ...rest, finishReason, response: response && { id: response.id, modelId: response.modelId, timestamp: response.timestamp } });
    });
    const result: Generated = JSON.parse(text);
    this.#hear(result.content, result.finishReason);
    return { ...result, response: result.response && withDate(result.response) };
  }

  /** Text is passed on as it comes. Calls wait for the end of the response, so that half of one starts nothing. */
  stream(): Promise<Streamed> {
    return new Promise((open, fail) => {
      let controller!: ReadableStreamDefaultController<Part>;
      let [live, cancelled] = [false, false];
      const stream = new ReadableStream<Part>({ start: (own) => void (controller = own), cancel: () => void (cancelled = true) });
      const pass = (part: Part) => cancelled || controller.enqueue(part);

      const ask = async () => {
        const parts: Part[] = [];
        const { stream: source, ...details } = await this.model.doStream({ ...this.request, includeRawChunks: true });
        let cut: ReturnType<typeof nativeCut>;
        live = true;
        open({ ...details, stream });
        for await (const part of source) {
          if (part.type === "error") throw part.error;
          if (cancelled) throw new Error("its stream was cancelled");
          if (part.type === "raw") cut ??= nativeCut(part.rawValue);
          if (part.type === "raw" ? this.request.includeRawChunks : !endsResponse(part)) pass(part);
          collect(parts, part.type === "finish" && cut ? { ...part, finishReason: cut } : part);
        }
        if (!parts.some((part) => part.type === "finish")) throw new Error("its stream ended early");
        return toJson(parts);
      };
      const finish = (text: string) => {
        const parts: Part[] = JSON.parse(text);
        this.#hear(parts, parts.find((part) => part.type === "finish")!.finishReason);
        for (const part of parts) if (!live || endsResponse(part)) pass(part.type === "response-metadata" ? withDate(part) : part);
        open({ stream });
      };
      void this.#step("streamed model", ask)
        .then(finish)
        .catch((error) => (live ? pass({ type: "error", error }) : fail(error)))
        .then(() => cancelled || controller.close());
    });
  }

  async #step(kind: string, ask: () => Promise<string>): Promise<string> {
    const { abortSignal: _signal, headers: _headers, ...settings } = this.request;
    const input = digest(this.model.provider, toJson(settings));
    this.agents.unanswered.set(this.#prompt, "a model request had not been answered");
    try {
      return await this.agents.run.callStep({ name: `${kind} ${this.model.modelId}`, input, fn: ask, pure: true, isModelRequest: true });
    } catch (error) {
      this.agents.unanswered.set(this.#prompt, `its last model request failed: ${describe(error)}`);
      throw error;
    }
  }

  #hear(content: Content[], { unified: ending, raw }: Generated["finishReason"]): void {
    const calls = content.filter((part) => part.type === "tool-call").filter((call) => !call.providerExecuted);
    const uses = calls.map((call) => ({ id: call.toolCallId, tool: call.toolName, argumentsJson: call.input || "{}" }));
    const turn = this.agents.hear(uses, this.#shown);
    this.agents.unanswered.delete(this.#prompt);
    for (const key of resumedBy(this.request.prompt)) this.agents.unanswered.delete(key);
    for (const part of content) {
      if (part.type !== "tool-approval-request") continue;
      this.agents.unanswered.set(`approval ${part.approvalId}`, "its provider has paused for an approval, and no model was given an answer. Send one, or have that tool ask for none");
    }
    const awaitsCalls = raw === "requires_action" && calls.length > 0; // as Gemini's Interactions API says
    const foreign = raw && !awaitsCalls && !ownEndings.test(raw.toLowerCase()) ? raw : undefined;
    // The SDK goes on from a pause by itself if a call of the provider's has no result yet.
    const paused = foreign && ending === "stop" && calls.length === 0 && pauseKeys(content).at(-1);
    if (paused) this.agents.unanswered.set(paused, `the model's last answer was cut short (${raw}). Run the agent again with its messages`);
    const abort = uses.find((use) => use.tool === abortTool);
    if (abort) this.agents.run.decline(`the model asked to abort: ${abort.argumentsJson}`); // even if its call is malformed
    if (new Set(uses.map((use) => use.id)).size < uses.length) {
      // A tool is told only its call's id, so a person would approve one call's arguments for the other.
      this.agents.refuse("two calls of a model's response have the same id, so they cannot be told apart. Turn the model's parallel tool calls off");
    }
    turn.open = () => {
      if (paused) return undefined;
      if (ending !== "stop" && !(ending === "tool-calls" && calls.length > 0)) return `the model's last answer was cut short (${ending})`;
      if (foreign) return `the model's last answer was cut short (${foreign})`;
      if (calls.length === 0) return hasAnswer(content) ? undefined : "the model's last answer was empty, or only commentary";
      if (!uses.some((use) => this.finalTools.has(use.tool))) {
        return `the model did not answer after it had asked for ${uses[0].tool}. Raise the limit in stopWhen, or list that tool in finalTools`;
      }
      const failed = turn.uses.find((use) => !use.succeeded);
      return failed && `the call of ${failed.tool} in its last turn failed, or was never made`;
    };
  }
}

/** Returns the keys of the pauses from which a prompt goes on: it answers an approval, or it ends with the paused turn itself. */
function resumedBy(prompt: Request["prompt"]): string[] {
  const answers = prompt.flatMap((message) => (message.role === "tool" ? message.content : [])).filter((part) => part.type === "tool-approval-response");
  const last = prompt.at(-1);
  return [...answers.map((answer) => `approval ${answer.approvalId}`), ...(last?.role === "assistant" ? pauseKeys(last.content) : [])];
}

/** A paused turn is known again by a call of its provider's, or by the result of a call from the turn before. */
function pauseKeys(content: { type: string; toolCallId?: string }[]): string[] {
  const keys = (type: string) => content.filter((part) => part.type === type).map((part) => `pause ${type} ${part.toolCallId}`);
  return [...keys("tool-result"), ...keys("tool-call")];
}

/** LiteLLM's proxy says "tool_calls" of each response of Gemini's that has calls, and "stop" of a paused one. It keeps the real reason elsewhere, as OpenRouter does. */
function nativeCut(body: any): Generated["finishReason"] | undefined {
  const choice = body?.choices?.[0];
  const raw = (choice?.provider_specific_fields ?? choice)?.native_finish_reason;
  return nativeCuts.has(raw) ? { unified: raw === "MAX_TOKENS" ? "length" : "other", raw } : undefined;
}

function endsResponse(part: Part): boolean {
  return part.type === "finish" || (part.type === "tool-call" && !part.providerExecuted);
}

/** Commentary is what a model says while it is still working. A stream marks it at the start or the end of its text. */
function hasAnswer(content: Content[]): boolean {
  const marked = content.filter((part) => "providerMetadata" in part && Object.values(part.providerMetadata ?? {}).some((own) => own?.phase === "commentary"));
  return content.some((part) => {
    if (part.type === "text") return !!part.text.trim() && !marked.includes(part);
    if (part.type === "text-delta") return !!part.delta.trim() && !marked.some((mark) => "id" in mark && mark.id === part.id);
    return part.type === "file";
  });
}

/** Adds a part to a recording, in which each text is one piece. */
function collect(parts: Part[], part: Part): void {
  const last = parts.at(-1);
  if (last && "delta" in last && "delta" in part && last.type === part.type && last.id === part.id && !part.providerMetadata) last.delta += part.delta;
  else if (part.type !== "raw") parts.push({ ...part });
}

/** The SDK takes base64 wherever it takes bytes. */
function toJson(value: unknown): string {
  return JSON.stringify(value, function (key, member) {
    const own = this[key];
    return own instanceof Uint8Array ? Buffer.from(own).toString("base64") : typeof own === "bigint" ? String(own) : member;
  });
}

function withDate<T extends { timestamp?: Date }>(value: T): T {
  return { ...value, timestamp: value.timestamp && new Date(value.timestamp) };
}

/** Returns what can be compared of a tool's output. The SDK rewrites the parts of one that has files. */
function gist(output: any): unknown {
  return output?.type === "content" ? output.type : [output?.type, toJson(output?.value)];
}

/** Reports whether an output has the text of another, perhaps with more words around it. */
function quotes(output: any, original: any): boolean {
  return toJson(output.value ?? null).includes(toJson(original.value).slice(1, -1));
}
