// Finds an agent of the Vercel AI SDK whose tool has captured a workflow's tx. Without the adapter nothing would tell whether it finishes.
// That SDK tells its global integrations of each call of a tool, so this needs no import of it, and costs nothing while no tool runs.
const maxFrames = 100;
const toolFrame = /\bexecuteTool \(.*provider-utils/;
let running = 0; // the calls of tools in this process

const globals = globalThis as { AI_SDK_TELEMETRY_INTEGRATIONS?: object[] };
(globals.AI_SDK_TELEMETRY_INTEGRATIONS ??= []).push({ onToolCallStart: () => void running++, onToolCallFinish: () => void running-- });

/** Marks the code that fn runs, and whatever that awaits, as Sluice's own to answer for. */
export async function onSluicesBehalf<T>(fn: () => T): Promise<Awaited<T>> {
  return await fn(); // the await keeps this function in the asynchronous stack
}

/** Reports whether the nearest that waits for the calling code is such a tool, and not onSluicesBehalf. A bundler may hide such a tool. */
export function isInAnUnadaptedTool(): boolean {
  if (running === 0) return false;
  const { stackTraceLimit } = Error;
  Reflect.set(Error, "stackTraceLimit", maxFrames);
  const { stack = "" } = new Error();
  Reflect.set(Error, "stackTraceLimit", stackTraceLimit);
  const nearest = stack.split("\n").find((frame) => frame.includes(`${onSluicesBehalf.name} (`) || toolFrame.test(frame));
  return toolFrame.test(nearest ?? "");
}
