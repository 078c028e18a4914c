const startsPerTurn = 32;

let started = 0; // in this turn of the event loop, by any client
const waiting: (() => void)[] = [];

/**
 * Lets only a few attempts start in each turn of the event loop. It returns what to wait for, unless this one may start at once.
 * So a process that is given more than its core can do keeps the excess here, where it costs nothing. Otherwise:
 *
 *     every new attempt starts, and the gateway has room for them     one turn takes seconds, and no heartbeat is sent in it
 *     the lease expires, and all its attempts abort                   they start again
 */
export function turnToStart(): Promise<void> | undefined {
  if (started >= startsPerTurn) return new Promise((start) => waiting.push(start));
  if (started === 0) setImmediate(nextTurn);
  started++;
  return undefined;
}

function nextTurn(): void {
  const due = waiting.splice(0, startsPerTurn);
  started = due.length;
  if (started > 0) setImmediate(nextTurn);
  for (const start of due) start();
}
