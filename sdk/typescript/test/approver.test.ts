import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { Approver } from "../src/index.js";

test("an approver takes its token from the environment", async (t) => {
  const tokens: unknown[] = [];
  const server = createServer((request, response) => {
    tokens.push(request.headers.authorization);
    response.setHeader("Connection", "close").end("{}");
  }).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const gateway = `127.0.0.1:${(server.address() as AddressInfo).port}`;
  process.env.SLUICE_TOKEN = "finance";
  for (const token of [undefined, "given"]) assert.deepEqual(await new Approver({ gateway, token }).pending(), []);
  assert.deepEqual(tokens, ["Bearer finance", "Bearer given"]);
});
