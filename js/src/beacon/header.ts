// SPEC.md, section 4.
import { cut, hash, readU64, toHex, u64 } from "../bytes.js";
import type { Params } from "./genesis.js";

export const HEADER_SIZE = 296;

export function readHeader(bytes: Uint8Array) {
  const fields = cut(bytes, 32, 8, 32, 32, 32, 32, 32, 32, 32);
  const [chain, epoch, committee, next, previous, root, commitments, shares, certificates, claims] = fields;
  const committees = { committee: toHex(committee), next: toHex(next) };
  const hashes = { previous, root, commitments, shares, certificates, claims };
  return { bytes, chain, epoch: readU64(epoch), ...committees, ...hashes };
}

export type Header = ReturnType<typeof readHeader>;

export const leafHash = (round: number, v: Uint8Array) => hash("leaf", u64(round), v);

/** The Merkle root of an epoch, from the V of each of its rounds. */
export function epochRoot({ B, depth }: Params, epoch: number, vs: Uint8Array[]): Uint8Array {
  const node = (first: number, size: number): Uint8Array => {
    if (size > 1) return hash("node", node(first, size / 2), node(first + size / 2, size / 2));
    return first < B ? leafHash(epoch * B + first + 1, vs[first]) : new Uint8Array(32);
  };
  return node(0, 2 ** depth);
}
