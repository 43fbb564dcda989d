// SPEC.md, section 15: slips and their postmarks.
import { concat, cut, fromHex, hash, toHex, u32, u64 } from "../bytes.js";
import { check, malformed } from "../errors.js";
import type { Lineage } from "./lineage.js";

/** An organiser's batch of numbered tickets for one round. */
export interface Slip {
  readonly organiser: string;
  readonly round: number;
  /** The first ticket's number. */
  readonly first: number;
  readonly count: number;
  readonly root: string;
}

/** The sizes of a certificate, in the smallest committee and the largest. */
const [SHORTEST, LONGEST] = [49, 176];

export function slipBytes({ organiser, round, first, count, root }: Slip): Uint8Array {
  const fits = round >= 1 && round < 2 ** 52 && first < 2 ** 52 && count >= 1 && count <= 2 ** 20;
  check(fits, "the slip's round, first number or count is out of range");
  return concat(fromHex(organiser), u64(round), u64(first), u32(count), fromHex(root));
}

export const slipHash = (chain: string, slip: Slip): Uint8Array => hash("slip", fromHex(chain), slipBytes(slip));

/** Retired keys pass for as long as the lineage lacks their handover, so check again once the round is verified. */
export function checkPostmark(lineage: Lineage, slip: Slip, postmark: Uint8Array): void {
  const { params } = lineage;
  if (postmark.length < 32 + SHORTEST || postmark.length > 32 + LONGEST)
    throw malformed("a postmark has another length");
  const [committee, sum] = cut(postmark, 32);
  const message = concat(slipHash(toHex(params.chain), slip), committee);
  const holder = lineage.find({ chain: params.chain, epoch: params.epochOf(slip.round), committee: toHex(committee) });
  holder.checkSize(sum);
  check(holder.signed("postmark", message, sum), "the members did not postmark this slip");
}
