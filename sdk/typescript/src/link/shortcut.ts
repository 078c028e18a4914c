// Which calls of a first run the SDK may answer without asking: see Shortcut in api/sluice.proto.
// Whatever it is unsure of is asked, so that a call that fails does so at the call. The commit checks
// these answers like a transcript's, so a mistake here costs a repair and never makes a wrong commit.
import * as pb from "../gen/sluice_pb.js";
import { held, ok, type Signature } from "./transcript.js";

const maxNameBytes = 128;
const marker = /\{\{sluice:/i; // only a gateway knows which parts of a result a placeholder may quote
const uuid = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/;
const oddInAPath = /[{\p{Cc}]|(^|\/)\.{0,2}(\/|$)/u; // a brace, a control, or a segment that is empty, "." or ".."
// JSON.parse would hide a fraction, an exponent or the sign of a zero, and accepts half of a surrogate pair.
const oddlySpelled = /":(-0|-?\d+[.eE])|\\ud[89a-f]/;

type Arguments = Record<string, unknown>;
type Answered = Signature & { answer?: pb.Answer; record?: string };

/** What a gateway has said about its tools. */
export class Shortcuts {
  readonly #tools: Map<string, pb.Tool>;
  readonly #offers = new Map<string, pb.Shortcut>(); // by tool, those that came with answers

  constructor(private readonly welcome: pb.Welcome) {
    this.#tools = new Map(welcome.tools.map((tool) => [tool.name, tool]));
  }

  keepOffer(tool: string, offered: pb.Shortcut | undefined): void {
    if (offered) this.#offers.set(tool, offered);
  }

  /** Answers a call, if the gateway is sure to give that answer and has nothing to fetch for it. `editions` are those of the run's last answer. */
  answer(call: Answered, earlier: Answered[], prefix: string, editions: bigint[]): pb.Answer | undefined {
    if (earlier.length >= this.welcome.maxCalls || earlier.some(({ answer }) => !answer)) return undefined;
    const offer = this.#offers.get(call.tool);
    if (offer && editions.includes(offer.edition)) return this.#fitsTable(offer, call, earlier) ? ok(0n) : undefined;
    const [tool, shortcut] = this.#find(call);
    if (!shortcut?.maxBytes) return undefined;
    const args = accepted(shortcut, call.argumentsJson);
    if (!args || marker.test(call.argumentsJson)) return undefined;
    if (tool.held) return held(prefix, earlier.length, 0n);
    if (shortcut.needsNoLoad) return ok(0n);
    const last = this.#lastAnswerOn((call.record = recordOf(shortcut, args)), earlier);
    if (!last) return undefined; // the gateway may not have loaded the record, and the commit would wait for that
    if (!shortcut.amount) return ok(0n);
    const amount = args[shortcut.amount];
    const room = last.headroom.find((room) => room.tool === call.tool && (!room.edition || editions.includes(room.edition)));
    return room && typeof amount === "number" && amount >= 1 && amount <= room.maxAmount ? ok(room.tag) : undefined;
  }

  /** PostgreSQL cannot store U+0000, and a row takes no placeholder. Some puts cannot make a row, so the run must have found it. */
  #fitsTable(offer: pb.Shortcut, { argumentsJson: json }: Answered, earlier: Answered[]): boolean {
    const args = accepted(offer, json);
    if (!args || json.includes("\\u0000") || marker.test(json)) return false;
    return offer.needsNoLoad || !!this.#lastAnswerOn(recordOf(offer, args), earlier)?.valueJson.startsWith("{");
  }

  #find({ tool: name }: Signature): [pb.Tool, pb.Shortcut | undefined] | [undefined, undefined] {
    const tool = this.#tools.get(name);
    return tool ? [tool, this.welcome.shortcuts[name]] : [undefined, undefined];
  }

  /** Returns what the last call on a record was told, unless it failed or it is unclear which call that was. */
  #lastAnswerOn(record: string, calls: Answered[]): pb.Answer | undefined {
    for (let i = calls.length - 1; i >= 0; i--) {
      const { answer, argumentsJson } = calls[i];
      const [tool, shortcut] = this.#find(calls[i]);
      if (!shortcut || (tool.tier === "bufferable" && !shortcut.recordKey)) return undefined; // it may be a write to this record
      if (shortcut.recordKey && (calls[i].record ??= recordOf(shortcut, JSON.parse(argumentsJson))) === record) {
        return answer?.kind === pb.Answer_Kind.FAILED ? undefined : answer;
      }
    }
    return undefined;
  }
}

/** Returns the arguments if a gateway is sure to find them valid, apart from their placeholders. */
function accepted(shortcut: pb.Shortcut, json: string): Arguments | undefined {
  if (!json.startsWith("{") || Buffer.byteLength(json) > shortcut.maxBytes || oddlySpelled.test(json)) return undefined;
  const args: Arguments = JSON.parse(json);
  const valid =
    membersFit(shortcut.arguments, args, shortcut.members) &&
    shortcut.required.every((name) => Object.hasOwn(args, name)) &&
    shortcut.paths.every((name) => isPath(args[name])) &&
    shortcut.segments.every((name) => isPath(args[name]) && !String(args[name]).includes("/"));
  return valid ? args : undefined;
}

function membersFit(rules: pb.ArgumentRule[], object: object, inner: pb.ArgumentRule[] = []): boolean {
  return (
    Object.entries(object).every(([name, value]) => rules.some((rule) => rule.name === name && fits(rule, value, inner))) &&
    rules.every((rule) => !rule.required || Object.hasOwn(object, rule.name))
  );
}

function fits({ type, minimum, maximum, minLength, maxLength }: pb.ArgumentRule, value: unknown, members: pb.ArgumentRule[]): boolean {
  switch (typeof value) {
    case "object":
      return type === "object" && members.length > 0 && value !== null && !Array.isArray(value) && membersFit(members, value);
    case "string":
      // A code point is one or two of the units that length counts.
      return (!type || type === "string" || (type === "uuid" && uuid.test(value))) && minLength <= Math.ceil(value.length / 2) && value.length <= maxLength;
    case "number":
      return (!type || type === "integer" || type === "number") && Number.isSafeInteger(value) && minimum <= value && value <= maximum;
    default:
      return typeof value === "boolean" && (!type || type === "boolean");
  }
}

function isPath(value: unknown): boolean {
  if (typeof value !== "string") return typeof value === "number";
  return Buffer.byteLength(value) <= maxNameBytes && !oddInAPath.test(value);
}

function recordOf({ recordPrefix, recordKey }: pb.Shortcut, args: Arguments | null): string {
  return recordPrefix + JSON.stringify(args?.[recordKey] ?? null).replaceAll('"', ""); // 5 and "5" are one key
}
