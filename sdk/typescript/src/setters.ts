// Reports assignments to the members of a record, even those that leave it as it was.
// The function already holds the object, so a proxy would come too late. Each member is an accessor instead, until it is first assigned.
import { isObject } from "./values.js";

const getters = new WeakMap<Function, { holder: object; reports: Map<string, () => void> }>();

/** Returns a member's value without calling any getter of the program's. */
export function ownValue(holder: object, key: string): unknown {
  const { get, value } = Object.getOwnPropertyDescriptor(holder, key) ?? {};
  return get && getters.has(get) ? get() : value;
}

/** Watches each member of a value's plain objects, in the place of any earlier report for that record. It adds to undo what makes them ordinary again. */
export function watchMembers(value: unknown, record: string, report: (path: string[]) => void, undo: (() => void)[], path: string[] = [], seen = new Set<unknown>()): void {
  if (!(isObject(value) || Array.isArray(value)) || seen.has(value)) return;
  seen.add(value);
  for (const key of Object.keys(value)) {
    watchMembers(ownValue(value, key), record, report, undo, [...path, key], seen);
    if (isObject(value)) watchMember(value, key, record, () => report([...path, key]), undo);
  }
}

function watchMember(holder: object, key: string, record: string, report: () => void, undo: (() => void)[]): void {
  let { value, writable, configurable, get: earlier } = Object.getOwnPropertyDescriptor(holder, key)!;
  const watched = earlier && getters.get(earlier);
  if (watched?.holder === holder) watched.reports.set(record, report); // a set gives a record another slot, or puts its object in a second one
  if (!writable || !configurable) return;
  const store = (target: object, member: unknown) => Reflect.defineProperty(target, key, { value: member, writable: true, enumerable: true, configurable: true });
  const [get, watch] = [() => value, { holder, reports: new Map([[record, report]]) }];
  function set(this: object, member: unknown): void {
    // An object with only accessors is frozen as soon as it is sealed, so nothing tells the two apart.
    if (Object.isFrozen(this)) throw new TypeError(`cannot assign ${key}, since its record was frozen or sealed after a tool's call: set a changed copy`);
    if (!store(this, member)) value = member; // the object has been sealed since
    if (this === holder) watch.reports.forEach((each) => each()); // and not an object that inherits from it, or has copied its accessors
  }
  getters.set(get, watch);
  Object.defineProperty(holder, key, { get, set });
  undo.push(() => Object.getOwnPropertyDescriptor(holder, key)?.get === get && store(holder, value));
}
