// Wraps age's file key for a round: GAMES.md, section 3.
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { Fr, type G1, type G2, g2, h, pairing, pointG1, pointG2 } from "../beacon/curve.js";
import { concat, cut, equal, fromHex, hash, toHex, u8, u64 } from "../bytes.js";
import { check } from "../errors.js";
import { labelBytes } from "../label.js";

/** All that a file is bound to. Byte strings are hexadecimal. */
export interface Target {
  readonly chain: string;
  readonly round: number;
  readonly v: string;
  readonly labelHash: string;
}

export const hashLabel = (label: string) => toHex(hash("lock-label", labelBytes("label", label)));

export const argumentsOf = ({ round, chain, labelHash }: Target) => ["tallyglass", String(round), chain, labelHash];

const contextOf = (t: Target) => concat(fromHex(t.chain), u64(t.round), fromHex(t.v), fromHex(t.labelHash));

/** The sender's scalar follows from what it encrypts, as Fujisaki and Okamoto have it. */
function ephemeral(context: Uint8Array, secret: Uint8Array): bigint {
  return bytesToNumberBE(concat(...[0, 1].map((half) => hash("lock-scalar", context, secret, u8(half))))) % Fr.ORDER;
}

/** Hides a secret under e(p, q), or uncovers it. */
function mask(context: Uint8Array, u: Uint8Array, p: G1, q: G2, secret: Uint8Array): Uint8Array {
  return hash("lock-mask", context, u, pairing(p, q)).map((byte, i) => byte ^ secret[i]);
}

/** The stanza's body, for 16 random bytes and the file key. */
export function wrap(target: Target, secret: Uint8Array): Uint8Array {
  const context = contextOf(target);
  const t = ephemeral(context, secret);
  const u = g2().multiply(t).encode();
  return concat(u, mask(context, u, h().multiply(t), pointG2(fromHex(target.v), "the round's key"), secret));
}

/** The file key. */
export function unwrap(target: Target, opening: string, body: Uint8Array): Uint8Array {
  check(body.length === 128, "the stanza has the wrong length");
  const [context, [u, masked]] = [contextOf(target), cut(body, 96)];
  const secret = mask(context, u, pointG1(fromHex(opening), "the opening"), pointG2(u, "U"), masked);
  // Only one who knew the secret could have made U for this context.
  check(equal(u, g2().multiply(ephemeral(context, secret)).encode()), "the stanza was not made for this round's key");
  return secret.slice(16);
}
