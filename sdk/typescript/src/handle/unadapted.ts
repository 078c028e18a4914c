// Finds an agent of the Vercel AI SDK whose tool has captured a workflow's tx. Without the adapter nothing would tell whether it finishes.
// That SDK tells its global integrations of each call of a tool, so this needs no import of it, and costs nothing while no tool runs.
// A function is known by where it starts, which is learned from a stack, since a bundler changes names and paths.
const maxFrames = 100;
const runnerDepth = 3; // a listener is awaited by the SDK's list of listeners, by its notify, and by the function that runs the tool
let running = 0; // the calls of tools in this process
let ours: string | undefined; // onSluicesBehalf
const runners = new Set<string>(); // one for each copy of the SDK

async function onToolCallStart(): Promise<void> {
  running++;
  ours = await onSluicesBehalf(() => ours ?? startOf(callers()[1])); // what follows an await has the asynchronous stack
  const runner = callers().at(runnerDepth);
  if (runner) runners.add(startOf(runner));
}

const globals = globalThis as { AI_SDK_TELEMETRY_INTEGRATIONS?: object[] };
(globals.AI_SDK_TELEMETRY_INTEGRATIONS ??= []).push({ onToolCallStart, onToolCallFinish: () => void running-- });

/** Marks the code that fn runs, and whatever that awaits, as Sluice's own to answer for. */
export async function onSluicesBehalf<T>(fn: () => T): Promise<Awaited<T>> {
  return await fn(); // the await keeps this function in the asynchronous stack
}

/** Reports whether the nearest that waits for the calling code is such a tool, and not onSluicesBehalf. */
export function isInAnUnadaptedTool(): boolean {
  for (const caller of running > 0 ? callers() : []) {
    const start = startOf(caller);
    if (start === ours || runners.has(start)) return start !== ours;
  }
  return false;
}

/** Lists the asynchronous stack, from the function that calls this. It leaves out Node's own frames. */
function callers(): NodeJS.CallSite[] {
  return framesBeyond(callers).filter((site) => !site.getFileName()?.startsWith("node:"));
}

function startOf(site: NodeJS.CallSite): string {
  return `${site.getFileName()}:${site.getEnclosingLineNumber()}:${site.getEnclosingColumnNumber()}`;
}

/** Returns the frames that have called or await fn, and so none if fn is not on the stack. The program's own settings for stacks do not count. */
export function framesBeyond(fn: (...args: never[]) => unknown): NodeJS.CallSite[] {
  const saved = { stackTraceLimit: Error.stackTraceLimit, prepareStackTrace: Reflect.get(Error, "prepareStackTrace") };
  Object.assign(Error, { stackTraceLimit: maxFrames, prepareStackTrace: (_: Error, sites: NodeJS.CallSite[]) => sites });
  try {
    const probe = { stack: [] as NodeJS.CallSite[] };
    Error.captureStackTrace(probe, fn);
    return probe.stack;
  } finally {
    Object.assign(Error, saved);
  }
}
