// What a model is told of a held call, and how a record keeps that.
import type { Placeholder } from "../run/answer.js";
import { decodeStored, encode } from "../values/json.js";

export function explain(held: Placeholder): string {
  return `Held: this takes effect when you finish. In a later held call, ${held.toString()} stands for its result, and ${held.ref("FIELD")} for one field of it.`;
}

/**
 * Puts plain words for each placeholder whose explanation some JSON holds. That JSON is a conversation, which only
 * tells of the placeholder. Anywhere else one stands for a value, and the gateway refuses the write.
 */
export function asHistory<T>(document: T, explained: readonly Placeholder[]): T {
  if (explained.length === 0) return document;
  const text = encode(document, "a record");
  const told = new Set(explained.filter((held) => text.includes(explain(held))).map(String));
  const inWords = (found: string, start: string, call: string, path: string) => (told.has(`${start}${call}}}`) ? `[result of held call ${call}${path}]` : found);
  return decodeStored(text.replace(/(\{\{sluice:\w+:)(\d+)((?:\.[\w-]+)*)\}\}/g, inWords));
}
