// The part of a plan that goes on the chain. REGISTRY.md has the formats.
import { concat, cut, hash, readU64, toHex, view } from "../bytes.js";
import { ID_SIZE, idText } from "./id.js";

export const CLAIM_SIZE = 192;
export const NUMBERS_SIZE = 44;
/** The terms are the start of a claim, and all that its ID fixes. The rest describes the list. */
const TERMS_SIZE = 116;

/** A plan as the chain holds it. Byte strings are lower-case hexadecimal. */
export interface Claim {
  readonly id: string;
  /** It is the plan's hash too. */
  readonly hash: string;
  readonly organiser: string;
  /** How many rounds after the earliest one the draw is. */
  readonly wait: number;
  /** A salted hash of the name and the title, which may begin with some of the rules. */
  readonly label: string;
  /** The method and its numbers, still encoded. */
  readonly numbers: string;
  /** The list's root, the hash of its layout, its count and its weight. They are zero if there is no list. */
  readonly root: string;
  readonly layout: string;
  readonly count: number;
  readonly weight: number;
}

export function readClaim(chain: Uint8Array, bytes: Uint8Array): Claim {
  const fields = cut(bytes, 32, 4, 4, 32, NUMBERS_SIZE, 32, 32, 4, 8);
  const [organiser, minute, wait, label, numbers, root, layout, count, weight] = fields;
  const id = concat(minute, hash("draw-id", chain, bytes.subarray(0, TERMS_SIZE))).subarray(0, ID_SIZE);
  return Object.freeze({
    id: idText(id),
    hash: toHex(hash("claim", chain, bytes)),
    organiser: toHex(organiser),
    wait: view(wait).getUint32(0),
    label: toHex(label),
    numbers: toHex(numbers),
    root: toHex(root),
    layout: toHex(layout),
    count: view(count).getUint32(0),
    weight: readU64(weight),
  });
}
