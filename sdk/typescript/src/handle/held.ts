// What a model is told of a held call, and how a record keeps that.
import * as pb from "../gen/sluice_pb.js";
import { Placeholder } from "../run/answer.js";
import type { Call } from "../run/run.js";
import { decode, encode, isObject } from "../values/json.js";

export function explain(held: Placeholder): string {
  return `Held: this takes effect when you finish. In a later held call, ${held.toString()} stands for its result, and ${held.ref("FIELD")} for one field of it.`;
}

/** Lists the held calls to which a tool's result refers, if that is a text or a plain object. */
export function heldIn(result: unknown, calls: readonly Call[]): Placeholder[] {
  const held = calls.flatMap(({ answer }): string[] => (answer?.kind === pb.Answer_Kind.HELD ? [decode(answer.valueJson)] : []));
  if (held.length === 0 || !(typeof result === "string" || isObject(result))) return [];
  const text = textIn(result);
  return held.filter((each) => text.includes(each) || text.includes(`${each.slice(0, -2)}.`)).map((each) => new Placeholder(each));
}

export function withExplanations(result: unknown, held: readonly Placeholder[]): unknown {
  const notice = held.map(explain).filter((each) => !textIn(result).includes(each)).join(" ");
  if (!notice) return result;
  return typeof result === "string" ? `${result}\n\n${notice}` : { ...(result as object), sluice_notice: notice };
}

function textIn(value: unknown): string {
  if (typeof value === "string" || value instanceof Placeholder) return value.toString();
  return isObject(value) || Array.isArray(value) ? Object.values(value).map(textIn).join(" ") : "";
}

/**
 * Puts plain words for a placeholder in its explanation, and in the other messages of a list that has that. Such a list is a conversation, which only
 * tells of the placeholder. Anywhere else, even in a member beside the list, one stands for a value, and the gateway refuses the write.
 * told has those that other messages explain.
 */
export function asHistory<T>(document: T, explained: readonly Placeholder[], told: readonly Placeholder[] = []): T {
  if (explained.length + told.length === 0) return document;
  const explainedIn = (text: string) => explained.filter((held) => text.includes(explain(held)));
  if (typeof document === "string") {
    const known = new Set([...told, ...explainedIn(document)].map(String));
    const inWords = (found: string, start: string, call: string, path: string) => (known.has(`${start}${call}}}`) ? `[result of held call ${call}${path}]` : found);
    return document.replace(/(\{\{sluice:\w+:)(\d+)((?:\.[\w-]+)*)\}\}/g, inWords) as T;
  }
  if (isObject(document)) {
    const result = document.type === "json" && document.value; // where the AI SDK keeps a tool's result as an object
    const own = isObject(result) ? explainedIn(textIn(result.sluice_notice)) : [];
    return Object.fromEntries(Object.entries(document).map(([name, member]) => [name, asHistory(member, explained, name === "value" ? [...told, ...own] : told)])) as T;
  }
  if (!Array.isArray(document)) return document;
  const items = document.map((item) => ({ item, own: explainedIn(encode(item, "a record")) }));
  const messages = items.filter(({ item, own }) => own.length > 0 && !Array.isArray(item));
  return items.map((each) => asHistory(each.item, each.own, [...told, ...messages.flatMap((other) => (other === each ? [] : other.own))])) as T;
}
