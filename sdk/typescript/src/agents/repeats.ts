// Judges a model's call that has the tool and the arguments of an earlier change.
//
//     all that the first call read or wrote is as it left it                a repeat, which gets the first result
//     some of that has changed, and a second run cannot add to the first    it is made again
//     otherwise                                                             the workflow aborts
//
// Only the gateway knows the resources of tools, so it completes the proof of a repeat at the commit.
import { CallError, causeOf, RefusedError } from "../errors.js";
import type { Write } from "../handle/documents.js";
import { type Layer, matches } from "../handle/layer.js";
import type { Run } from "../run/run.js";
import { sameJson } from "../values/json.js";

const resourceOf = ({ collection, key }: Write): string => `${collection}/${key}`;

// A call pays for these although it may never be repeated. One that would need more makes none.
const maxReadsAfterACall = 16;

/** For each call, the records that it used and that its tools may then have changed, as they were when it ended. */
const leftByTools = new WeakMap<Layer, Write[]>();

/** Follows a call. If that has read a stock of 10 and then had a tool take one, it has left 9. */
export async function noteWorkOfTools(made: Layer, now: Layer): Promise<void> {
  const used = [...recordsLeftBy(made).values()];
  const collections = new Set([...made.seen.searches, ...used].map(({ collection }) => collection));
  const changed = [...collections].filter((collection) => toolsMayHaveChanged(made, collection));
  const searches = made.seen.searches.filter(({ collection }) => changed.includes(collection));
  const records = used.filter(({ collection }) => changed.includes(collection));
  if (searches.length + records.length > maxReadsAfterACall) return;
  if (now.toolMayHaveChanged("*", 0)) return; // each read would have the database rehearse all the run's statements
  try {
    leftByTools.set(made, await recordsNow(searches, records, now));
  } catch (error) {
    if (!(error instanceof RefusedError || error instanceof CallError)) throw error; // the call has succeeded all the same
  }
}

/** Resolves with undefined only for a repeat. */
export async function whatHasChanged(first: Layer, now: Layer): Promise<string | undefined> {
  const writes = writesSince(first);
  if (writes.length === 0 && !now.toolMayHaveChangedRecords(first.ended.calls)) return undefined;
  const left = recordsLeftBy(first);
  const written = new Set(writes.map(resourceOf));
  const unknown = leftByTools.has(first) ? [] : [...left.values()].filter(({ collection }) => toolsMayHaveChanged(first, collection));
  const touched = unknown.find((record) => written.has(resourceOf(record)) || now.toolMayHaveChanged(record.collection, first.ended.calls));
  if (touched) return `what is known of the record ${resourceOf(touched)}`;
  const hasSent = now.run.calls.slice(first.ended.calls).some((call) => now.run.mayHaveChanged(call));
  const differs = (record: Write) => (left.has(resourceOf(record)) ? !sameJson(left.get(resourceOf(record))!.document, record.document) : finds(first, record));
  try {
    const changed = writes.find(differs) ?? (hasSent ? await recordsNow(first.seen.searches, [...left.values()], now) : []).find(differs);
    return changed && `the record ${resourceOf(changed)}`;
  } catch (error) {
    if (error instanceof RefusedError || (error instanceof CallError && !causeOf(error)?.retryable)) return "what can be read of its records";
    throw error;
  }
}

/** Reports whether a call has only written records that it did not read. A charge or a deposit would be made twice. */
export function isIdempotent(first: Layer): boolean {
  const wasRead = (write: Write) => first.seen.records.has(resourceOf(write)) || finds(first, write) || first.toolCallsOn(write.collection).length > 0;
  return first.effects().every(({ call }) => call?.forRecords) && ![...first.written.values()].some(wasRead);
}

/** Describes a repeat to the gateway, unless the run has done nothing since, or the call has used nothing. */
export function leftToProve(first: Layer): Run["skipped"][number] | undefined {
  const [calls, read, written] = [first.toolCalls(), [...first.seen.records.keys()], [...new Set(writesSince(first).map(resourceOf))]];
  const [firstEnded, afterCalls] = [first.ended.calls, first.run.calls.length];
  if (calls.length + read.length === 0 || (firstEnded === afterCalls && written.length === 0)) return undefined;
  return { calls, read, ownWrites: [...first.written.keys()], firstEnded, afterCalls, written };
}

function toolsMayHaveChanged(made: Layer, collection: string): boolean {
  return made.toolCallsOn(collection).some((call) => made.run.mayHaveChanged(call));
}

function recordsLeftBy(made: Layer): Map<string, Write> {
  const records = [...made.seen.records.values(), ...made.written.values(), ...(leftByTools.get(made) ?? [])];
  return new Map(records.map((record) => [resourceOf(record), record]));
}

function finds({ seen }: Layer, record: Write): boolean {
  return seen.searches.some(({ collection, search }) => collection === record.collection && matches(search, record.key, record.document));
}

function writesSince({ runsWrites, ended }: Layer): Write[] {
  return runsWrites.slice(ended.writes).flatMap(({ by, write }) => (by.chain.some((layer) => layer.dropped) ? [] : [write]));
}

/** Reads again what a call has used, since a tool, a statement or a trigger may have changed it. */
async function recordsNow(searches: Layer["seen"]["searches"], used: Write[], now: Layer): Promise<Write[]> {
  const records: Write[] = [];
  for (const { collection, search } of searches) {
    for (const [key, document] of await now.wouldFind(collection, search)) records.push({ collection, key, document });
  }
  for (const { collection, key } of used) records.push({ collection, key, document: await now.read(collection, key) });
  return records;
}
