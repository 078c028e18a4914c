// The record writes that a function keeps back until it returns.
import type { Write } from "./documents.js";

const maxExactWrites = 32; // so that a loop which updates a running total stays within max_calls

const resourceOf = ({ collection, key }: Write): string => `${collection}/${key}`;

export class Unsent {
  /** By resource, the last write of each record. */
  readonly last = new Map<string, Write>();
  #writes: Write[] = [];

  add(writes: Write[]): void {
    for (const write of writes) {
      this.last.set(resourceOf(write), write);
      this.#writes.push(write);
    }
  }

  /** Removes and returns the writes of one collection, or of "*", the oldest first. */
  take(collection: string): Write[] {
    const taken = this.#writes.filter((write) => collection === "*" || collection === write.collection);
    for (const write of taken) this.last.delete(resourceOf(write));
    this.#writes = this.#writes.filter((write) => this.last.has(resourceOf(write)));
    return taken;
  }
}

/**
 * Leaves out the writes that later ones make needless. In a database, a foreign key needs more than the last:
 *
 *   a function sets a line, and then a new order     it moves the line there     that must not come before the order
 *
 * So there a put replaces only a put that comes right before it. Beyond maxExactWrites, it also replaces one that is not its
 * record's first since any delete.
 */
export function needed(writes: Write[], inDatabase: boolean): Write[] {
  if (!inDatabase) return [...new Map(writes.map((write) => [resourceOf(write), write])).values()];
  const kept = new Map(writes.entries());
  const puts = new Map<string, number[]>(); // the places of each record's kept puts since any delete
  for (const [place, write] of writes.entries()) {
    if (write.document === null) {
      puts.clear();
      continue;
    }
    const own = puts.get(resourceOf(write)) ?? [];
    if (own.at(-1) === place - 1 || (own.length > 1 && place >= maxExactWrites)) kept.delete(own.pop()!);
    puts.set(resourceOf(write), [...own, place]);
  }
  return [...kept.values()];
}
