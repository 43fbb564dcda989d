import assert from "node:assert/strict";
import { test } from "node:test";
import { Machine } from "../dist/client/hearing.js";
import { vectors } from "./vectors.js";

for (const { role, steps } of vectors("clients/hearing")) {
  test(`the rules of a hearing do what Go's do, with ${JSON.stringify(role)}`, () => {
    const machine = new Machine(role);
    for (const step of steps) {
      // The transcripts leave out fields that are zero, false or empty.
      const { at, call, hearing = 0, source = 0, height = 0, last, committee, hurried, onTime } = step;
      if (call === "begin") assert.equal(machine.begin(at) ? machine.begun : 0, hearing, `at ${at}`);
      else if (call === "answer") machine.answer(hearing, source, committee);
      else if (call === "prove") machine.prove(source, height, last);
      else if (call === "forget") machine.forget(height);
      else {
        const { outcome, left = 0, confirming = [] } = step;
        const verdict = machine.judge({ hearing, height, last, naming: committee, hurried, onTime }, at);
        assert.deepEqual(verdict, { outcome, left, confirming }, `at ${at}`);
      }
    }
  });
}
