// The curve library against a second one, which is written in plain JavaScript, on what the vectors are too few for.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import * as curve from "../dist/beacon/curve.js";

const { Fp, Fp2, Fr } = bls.fields;
const hex = (bytes) => Buffer.from(bytes).toString("hex");
const noise = (seed, size) => createHash("shake256", { outputLength: size }).update(String(seed)).digest();
const number = (seed) => BigInt("0x" + hex(noise(seed, 64)));
const bytesOf = (...numbers) => Buffer.from(numbers.map((x) => x.toString(16).padStart(96, "0")).join(""), "hex");

const groups = [
  { name: "G1", Point: bls.G1.Point, decode: curve.pointG1, field: Fp, xOf: (x) => x, parts: (x) => [x] },
  {
    name: "G2",
    Point: bls.G2.Point,
    decode: curve.pointG2,
    field: Fp2,
    xOf: (x) => ({ c0: x, c1: Fp.sqr(x) }),
    parts: (x) => [x.c1, x.c0],
  },
];

function attempt(run) {
  try {
    return run();
  } catch {
    return undefined;
  }
}

/** Multiplies by a number of any size, on the whole curve. */
function times(point, k) {
  let sum = point.subtract(point);
  for (const bit of k.toString(2)) sum = bit === "1" ? sum.double().add(point) : sum.double();
  return sum;
}

for (const { name, Point, decode, field, xOf, parts } of groups) {
  const multiple = (seed) => Point.BASE.multiplyUnsafe(number(seed) % Fr.ORDER);

  test(`both libraries take the same bytes for points of ${name}`, () => {
    const { b, h: cofactor } = Point.CURVE();
    const inside = Array.from({ length: 12 }, (_, i) => multiple(i));
    const outside = Array.from({ length: 8 }, (_, i) => xOf(number(i) % Fp.ORDER)).flatMap((x) => {
      const y = attempt(() => field.sqrt(field.add(field.pow(x, 3n), b)));
      return y ? [Point.fromAffine({ x, y })] : [];
    });
    // Points whose order is a power of one small prime, which a fast test of the subgroup is likeliest to miss.
    const primes = [3n, 11n, 13n, 23n, 2713n, 10177n, 11953n].filter((p) => cofactor % p === 0n);
    const without = (n, p) => (n % p === 0n ? without(n / p, p) : n);
    const small = primes.flatMap((p) => outside.map((point) => times(point, Fr.ORDER * without(cofactor, p))));
    const torsion = small.filter((point) => !point.is0());
    assert.ok(torsion.length >= primes.length);

    const points = [...inside, ...outside, ...torsion, ...torsion.map((point) => point.add(inside[0]))];
    const xs = points.map((point) => parts(point.toAffine().x));
    const unreduced = xs.slice(0, inside.length).flatMap((x) => x.map((part, i) => x.with(i, part + Fp.ORDER)));
    const edges = [0n, 1n, 2n, Fp.ORDER - 1n, Fp.ORDER].flatMap((x) => [xs[0].map(() => x), xs[0].with(0, x)]);
    let accepted = 0;
    for (const x of [...xs, ...unreduced, ...edges]) {
      for (const flags of [0x00, 0x20, 0x40, 0x80, 0xa0, 0xc0, 0xe0]) {
        const bytes = bytesOf(...x);
        bytes[0] |= flags;
        const theirs = (bytes[0] & 0xc0) === 0x80 ? attempt(() => Point.fromBytes(bytes).toHex()) : undefined;
        const ours = attempt(() => hex(decode(bytes, "it").encode()));
        assert.equal(ours, theirs, hex(bytes));
        if (ours) accepted++;
      }
    }
    assert.equal(accepted, 2 * inside.length);
  });

  test(`a weighted sum in ${name} is right at every length, with repeats, opposites and the identity`, () => {
    const point = decode(Point.BASE.toBytes(), "it");
    const logarithms = [1n, 1n, Fr.ORDER - 1n, 0n, 5n];
    const multiples = logarithms.map((k) => point.multiply(k));
    assert.equal(hex(multiples[3].encode()), "c0".padEnd(2 * point.encode().length, "0"));
    for (const length of [1, 2, 3, 4, 17, 33, 127, 128, 256, 257, 3000]) {
      const weights = Array.from({ length }, (_, i) => (i % 7 === 6 ? 0n : number(i >> 2) % Fr.ORDER));
      const points = weights.map((_, i) => multiples[i % 5]);
      const total = weights.reduce((sum, weight, i) => sum + weight * logarithms[i % 5], 0n) % Fr.ORDER;
      assert.equal(hex(curve.combine(points, weights).encode()), Point.BASE.multiplyUnsafe(total).toHex());
    }
  });
}

test("both libraries hash to the same points", () => {
  for (const size of [0, 1, 32, 55, 56, 64, 264]) {
    const DST = "tallyglass/v1/certificate/BLS12381G1_XMD:SHA-256_SSWU_RO_";
    const message = noise(size, size);
    assert.equal(hex(curve.hashToG1("certificate", message).encode()), bls.G1.hashToCurve(message, { DST }).toHex());
  }
});

test("the identity pairs to 1, and nothing else does", () => {
  const [p, q] = [curve.g1(), curve.g2()];
  const [zero1, zero2] = [p.multiply(0n), q.multiply(0n)];
  assert.ok(curve.pairs(zero1, curve.loop(zero1, q), curve.loop(p, zero2)));
  assert.ok(curve.pairs(p.multiply(6n), curve.loop(p.multiply(2n), q.multiply(3n))));
  assert.ok(!curve.pairs(p, curve.loop(p, zero2)));
  assert.ok(!curve.pairs(zero1, curve.loop(p, q)));
});

// The library picks its routines by the sizes of numbers and of sums, and the build leaves out those that it never picks.
test("scalars of every length, and sums of every order of size, give the right point", () => {
  for (const { Point, decode } of groups) {
    const base = decode(Point.BASE.toBytes(), "the base");
    const times = (scalar) => hex(Point.BASE.multiplyUnsafe(scalar % Fr.ORDER).toBytes());
    const scalars = Array.from({ length: 256 }, (_, i) => (number(i) % 2n ** BigInt(i)) + 2n ** BigInt(i));
    const products = scalars.map((scalar) => base.multiply(scalar));
    const total = scalars.reduce((a, b) => a + b);
    assert.equal(hex(curve.sum(products).encode()), times(total));
    for (const count of [1, 2, 3, 4, 8, 16, 17, 32, 33, 64, 127, 128, 256]) {
      const weights = scalars.slice(-count).reverse();
      const expected = weights.reduce((sum, weight, i) => sum + weight * scalars[i], 0n);
      assert.equal(hex(curve.combine(products.slice(0, count), weights).encode()), times(expected));
    }
    assert.ok(base.multiply(0n).isIdentity() && curve.combine([base, base], [1n, Fr.ORDER - 1n]).isIdentity());
  }
});
