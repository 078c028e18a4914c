// What a model's response, in the Vercel AI SDK's form, says about whether its agent has finished.
import type { wrapLanguageModel } from "ai";

// How providers say that a model ended its own turn, in lower case. The SDK also says "stop" of Anthropic's "pause_turn".
const ownEndings = /^(stop|end_turn|stop_sequence|eos|eos_token|completed?|tool[_-]calls?|tool_use|function_call)$/;

// Gemini's reasons for a limit, a filter or an error, and Anthropic's for a pause. Other providers' native reasons may be any word at all.
const nativeCuts = new Set([
  "pause_turn",
  "MAX_TOKENS", "SAFETY", "RECITATION", "LANGUAGE", "OTHER", "BLOCKLIST", "PROHIBITED_CONTENT", "SPII", "MODEL_ARMOR",
  "IMAGE_SAFETY", "IMAGE_PROHIBITED_CONTENT", "IMAGE_RECITATION", "IMAGE_OTHER",
  "MALFORMED_FUNCTION_CALL", "MALFORMED_RESPONSE", "UNEXPECTED_TOOL_CALL", "TOO_MANY_TOOL_CALLS",
]);

export type Model = ReturnType<typeof wrapLanguageModel>;
export type Request = Parameters<Model["doGenerate"]>[0];
export type Generated = Awaited<ReturnType<Model["doGenerate"]>>;
export type Streamed = Awaited<ReturnType<Model["doStream"]>>;
export type Part = Streamed["stream"] extends ReadableStream<infer T> ? T : never;
export type Content = Part | Generated["content"][number];

export type Ending = Generated["finishReason"];

/** A response, streamed or not. */
export interface Response {
  content: Content[];
  ending: Ending;
}

export function callsIn({ content }: Response): { id: string; tool: string; argumentsJson: string }[] {
  const calls = content.filter((part) => part.type === "tool-call").filter((call) => !call.providerExecuted);
  return calls.map((call) => ({ id: call.toolCallId, tool: call.toolName, argumentsJson: call.input || "{}" }));
}

/** Returns the provider's reason for stopping, unless it is one by which a model ends its own turn. */
function foreignEnding(response: Response): string | undefined {
  const { raw } = response.ending;
  const awaitsCalls = raw === "requires_action" && callsIn(response).length > 0; // as Gemini's Interactions API says
  return raw && !awaitsCalls && !ownEndings.test(raw.toLowerCase()) ? raw : undefined;
}

/** Maps the key of each of the provider's pauses to what the agent lacks until a model has gone on from it. */
export function pausesIn(response: Response): Map<string, string> {
  const { content, ending } = response;
  const advice = "its provider has paused for an approval, and no model was given an answer. Send one, or have that tool ask for none";
  const pauses = new Map(content.filter((part) => part.type === "tool-approval-request").map((part) => [`approval ${part.approvalId}`, advice]));
  const key = pausedTurn(response);
  return key ? pauses.set(key, `the model's last answer was cut short (${ending.raw}). Run the agent again with its messages`) : pauses;
}

function pausedTurn(response: Response): string | undefined {
  const isPaused = foreignEnding(response) && response.ending.unified === "stop" && callsIn(response).length === 0;
  return isPaused ? pauseKeys(response.content).at(-1) : undefined;
}

/** Says why an agent can neither finish at a response nor go on from it. */
export function flawIn(response: Response): string | undefined {
  const [{ unified }, hasCalls] = [response.ending, callsIn(response).length > 0];
  if (pausedTurn(response)) return undefined;
  const cutBy = unified === "stop" || (unified === "tool-calls" && hasCalls) ? foreignEnding(response) : (unified ?? "it gave no reason for stopping");
  if (cutBy) return `the model's last answer was cut short (${cutBy})`;
  return hasCalls || pausesIn(response).size > 0 || hasAnswer(response.content) ? undefined : "the model's last answer was empty, or only commentary";
}

export function textOf({ content }: Response): string {
  return content.map((part) => (part.type === "text" ? part.text : part.type === "text-delta" ? part.delta : "")).join("");
}

/** Returns the keys of the pauses from which a prompt goes on: it answers an approval, or it ends with the paused turn itself. */
export function resumedBy(prompt: Request["prompt"]): string[] {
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
export function nativeCut(body: any): Ending | undefined {
  const choice = body?.choices?.[0];
  const raw = (choice?.provider_specific_fields ?? choice)?.native_finish_reason;
  return nativeCuts.has(raw) ? { unified: raw === "MAX_TOKENS" ? "length" : "other", raw } : undefined;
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
