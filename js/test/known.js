import assert from "node:assert/strict";

/**
 * Marks a test as showing the open bug with this ID, which the README's known issues must list:
 *
 *     test("a round comes within 5 s", knownBug("X1", /waited \d+ ms/, async (t) => { … }));
 *
 * The test passes only if its body throws an error whose message matches the symptom. So it turns red once the bug
 * is fixed, and also if it breaks for another reason. Node's own `todo` would stay green in both cases.
 */
export function knownBug(id, symptom, body) {
  return async (t) => {
    try {
      await body(t);
    } catch (error) {
      if (symptom.test(error.message)) return t.diagnostic(`bug ${id} still shows, as expected: ${error.message}`);
      throw new Error(`the test of bug ${id} failed, but not with ${symptom}`, { cause: error });
    }
    assert.fail(`bug ${id} no longer shows: remove this mark, and its line in the README's known issues`);
  };
}
