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

/** The levels of an epoch's Merkle tree, from the V of each of its rounds. The last holds only the root. */
export function epochTree({ B, depth }: Params, epoch: number, vs: Uint8Array[]): Uint8Array[][] {
  const leaf = (_: unknown, j: number) => (j < B ? leafHash(epoch * B + j + 1, vs[j]) : new Uint8Array(32));
  const levels = [Array.from({ length: 2 ** depth }, leaf)];
  for (let k = 0; k < depth; k++) {
    const below = levels[k];
    levels.push(Array.from({ length: below.length / 2 }, (_, i) => hash("node", below[2 * i], below[2 * i + 1])));
  }
  return levels;
}

export const epochRoot = (params: Params, epoch: number, vs: Uint8Array[]): Uint8Array =>
  epochTree(params, epoch, vs)[params.depth][0];
