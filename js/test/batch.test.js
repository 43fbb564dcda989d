import assert from "node:assert/strict";
import { test } from "node:test";
import { allOpen } from "../dist/beacon/batch.js";
import { Fr, g2, h, onCurve } from "../dist/beacon/curve.js";
import { toHex } from "../dist/bytes.js";
import { atOnce } from "../dist/steps.js";

/** A point whose order divides the cofactor. The library's own product assumes a point of the group. */
function torsion(group, size) {
  for (let x = 1; ; x++) {
    const bytes = new Uint8Array(size);
    [bytes[0], bytes[size - 1]] = [0x80, x];
    try {
      const point = onCurve(group, bytes, "it");
      const step = (sum, bit) => (bit === "1" ? sum.add(sum).add(point) : sum.add(sum));
      return [...Fr.ORDER.toString(2)].slice(1).reduce(step, point);
    } catch {
      // Only half of all x are on the curve.
    }
  }
}

// The larger batch tests the groups by sums of subsets.
for (const count of [2, 170]) {
  test(`a batch of ${count} openings is as strict as single checks`, () => {
    const good = [{ opening: h(), v: g2() }];
    while (good.length < count) good.push({ opening: good.at(-1).opening.add(h()), v: good.at(-1).v.add(g2()) });
    const encode = ({ opening, v }) => ({ opening: toHex(opening.encode()), v: toHex(v.encode()) });
    const middle = good.slice(1, -1).map(encode);
    const passes = (first, last) => atOnce(allOpen([encode(first), ...middle, encode(last)]));
    const [first, last] = [good[0], good.at(-1)];
    assert.ok(passes(first, last));
    const shifts = [
      ["opening", h()],
      ["opening", torsion("G1", 48)],
      ["v", torsion("G2", 96)],
    ];
    for (const [part, shift] of shifts) {
      const shifted = (pair, by) => ({ ...pair, [part]: pair[part].add(by) });
      assert.ok(!passes(first, shifted(last, shift)), part);
      assert.ok(!passes(shifted(first, shift), shifted(last, shift.negate())), `${part}, with errors that cancel`);
    }
    const identity = { opening: h().add(h().negate()), v: g2().add(g2().negate()) };
    assert.ok(!passes(first, identity), "the identity, which would open itself");
  });
}
