// The curves of SPEC.md, section 1. No secret outlives one check or one lock, so all of this may take variable time.
import { Field } from "@noble/curves/abstract/modular.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberBE, bytesToNumberLE, numberToBytesBE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { chunks, concat, equal, fromHex, hash, utf8 } from "../bytes.js";
import { check, invalid } from "../errors.js";
import type { Steps } from "../steps.js";
import { call, query } from "./mcl.js";

export type Group = "G1" | "G2";
export type G1 = Point<"G1">;
export type G2 = Point<"G2">;
export type EdKey = typeof ed25519.Point.BASE;

const ORDER = 0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001n;
// This mark, and that of edBase, let a bundler leave the library's arithmetic out of a watcher.
export const Fr = /* @__PURE__ */ Field(ORDER);

/** The bytes of an encoded point, and of each kind of value in mcl's memory. */
const ENCODED = { G1: 48, G2: 96 };
const SIZE = { Fr: 32, G1: 144, G2: 288, GT: 576 };

const toFr = (value: bigint) => call("mclBnFr_setBigEndianMod", SIZE.Fr, numberToBytesBE(value, 32), 32).output;

/** A point of the prime-order group, unless it comes from onCurve. Only a computed one can be the identity. */
export class Point<G extends Group> {
  constructor(
    readonly group: G,
    readonly raw: Uint8Array,
  ) {}

  #apply(operation: string, ...args: Uint8Array[]): Point<G> {
    return new Point(this.group, call(`mclBn${this.group}_${operation}`, SIZE[this.group], this.raw, ...args).output);
  }

  add(other: Point<G>): Point<G> {
    return this.#apply("add", other.raw);
  }

  negate(): Point<G> {
    return this.#apply("neg");
  }

  multiply(scalar: bigint): Point<G> {
    return this.#apply("mul", toFr(scalar));
  }

  isIdentity(): boolean {
    return query(`mclBn${this.group}_isZero`, this.raw) === 1;
  }

  isInGroup(): boolean {
    return query(`mclBn${this.group}_isValidOrder`, this.raw) === 1;
  }

  encode(): Uint8Array {
    const size = ENCODED[this.group];
    return call(`mclBn${this.group}_serialize`, size, size, this.raw).output;
  }
}

function decode<G extends Group>(group: G, bytes: Uint8Array, what: string): Point<G> {
  // The library tests range, curve and subgroup, but it allows the identity.
  const { output, returned } = call(`mclBn${group}_deserialize`, SIZE[group], bytes, bytes.length);
  check((bytes[0] & 0xc0) === 0x80 && returned === ENCODED[group], `${what} is not a point of its group`);
  return new Point(group, output);
}

export const pointG1 = (bytes: Uint8Array, what: string): G1 => decode("G1", bytes, what);
export const pointG2 = (bytes: Uint8Array, what: string): G2 => decode("G2", bytes, what);

/** Decodes without the test of the subgroup, which is the costly part. */
export function onCurve<G extends Group>(group: G, bytes: Uint8Array, what: string): Point<G> {
  query(`mclBn_verifyOrder${group}`, 0);
  try {
    return decode(group, bytes, what);
  } finally {
    query(`mclBn_verifyOrder${group}`, 1);
  }
}

/** For a key that has been tested already, by a quorum or by us. */
export const testedG2 = (bytes: Uint8Array, what: string): G2 => onCurve("G2", bytes, what);

export function scalar(bytes: Uint8Array): bigint {
  const value = bytesToNumberBE(bytes);
  check(value < Fr.ORDER, "a scalar is not below the group's order");
  return value;
}

export const hashToScalar = (tag: string, ...parts: Uint8Array[]) => bytesToNumberBE(hash(tag, ...parts)) % Fr.ORDER;

export function hashToG1(tag: string, message: Uint8Array): G1 {
  const dst = utf8(`tallyglass/v1/${tag}/BLS12381G1_XMD:SHA-256_SSWU_RO_`);
  return new Point("G1", call("mclBnG1_hashAndMapToWithDst", SIZE.G1, message, message.length, dst, dst.length).output);
}

/** Constants are made when first needed, so that importing costs little. */
function lazily<T>(make: () => T): () => T {
  let value: T | undefined;
  return () => (value ??= make());
}

const GENERATOR_1 = "97f1d3a73197d7942695638c4fa9ac0fc3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb";
const GENERATOR_2 =
  "93e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e" +
  "024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8";

export const g1 = lazily(() => pointG1(fromHex(GENERATOR_1), "g1"));
export const g2 = lazily(() => pointG2(fromHex(GENERATOR_2), "g2"));
/** The base of every secret. */
export const h = lazily(() => hashToG1("base", new Uint8Array()));

