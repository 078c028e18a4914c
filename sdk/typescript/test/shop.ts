// What the tests that run against the shop share. testInShop in sdk/scenarios starts its cluster.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { z } from "zod";
import { App, type AppConfig, type Handle, type Status, type Tx } from "../src/index.js";

export const maxWaitMs = 120_000;
export const gateways = process.env.GATEWAYS!.split(",");
export const unique = () => `w${randomUUID().replaceAll("-", "")}`;
export const held = { dedupe: "key" as const, keyLifetimeMs: 86_400_000, resources: [], neverRefuses: true };
export const erasable = { dedupe: "key" as const, keyLifetimeMs: 86_400_000, resources: [], undoLeavesTrace: false };

/** Makes an app that stops with a test, or else with its file. */
export function makeApp(t?: TestContext, config?: AppConfig): App {
  const app = new App({ gateways, signal: AbortSignal.timeout(maxWaitMs), ...config });
  (t ?? { after }).after(() => app.stop());
  return app;
}

/** Runs a closure as a transactional function. */
export function inFunction<T>(tx: Tx, fn: (tx: Tx) => T): Promise<Awaited<T>> {
  return new App().transactional("inner", z.void(), fn)(tx);
}

export async function until(done: () => unknown): Promise<void> {
  for (const deadline = Date.now() + maxWaitMs; !(await done()); await sleep(10)) assert.ok(Date.now() < deadline, `still waiting for ${String(done)}`);
}

export async function expectEffects(order: string, want: string[]): Promise<void> {
  const made = async () => (await (await fetch(`${process.env.SHOP}/effects/${order}`)).json()) as string[];
  await until(async () => (await made()).length >= want.length);
  assert.deepEqual(await made(), want);
}

export async function paused(handle: Handle<unknown>): Promise<Status> {
  const status = await handle.status(maxWaitMs);
  assert.equal(status.state, "PAUSED", status.reason);
  return status;
}

export async function post(method: string, body: object): Promise<any> {
  return (await fetch(`http://${gateways[0]}/v1/${method}`, { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body) })).json();
}

/** Runs a workflow whose first run is made stale after fn has returned, and resolves with what fn returned in the repair. */
export async function repaired<T>(app: App, fn: (tx: Tx) => Promise<T>): Promise<T> {
  const key = unique();
  const { value, repairs } = await app.run(async (tx) => {
    const result = await fn(tx);
    await staleRead(app, tx, key);
    return result;
  });
  assert.equal(repairs, 1);
  return value;
}

/** Reads 10 in a workflow's first run, and 20 in the repair that this causes. */
export async function staleRead(app: App, tx: Tx, key: string): Promise<number> {
  const value = await tx.call<number>("get", { key });
  if (value === 10) await (await app.client()).run({ id: unique() }, (other) => other.call("put", { key, value: 20 }));
  await tx.call("put", { key, value: 0 });
  return value;
}
