// Makes each request to a model of the Vercel AI SDK a recorded step, and each response evidence of whether its agent has finished.
import { isDeepStrictEqual } from "node:util";
import { gateway, type LanguageModel, wrapLanguageModel } from "ai";
import { AbortedError, causeOf, describe, Fail, SluiceError } from "../errors.js";
import type { TxHandle } from "../handle/handle.js";
import { digest } from "../link/assignment.js";
import { Agent } from "./agent.js";
import { hasChanged, type ToolUse, Turn } from "./conversation.js";
import { persistently } from "./outage.js";
import { callsIn, type Ending, flawIn, type Generated, type Model, nativeCut, type Part, pausesIn, type Request, type Response, resumedBy, type Streamed, textOf } from "./response.js";

export const abortTool = "abort_workflow";
/** Ends the message of each refusal. A result that keeps it tells the model enough, even if the reason has been redacted. */
export const nothingChanged = "The call changed nothing.";

/** What an agent must do to have finished. */
export interface Goal {
  /** It may end at a call of one of these, without its model having seen the results of that turn. */
  finalTools: ReadonlySet<string>;
  required: readonly string[];
  output?: { parseCompleteOutput(...args: any[]): Promise<unknown> };
}

/** Says which call a conversation lacks. The SDK shows a booking's error to the model, which apologises, and the charge before it must not commit. */
export function unmet({ required }: Goal, turn: Turn): string | undefined {
  const undone = turn.leftUndone();
  if (undone) {
    return `its call of ${undone.tool} threw "${describe(undone.thrown!.error)}", and was not made again with success. To let an agent go on without a call, have the tool throw Refused`;
  }
  const tool = required.find((name) => !turn.hasDone(name));
  return tool && `it never called ${tool}, or that call did nothing`;
}

/** Says why an agent has not finished at a turn that has calls. */
export function notFinal(goal: Goal, turn: Turn): string | undefined {
  if (!turn.uses.some((use) => goal.finalTools.has(use.tool))) {
    return `the model did not answer after it had asked for ${turn.uses[0].tool}. Raise the limit in stopWhen, or list that tool in finalTools`;
  }
  const failed = turn.uses.find((use) => !use.done);
  return failed ? `the call of ${failed.tool} in its last turn failed, or was never made` : unmet(goal, turn);
}

export function recordModel(given: LanguageModel, caller: TxHandle, goal: Goal): Model {
  const model = typeof given === "string" ? (globalThis.AI_SDK_DEFAULT_PROVIDER ?? gateway).languageModel(given) : given;
  if (model.specificationVersion !== "v3") throw new TypeError(`${model.modelId} needs a provider for version 6 of the AI SDK`);
  return wrapLanguageModel({
    model,
    middleware: {
      specificationVersion: "v3",
      wrapGenerate: ({ params }) => new Exchange(caller, goal, model, params).generate(),
      wrapStream: ({ params }) => new Exchange(caller, goal, model, params).stream(),
    },
  });
}

/** One request, and its response. */
class Exchange {
  readonly #agent: Agent;
  readonly #signal: AbortSignal;

  constructor(
    private readonly caller: TxHandle,
    private readonly goal: Goal,
    private readonly model: Model,
    private readonly request: Request,
  ) {
    this.#agent = Agent.on(caller);
    this.#signal = request.abortSignal ? AbortSignal.any([caller.signal, request.abortSignal]) : caller.signal;
  }