/** The encoding of z·generator − c·point, which a Schnorr proof hashes. */
export function announcement<G extends Group>(generator: Point<G>, z: bigint, point: Point<G>, c: bigint) {
  return generator.multiply(z).add(point.multiply(c).negate()).encode();
}

/** The first half of a pairing, its Miller loop. The second half is done once for a whole equation, by pairs. */
export interface Loop {
  readonly loop: Uint8Array;
}

const one = lazily((): Loop => ({ loop: call("mclBnGT_setInt32", SIZE.GT, 1).output }));

export function loop(p: G1, q: G2): Loop {
  if (p.isIdentity() || q.isIdentity()) return one();
  return { loop: call("mclBn_millerLoop", SIZE.GT, p.raw, q.raw).output };
}

/** The lines of g2's Miller loop, which every equation needs. With them, a loop costs a quarter less. */
const linesOfG2 = lazily(
  () => call("mclBn_precomputeG2", 8 * query("mclBn_getUint64NumToPrecompute"), g2().raw).output,
);

/** Starts the library and makes what every round needs, for a caller that is waiting for the network anyway. */
export function* warmUp(): Steps<void> {
  g2();
  yield;
  linesOfG2();
  yield;
  h();
}

/** Whether e(left, g2) is the product of the pairings on the right. */
export function pairs(left: G1, ...right: Loop[]): boolean {
  let product = one().loop;
  if (!left.isIdentity()) product = call("mclBn_precomputedMillerLoop", SIZE.GT, left.negate().raw, linesOfG2()).output;
  for (const { loop } of right) product = call("mclBnGT_mul", SIZE.GT, product, loop).output;
  return query("mclBnGT_isOne", call("mclBn_finalExp", SIZE.GT, product).output) === 1;
}

/** The value of e(p, q), as GAMES.md writes it. mcl puts the lowest of its six pairs of coefficients first. */
export function pairing(p: G1, q: G2): Uint8Array {
  const value = call("mclBn_finalExp", SIZE.GT, loop(p, q).loop).output;
  return concat(...chunks(call("mclBnGT_serialize", SIZE.GT, SIZE.GT, value).output, 96).reverse());
}

export const sum = <G extends Group>(points: Point<G>[]) => points.reduce((total, point) => total.add(point));

/** So many points and weights fit on mcl's stack, beside what it puts there itself. */
const BATCH = 256;

/** The sum of one or more points, each times its weight. */
export function combine<G extends Group>(points: Point<G>[], weights: bigint[]): Point<G> {
  const { group } = points[0];
  const sums: Point<G>[] = [];
  for (let at = 0; at < points.length; at += BATCH) {
    const batch = points.slice(at, at + BATCH).map(({ raw }) => raw);
    const scalars = concat(...weights.slice(at, at + BATCH).map(toFr));
    const { output } = call(`mclBn${group}_mulVec`, SIZE[group], concat(...batch), scalars, batch.length);
    sums.push(new Point(group, output));
  }
  return sum(sums);
}

export const randomScalar = () => bytesToNumberBE(randomBytes(64)) % Fr.ORDER;

/** Secret weights under which a sum of equations holds, when one of them does not, with probability 2^−128. */
export const randomWeights = (count: number) => Array.from({ length: count }, () => bytesToNumberBE(randomBytes(16)));

export function edKey(bytes: Uint8Array, what: string): EdKey {
  try {
    const key = ed25519.Point.fromBytes(bytes);
    if (equal(key.toBytes(), bytes) && !key.is0() && key.isTorsionFree()) return key;
  } catch {
    // It is no point at all.
  }
  throw invalid(`${what} is not an Ed25519 key`);
}

/** A copy of the base point. The library's own has so large a table that filling it would freeze a page. */
const edBase = /* @__PURE__ */ lazily(() => ed25519.Point.fromAffine(ed25519.Point.BASE.toAffine()).precompute(4));

/** Ed25519 without the cofactor. The library's own verify multiplies by it, and so accepts more. */
export function edVerify(key: EdKey, message: Uint8Array, signature: Uint8Array): boolean {
  const { Fn } = ed25519.Point;
  const r = signature.subarray(0, 32);
  const s = bytesToNumberLE(signature.subarray(32));
  const k = bytesToNumberLE(sha512(concat(r, key.toBytes(), message))) % Fn.ORDER;
  return s < Fn.ORDER && equal(edBase().multiplyUnsafe(s).subtract(key.multiplyUnsafe(k)).toBytes(), r);
}
