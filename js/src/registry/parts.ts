// The Merkle tree of a batch. REGISTRY.md has the formats.
import { fromHex, hash, toHex } from "../bytes.js";
import type { Claim } from "./claim.js";

const ZEROS = new Uint8Array(32);

export class PartTree {
  readonly #levels: Uint8Array[][] = [];
  readonly root: Uint8Array;

  constructor(level: Uint8Array[]) {
    while (level.length > 1) {
      const below = level;
      this.#levels.push(below);
      const parent = (_: unknown, i: number) => hash("part-node", below[2 * i], below[2 * i + 1] ?? ZEROS);
      level = Array.from({ length: Math.ceil(below.length / 2) }, parent);
    }
    this.root = level[0];
  }

  path(part: number): string[] {
    return this.#levels.map((level, k) => toHex(level[(part >> k) ^ 1] ?? ZEROS));
  }
}

/** The depth follows from the claim's count. If the path gave it, one position could hold a leaf at each of two depths. */
export function holdsPart(
  { count, root }: Pick<Claim, "count" | "root">,
  part: number,
  leaf: Uint8Array,
  path: readonly string[],
): boolean {
  if (part >= count || path.length !== 32 - Math.clz32(count - 1)) return false;
  const climb = (node: Uint8Array, partner: string, k: number) =>
    (part >> k) & 1 ? hash("part-node", fromHex(partner), node) : hash("part-node", node, fromHex(partner));
  return toHex(path.reduce(climb, leaf)) === root;
}
