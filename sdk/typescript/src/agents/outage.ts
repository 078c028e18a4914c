// A provider's passing failure is retried inside its step, so that the attempt's charges stand. After a minute it is an outage.
import { setTimeout as sleep } from "node:timers/promises";
import { jitter } from "../context.js";
import { describe, SluiceError } from "../errors.js";

const patienceMs = 60_000;
const [firstBackoffMs, maxBackoffMs] = [500, 8000];
const lostConnection = /^(ECONN(RESET|REFUSED|ABORTED)|EPIPE|ETIMEDOUT|EAI_AGAIN|E(HOST|NET)UNREACH|UND_ERR_(SOCKET|\w+_TIMEOUT))$/;

/** Calls ask until it succeeds. mayRetry is false once a part of a response has been passed on. */
export async function persistently<T>(ask: () => Promise<T>, signal: AbortSignal, mayRetry = () => true): Promise<T> {
  let deadline;
  for (let backoffMs = firstBackoffMs; ; backoffMs = Math.min(2 * backoffMs, maxBackoffMs)) {
    try {
      return await ask();
    } catch (error) {
      const passing = causesOf(error).findLast(mayPass);
      if (!passing || signal.aborted) throw error;
      const askedMs = retryAfterMs(passing.responseHeaders);
      const waitMs = Math.max(askedMs, jitter(backoffMs));
      deadline ??= performance.now() + patienceMs;
      if (!mayRetry() || performance.now() + waitMs > deadline) {
        throw Object.assign(new SluiceError("UNAVAILABLE", `the model's provider is unavailable: ${describe(error)}`, true, askedMs), { cause: error });
      }
      await sleep(waitMs, undefined, { signal });
    }
  }
}

function causesOf(error: any): any[] {
  const chain = new Set<unknown>();
  for (; error && !chain.has(error); error = error.cause) chain.add(error);
  return [...chain];
}

function mayPass({ statusCode, isRetryable, code }: { statusCode?: number; isRetryable?: boolean; code?: unknown }): boolean {
  if (statusCode === undefined) return isRetryable === true || lostConnection.test(String(code));
  return statusCode === 408 || statusCode === 429 || statusCode >= 500;
}

/** Retry-After is a number of seconds or a date, and OpenAI also sends milliseconds. */
function retryAfterMs(headers: Record<string, string> = {}): number {
  const after = headers["retry-after"];
  const ms = [Number(headers["retry-after-ms"]), 1000 * Number(after), Date.parse(after) - Date.now()].find((each) => each >= 0);
  return Math.ceil(Math.min(ms ?? 0, 3_600_000));
}