  async generate(): Promise<Generated> {
    const ask = async () => {
      const { request: _, response, ...rest } = await this.model.doGenerate({ ...this.request, abortSignal: this.#signal });
      const finishReason = nativeCut(response?.body) ?? rest.finishReason;
      return { ...rest, finishReason, response: response && { id: response.id, modelId: response.modelId, timestamp: response.timestamp } };
    };
    try {
      const result = await this.#exchange("model", () => persistently(ask, this.#signal), ({ content, finishReason }) => ({ content, ending: finishReason }));
      return { ...result, response: result.response && withDate(result.response) };
    } catch (error) {
      await this.#agent.fail(error);
      throw error;
    }
  }

  /** Text is passed on as it comes. Calls wait for the end of the response, so that half of one starts nothing. */
  stream(): Promise<Streamed> {
    return new Promise((open, fail) => {
      let controller!: ReadableStreamDefaultController<Part>;
      let [live, cancelled] = [false, false];
      const stream = new ReadableStream<Part>({ start: (own) => void (controller = own), cancel: () => void (cancelled = true) });
      const pass = (part: Part) => cancelled || controller.enqueue(part);

      const ask = async () => {
        const [parts, unsent] = [[] as Part[], [] as Part[]];
        const { stream: source, ...details } = await this.model.doStream({ ...this.request, abortSignal: this.#signal, includeRawChunks: true });
        let cut: Ending | undefined;
        for await (const part of source) {
          if (part.type === "error") throw part.error;
          if (cancelled) throw new Error("its stream was cancelled");
          if (part.type === "raw") cut ??= nativeCut(part.rawValue);
          if (part.type === "raw" ? this.request.includeRawChunks : !endsResponse(part)) unsent.push(part);
          collect(parts, part.type === "finish" && cut ? { ...part, finishReason: cut } : part);
          live ||= "delta" in part || part.type === "finish"; // until then, the request can be made again
          if (!live) continue;
          open({ ...details, stream });
          for (const each of unsent.splice(0)) pass(each);
        }
        return parts;
      };
      const responseOf = (content: Part[]): Response => ({ content, ending: content.find((part) => part.type === "finish")?.finishReason ?? ({} as Ending) });
      const finish = (parts: Part[]) => {
        for (const part of parts) if (!live || endsResponse(part)) pass(part.type === "response-metadata" ? withDate(part) : part);
        open({ stream });
      };
      const report = (error: unknown) => {
        this.caller.state.decline(error); // textStream hides an error from the caller
        if (causeOf(error)?.retryable) this.caller.state.owner.life.cancel(error); // and the result's text puts another in its place, which is no outage
        return live ? pass({ type: "error", error }) : fail(error);
      };
      void this.#exchange("streamed model", () => persistently(ask, this.#signal, () => !live), responseOf)
        .then(finish)
        .catch(report)
        .then(() => cancelled || controller.close());
    });
  }

  /** A response that ends the agent is not recorded, or a retry of the workflow would be given it again. */
  async #exchange<T>(kind: string, ask: () => Promise<T>, responseOf: (result: T) => Response): Promise<T> {
    const [agent, name] = [this.#agent, `${kind} ${this.model.modelId}`];
    const { abortSignal: _signal, headers: _headers, ...settings } = this.request;
    const tx = await agent.tx;
    const { result, turn } = await tx.lend("a request to a model", async () => {
      const earlier = this.#conversation();
      agent.missing = () => "a model request had not been answered";
      agent.forgetLast = undefined;
      let judged: Turn | undefined;
      const fn = async () => {
        const fresh = await ask();
        judged = await this.#judge(responseOf(fresh), earlier);
        return toJson(fresh);
      };
      const inputJson = `"${digest(this.model.provider, toJson(settings))}"`;
      const recorded: T = JSON.parse(await tx.record({ name, inputJson, pure: true, fn, onResult: (forget) => (agent.forgetLast = forget) }));
      return { result: recorded, turn: judged ?? (await this.#judge(responseOf(recorded), earlier)) };
    });
    await this.#hear(turn, pausesIn(responseOf(result)));
    return result;
  }

  /** Returns the turns that the prompt goes on from. It aborts if the prompt would mislead the model about what has happened. */
  #conversation(): Set<Turn> {
    const [{ conversations, last, missing }, { prompt }, { state }] = [this.#agent, this.request, this.caller];
    const [shown, resultIds] = [[] as ToolUse[], this.#resultIds()];
    for (const [id, { output }] of new Map(resultsIn(prompt).map((result) => [result.toolCallId, result]))) {
      const use = conversations.shown(id, resultIds, last?.turn);
      if (!use) continue;
      shown.push(use);
      if (conversations.isDropped(use)) state.refuse(`the writes of ${use.tool} were dropped when its agent or a function around that threw, and this prompt tells of them. Start the agent again without those messages`);
      if (use.turn !== last?.turn) continue;
      if (hasChanged(use) && !isDeepStrictEqual(gist(output), gist(use.output))) {
        state.refuse(`the result of ${use.tool} was replaced, so the model cannot know what it changed. Pass such a result on as it is`);
      }
      if (use.refused && !quotes(output, use.output) && !quotes(output, { value: nothingChanged })) {
        state.refuse(`the refusal of ${use.tool} was replaced, so the model cannot know that it did nothing. Pass a refusal on in its own words`);
      }
    }
    const goesOn = !last || (last.turn.uses.every((use) => shown.includes(use)) && last.pauses.every((key) => resumedBy(prompt).includes(key)));
    if (!goesOn) state.refuse(`the agent did not finish: ${missing()}`);
    const known = new Set(last ? [...last.turn.earlier, last.turn] : []);
    for (const { turn } of shown) if (!known.has(turn)) for (const each of [...turn.earlier, turn]) known.add(each);
    return known;
  }

  #resultIds(): string[] {
    return resultsIn(this.request.prompt).map((result) => result.toolCallId);
  }

  /** Throws unless the agent may finish at a response, or go on from it. */
  async #judge(response: Response, earlier: Set<Turn>): Promise<Turn> {
    const turn = new Turn(callsIn(response), earlier, this.#resultIds());
    if (turn.uses.some((use) => use.tool === abortTool)) return turn; // even if that call is malformed
    if (new Set(turn.uses.map((use) => use.id)).size < turn.uses.length) {
      // A tool is told only its call's id, so a person would approve one call's arguments for the other.
      this.caller.state.refuse("two calls of a model's response have the same id, so they cannot be told apart. Turn the model's parallel tool calls off");
    }
    const isAnAnswer = turn.uses.length === 0 && pausesIn(response).size === 0;
    const flaw = flawIn(response) ?? (isAnAnswer ? (unmet(this.goal, turn) ?? (await this.#misfit(response))) : undefined);
    if (flaw) throw new SluiceError("INVALID", `the agent did not finish: ${flaw}`);
    return turn;
  }

  /** The SDK parses a structured answer only after its loop, and in a stream only if it is asked to. */
  async #misfit(response: Response): Promise<string | undefined> {
    return this.goal.output?.parseCompleteOutput({ text: textOf(response) }, {}).then(() => undefined, describe);
  }

  async #hear(turn: Turn, pauses: Map<string, string>): Promise<void> {
    const [agent, { state }, [pause]] = [this.#agent, this.caller, pauses.values()];
    const abort = turn.uses.find((use) => use.tool === abortTool);
    if (abort) {
      const cause = new SluiceError("REQUESTED", `the model asked to abort: ${abort.argumentsJson}`);
      state.decline(new AbortedError(state.owner.job.id, new Fail(cause.message, { cause })));
    }
    agent.conversations.hear(turn, this.caller);
    agent.last = { turn, pauses: [...pauses.keys()] };
    if (turn.uses.length === 0 && !pause) await agent.finish();
    else agent.missing = () => pause ?? notFinal(this.goal, turn) ?? "its last tool had not returned";
  }
}

function resultsIn(prompt: Request["prompt"]): { toolCallId: string; output: unknown }[] {
  return prompt.flatMap((message) => (message.role === "tool" ? message.content : [])).filter((part) => part.type === "tool-result");
}

function endsResponse(part: Part): boolean {
  return part.type === "finish" || (part.type === "tool-call" && !part.providerExecuted);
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
