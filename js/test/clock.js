// Simulated time. It passes only in elapse, so a test measures the client's waits and not this machine.
import assert from "node:assert/strict";
import { beforeEach, mock } from "node:test";

/** Starts each of the tests that follow at this time. */
export function simulateTime(now) {
  mock.method(performance, "now", () => Date.now());
  beforeEach(() => {
    mock.timers.reset();
    mock.timers.enable({ apis: ["setTimeout", "Date"], now });
  });
}

export async function elapse(promise) {
  const start = Date.now();
  let outcome;
  promise.then(
    (value) => (outcome = { value }),
    (error) => (outcome = { error }),
  );
  for (;;) {
    for (let turn = 0; turn < 5; turn++) await new Promise(setImmediate);
    if (outcome) return { ...outcome, took: Date.now() - start };
    assert.ok(Date.now() - start < 120_000, "the call never ended");
    mock.timers.tick(10);
  }
}
