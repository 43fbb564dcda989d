// A lotto's plan reaches the chain only after its closing time, so its stamp cannot show that the ID is older. An
// announcement does: it is a claim of no draw, which holds the hash of the ID. The ID in turn fixes that claim's minute,
// so anybody can look it up.
import type { Chain } from "../beacon/chain.js";
import { concat, fromHex, hash, u32 } from "../bytes.js";
import type { CallOptions, Client } from "../client/client.js";
import { type Claim, CLAIM_SIZE, readClaim } from "../registry/claim.js";
import { closingTime, idBytes, MINUTE } from "../registry/id.js";
import type { Stamp } from "../registry/stamp.js";
import { blockTime, closingGap, lookahead, openMinute } from "../ticket/claims.js";
import { aheadIn } from "./label.js";

/** The bytes of the announcement that a claim's ID names, if it names one. */
export function announcementBytes({ id, organiser, label }: Claim): Uint8Array | undefined {
  const [ahead, minute] = [aheadIn(label), +closingTime(id) / MINUTE];
  if (ahead === 0 || ahead > minute) return undefined;
  const start = concat(fromHex(organiser), u32(minute - ahead), u32(0), hash("announcement", idBytes(id)));
  return concat(start, new Uint8Array(CLAIM_SIZE - start.length));
}

/** The ID under which a claim's draw may have been announced. */
export function announcementOf(chain: string, claim?: Claim): string | undefined {
  const bytes = claim && announcementBytes(claim);
  return bytes && readClaim(fromHex(chain), bytes).id;
}

/** The time by which the chain held a draw's ID, if that was by its closing time. Both stamps must be verified. */
export function announcedAt(chain: Chain, stamp: Stamp, announcement?: Stamp): Date | undefined {
  if (!announcement?.claim || announcement.id !== announcementOf(chain.hash, stamp.claim)) return undefined;
  const due = chain.due(announcement.round!);
  return due <= closingTime(stamp.id) ? due : undefined;
}

/** The stamp that shows a draw's ID to be older than its closing time, for `run`, if the servers have one. */
export async function findAnnouncement(
  client: Client,
  stamp: Stamp,
  options?: CallOptions,
): Promise<Stamp | undefined> {
  const id = announcementOf(client.chain.hash, stamp.claim);
  const found = id === undefined ? undefined : await client.stamp(id, options);
  return announcedAt(client.chain, stamp, found) && found;
}

/** The `ahead` of a plan that is announced now, or 0 if it closes too soon for that. */
export function minutesAhead(chain: Chain, closes: Date, now = Date.now()): number {
  const isTooSoon = +closes < now + lookahead(chain) + closingGap(chain) + 3 * blockTime(chain);
  return isTooSoon ? 0 : Math.max(0, Math.floor(+closes / MINUTE) - openMinute(chain, now));
}
