// SPEC.md, section 4: the check of many certificates in one equation.
import { concat } from "../bytes.js";
import { hasCode } from "../errors.js";
import { type CertificateKey, openCertificate } from "./committee.js";
import { combine, type G1, type G2, hashToG1, type Loop, pairs, randomWeights, sum } from "./curve.js";
import { call } from "./mcl.js";

/** A header's bytes, with a certificate of the right size and the keys of its committee. */
export interface Signed {
  readonly header: Uint8Array;
  readonly certificate: Uint8Array;
  readonly keys: readonly CertificateKey[];
}

/** So many pairs fit on mcl's stack, beside their lines. */
const LOOPS = 16;

/** The product of some Miller loops, which share their squarings. */
function jointLoop(ps: G1[], qs: G2[]): Loop {
  const [left, right] = [ps, qs].map((points) => concat(...points.map(({ raw }) => raw)));
  return { loop: call("mclBn_millerLoopVec", 576, left, right, ps.length).output };
}

/** The sum of a committee's keys, from that of the one before. Most of their keys are the same. */
function totalOf(keys: readonly CertificateKey[], before?: { keys: readonly CertificateKey[]; total: G2 }): G2 {
  if (!before) return sum(keys.map((key) => key.point()));
  const gone = new Set(before.keys);
  const come = keys.filter((key) => !gone.delete(key)).map((key) => key.point());
  return sum([before.total, ...come, ...[...gone].map((key) => key.point().negate())]);
}

const LAMBDA = 0xd201000000010000n ** 2n - 1n;

/** Weights a + bλ, with 64 bits in each of a and b. The library multiplies by λ with a cheap map, which halves their cost. */
const splitWeights = (count: number) => randomWeights(count).map((w) => BigInt.asUintN(64, w) + (w >> 64n) * LAMBDA);

/** Whether a quorum signed each header, as single checks would find. It does not say which one is false. */
export function allSigned(all: readonly Signed[]): boolean {
  const [signatures, hashed, joint, weights] = [[] as G1[], [] as G1[], [] as G2[], splitWeights(all.length)];
  try {
    let before;
    for (const [i, { header, certificate, keys }] of all.entries()) {
      const { signers, point } = openCertificate(certificate, keys.length);
      // A third of the keys do not sign, so taking those away is half the work of adding the others.
      const [total, signing]: [G2, Set<number>] = [totalOf(keys, before), new Set(signers)];
      const absent = keys.filter((_, member) => !signing.has(member)).map((key) => key.point());
      before = { keys, total };
      joint.push(total.add(sum(absent).negate()));
      signatures.push(point);
      hashed.push(hashToG1("certificate", header).multiply(weights[i]));
    }
  } catch (error) {
    if (hasCode(error, "invalid")) return false;
    throw error;
  }
  if (joint.some((key) => key.isIdentity())) return false;
  const loops: Loop[] = [];
  for (let at = 0; at < all.length; at += LOOPS)
    loops.push(jointLoop(hashed.slice(at, at + LOOPS), joint.slice(at, at + LOOPS)));
  return pairs(combine(signatures, weights), ...loops);
}

/** What checks a batch for a client, and how many certificates that may hold. Node's entry point has threads do it. */
export const certifier = { most: 16, allSigned: allSigned as (all: readonly Signed[]) => boolean | Promise<boolean> };
