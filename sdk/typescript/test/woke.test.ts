// What a stage is told, and what counts as having read it.
import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { Ending_State, WokeSchema } from "../src/gen/sluice_pb.js";
import { Woke } from "../src/link/woke.js";

const told = create(WokeSchema, {
  effects: [{ name: "insert", state: Ending_State.DONE, resultUnknown: true }, { name: "book", state: Ending_State.FAILED }],
});

test("an answer that was not kept is an error", () => {
  assert.throws(() => new Woke(told, () => {}).answer("insert"), /keeps none/);
});

test("only a look at a failed call counts as reading of it", () => {
  let looks = 0;
  const woke = new Woke(told, () => looks++);
  assert.deepEqual([woke.timedOut, woke.refused("insert"), looks], [false, false, 0]);
  assert.deepEqual([woke.refused("book"), woke.refused(), woke.effects.length, looks], [true, true, 2, 3]);
});

test("a stage knows another version of a function", () => {
  assert.equal(new Woke(told, () => {}).refused({ tool: "book-v2" }), true);
});
