import assert from "node:assert/strict";
import { test } from "node:test";
import { Machine } from "../dist/client/feeds.js";
import { vectors } from "./vectors.js";

// The transcripts leave out fields that are zero, false or empty.
const whole = (event) => ({ mirror: 0, round: 0, ...event });
const brief = (action) => Object.fromEntries(Object.entries(action).filter(([, value]) => value));

for (const { config, steps } of vectors("clients/feeds")) {
  test(`the rules for following do what Go's do, with ${JSON.stringify(config)}`, () => {
    const machine = new Machine(config);
    for (const { at, event, actions = [], wake } of steps) {
      const got = machine.step(at, whole(event));
      assert.deepEqual([got.actions.map(brief), got.wake], [actions.map(brief), wake], `at ${at}`);
    }
  });
}
