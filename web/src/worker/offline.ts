// The check of some files by themselves. No server learns which draw they are of.
import { readHandover } from "../../../js/src/beacon/handover.js";
import { fromHex } from "../../../js/src/bytes.js";
import { announcementOf } from "../../../js/src/draw/announcement.js";
import * as draw from "../../../js/src/draw/index.js";
import { drawsNumbers } from "../../../js/src/draw/plan.js";
import { check, unknown } from "../../../js/src/errors.js";
import { Chain, Client } from "../../../js/src/index.js";
import { isLate } from "./clock.js";
import { documentsIn, ofKind, readDocuments, readFiles, repeat, takeLists } from "./given.js";
import type { Report, Step } from "./report.js";
import { failureOf, type Known, type Remembered, restore } from "./rounds.js";
import { placeEntrants } from "./search.js";

/** Holds a sound receipt to the committees that earlier visits have verified, which needs no mirror. */
function checkCommittees(receipt: Uint8Array, round: number, seen: Remembered["all"]): void {
  const { lineage = [] }: Pick<draw.Receipt, "lineage"> = JSON.parse(new TextDecoder().decode(receipt));
  const agrees = seen
    .slice(1)
    .every(({ hash, firstRound }, i) =>
      lineage[i] ? readHandover(lineage[i]).header.next === hash : round < firstRound,
    );
  check(agrees, "it contradicts a change of members that this browser has verified before");
}

/**
 * An older page remembered only the newest committee, and not when any began. So with no mirror, a receipt from before
 * that committee cannot be told from one that retired keys have forged.
 */
function checkReaches(receipt: Uint8Array, newest: string): void {
  const { info, lineage = [] }: draw.Receipt = JSON.parse(new TextDecoder().decode(receipt));
  const [first] = Chain.restore(JSON.stringify(info), info.chain).committees;
  if (first.hash === newest || lineage.some((handover) => readHandover(handover).header.next === newest)) return;
  throw unknown("this browser has seen a change of members that the receipt lacks, and needs a mirror to compare them");
}

/** A receipt does not say what its handovers changed, so a mirror is asked for that if there is one. */
async function ageOf(receipt: Uint8Array, id: string, url?: string): Promise<Pick<Report, "late" | "announced">> {
  const { info, lineage = [], stamp, announcement }: draw.Receipt = JSON.parse(new TextDecoder().decode(receipt));
  const chain = Chain.restore(JSON.stringify(info), info.chain);
  chain.extend(JSON.stringify({ handovers: lineage, total: 0 }));
  const own = chain.verifyStamp(id, fromHex(stamp!));
  if (!announcement) return { late: await isLate(url ? new Client(chain, [url]) : { chain }, own) };
  const earlier = chain.verifyStamp(announcementOf(chain.hash, own.claim)!, fromHex(announcement));
  return { late: false, announced: +draw.announcedAt(chain, own, earlier)! };
}

export async function examine(
  files: File[],
  trusted: Known | string,
  { newest, all }: Remembered,
  url?: string,
): Promise<Report> {
  const chain = typeof trusted === "string" ? trusted : restore(trusted);
  const report: Report = { kind: "receipt", files: [] };
  let step: Step = "document";
  try {
    const pieces = await readFiles(report, files);
    if (documentsIn(pieces).length === 0) return { ...report, kind: "list" };
    report.kind = (["receipt", "proof"] as const).find((kind) => ofKind(pieces, kind).length > 0) ?? "plan";
    const required = typeof trusted !== "string" && trusted.committee;
    if (required && report.kind === "receipt" && !(chain as Chain).lineage.named(required)) {
      throw unknown("this mirror has not yet given a change of members that this browser has seen before");
    }
    const read = readDocuments(pieces, chain, ({ standing, bytes, says }) => {
      if (standing.kind !== "receipt") return;
      checkCommittees(bytes, says!.round!, all);
      if (newest && !required && all.length === 0) checkReaches(bytes, newest);
    });
    const plan = Object.assign(report, read).plan!;
    Object.assign(report, { rules: plan, hash: draw.planHash(plan), id: plan.registration && draw.drawId(plan) });
    for (const { bytes } of report.id ? ofKind(pieces, "receipt") : [])
      if (!report.announced) Object.assign(report, await ageOf(bytes, report.id!, url));

    step = "list";
    await takeLists(report, pieces);
    if (!report.listMatches && !drawsNumbers(plan)) return report;
    step = "result";
    repeat(report, pieces, chain);
    placeEntrants(report);
  } catch (error) {
    report.failed = { step, ...failureOf(error) };
  }
  return report;
}
