import { readHandover } from "../../../js/src/beacon/handover.js";
import * as draw from "../../../js/src/draw/index.js";
import { drawPositions } from "../../../js/src/draw/hidden.js";
import { drawsNumbers } from "../../../js/src/draw/plan.js";
import { check, unknown } from "../../../js/src/errors.js";
import { Chain, type Document } from "../../../js/src/index.js";
import { type Failure, failureOf, type Known, type Remembered, restore } from "./rounds.js";

export type Step = "document" | "list" | "result";

/** How far a file, or the look-up of an ID, got. Each field is there only once it has been verified. */
export interface Report {
  kind: "receipt" | "plan" | "proof" | "id";
  id?: string;
  /** What the chain holds for an ID that was looked up. */
  answer?: draw.Answer;
  /** An ID alone gives the rules and the hash, but not the plan with its title. */
  plan?: draw.Plan;
  rules?: draw.Rules;
  hash?: string;
  round?: number;
  due?: number;
  randomness?: string;
  extra?: number;
  listMatches?: true;
  /** The list is a file of proofs. */
  hidden?: true;
  /** The result has entry numbers in place of names. */
  unnamed?: true;
  format?: string;
  readAs?: string;
  otherColumns?: readonly string[];
  looksLikeTable?: boolean;
  /** The start of each part of the result. It follows from the plan, which may have been made after the round. */
  result?: draw.Result;
  entrant?: draw.Entrant & { position: number };
  /** For an ID: the file that was checked, the receipt that it gave, and a link that also names those drawn. */
  link?: { private: boolean; hasFile: boolean; file?: Blob; receipt?: Blob; named?: string };
  failed?: Failure & { step: Step };
}

const MOST_SHOWN = 1000;

/** What the last examination verified. */
export const verified: { list?: draw.List; proofs?: draw.HiddenList; result?: draw.Result } = {};

type Kind = "receipt" | "plan" | "proof" | "proofs";

/**
 * Which verifier is to judge a file. It is undefined for what may be a list. A list may begin just as a document does,
 * since entrants choose their own names, so only the keys of a whole JSON object count.
 */
export function kindOf(file: Uint8Array): Kind | undefined {
  if (!/^\s*\{/.test(new TextDecoder().decode(file.subarray(0, 1 << 16)))) return undefined;
  let fields: object;
  try {
    fields = JSON.parse(new TextDecoder().decode(file));
  } catch {
    return undefined;
  }
  if (!("plan" in fields)) return "method" in fields && "chain" in fields ? "plan" : undefined;
  return "entries" in fields ? "proofs" : "position" in fields ? "proof" : "receipt";
}

/** Checks a document as far as it can be checked alone, and gives what it says. */
export function readDocument(kind: Kind, document: Uint8Array, chain: draw.Trust["chain"]): Partial<Report> {
  if (kind === "receipt") {
    const { plan, round, extra } = draw.inspectReceipt(document, chain);
    return { plan, extra, round: round.round, due: Date.parse(round.due), randomness: round.randomness };
  }
  const proof = kind === "proof" ? draw.inspectEntry(document) : undefined;
  const plan = proof?.plan ?? (kind === "proofs" ? draw.inspectHiddenList(document).plan : draw.parsePlan(document));
  draw.checkChain(plan, chain);
  const when = plan.due && { round: plan.round, due: Date.parse(plan.due) };
  return {
    plan,
    ...when,
    ...(proof && { entrant: { name: proof.name, weight: proof.weight, position: proof.position } }),
  };
}

/** Checks a list, or its file of proofs, against the report's plan, or else against the claim of its ID. */
export function takeList(report: Report, file: Uint8Array): void {
  check(report.rules!.entrants, "the plan fixes no list, so this file could have been written after the draw");
  if (kindOf(file) === "proofs") {
    const proofs = draw.inspectHiddenList(file);
    check(draw.planHash(proofs.plan) === report.hash, "the file of proofs is for another plan");
    verified.proofs = proofs;
    Object.assign(report, { listMatches: true, hidden: true });
    return;
  }
  verified.list = report.plan ? draw.checkList(report.plan, file) : draw.findList(report.answer!.stamp.claim!, file);
  const { format, description, otherColumns, looksLikeTable } = verified.list;
  Object.assign(report, { listMatches: true, format, readAs: description, otherColumns, looksLikeTable });
}

/** The page compares what was published itself, as it is typed, so here every sound receipt ends as unproven. */
export function repeat(report: Report, receipt: Document, chain: draw.Trust["chain"]): void {
  const { list, proofs } = verified;
  try {
    if (proofs) draw.verifyHiddenReceipt(receipt, { chain }, JSON.stringify(proofs));
    else draw.verifyReceipt(receipt, { chain }, list);
  } catch (error) {
    if (!(error instanceof draw.UnprovenError)) throw error;
    keepResult(report, error.claimed.result);
  }
}

export const entryAt = (position: number) => `Entry ${(position + 1).toLocaleString("en")}`;

/** Makes the draw on a file of proofs alone, so that nobody depends on the organiser to announce it. */
export function drawUnnamed(report: Report): void {
  const parts = Object.entries(drawPositions(verified.proofs!, report.randomness!));
  keepResult(report, Object.fromEntries(parts.map(([part, drawn]) => [part, drawn.map(Number).map(entryAt)])));
  report.unnamed = true;
}

/** The worker keeps all of a result, for searches, and the page gets its start. */
export function keepResult(report: Report, result: draw.Result): void {
  const { drums, ...parts } = (verified.result = result);
  const start = Object.fromEntries(Object.entries(parts).map(([part, all]) => [part, all.slice(0, MOST_SHOWN)]));
  report.result = { ...start, ...(drums && { drums: drums.map((numbers) => numbers.slice(0, MOST_SHOWN)) }) };
}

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

export async function examine(
  file: File,
  listFile: File | undefined,
  trusted: Known | string,
  { newest, all }: Remembered,
): Promise<Report> {
  const document = new Uint8Array(await file.arrayBuffer());
  const chain = typeof trusted === "string" ? trusted : restore(trusted);
  const kind = kindOf(document) ?? "receipt";
  const report: Report = { kind: kind === "proofs" ? "plan" : kind };
  let step: Step = "document";
  try {
    const required = typeof trusted !== "string" && trusted.committee;
    if (required && kind === "receipt" && !(chain as Chain).lineage.named(required)) {
      throw unknown("this mirror has not yet given a change of members that this browser has seen before");
    }
    const read = readDocument(kind, document, chain);
    if (kind === "receipt") checkCommittees(document, read.round!, all);
    if (kind === "receipt" && newest && !required && all.length === 0) checkReaches(document, newest);
    const plan = Object.assign(report, read).plan!;
    Object.assign(report, { rules: plan, hash: draw.planHash(plan), id: plan.registration && draw.drawId(plan) });

    step = "list";
    const second = listFile && kind !== "proof" ? new Uint8Array(await listFile.arrayBuffer()) : undefined;
    if (second && (kindOf(second) ?? "proofs") !== "proofs") throw unknown("the second file is not a list");
    // Only one would be checked, and the verdict would seem to speak for both.
    if (second && kind === "proofs") throw unknown("both files are lists, and only one can be checked at a time");
    const list = kind === "proofs" ? document : second;
    if (list) takeList(report, list);
    if (!report.listMatches && !drawsNumbers(plan)) return report;
    step = "result";
    if (report.kind === "receipt") repeat(report, document, chain);
  } catch (error) {
    report.failed = { step, ...failureOf(error) };
  }
  return report;
}

/** An entrant, and where in the result they are, if anywhere. */
export interface Hit extends draw.Entrant {
  /** What a file of proofs calls them. */
  entry?: string;
  part?: keyof draw.Result;
  place?: number;
  rival?: string | null;
}

const MOST_HITS = 5;

/** `listedAs` is what the result calls the entrant. */
function locate(entrant: Hit, listedAs = entrant.name): Hit {
  const { result } = verified;
  for (const part of ["winners", "alternates", "sample", "order"] as const) {
    const at = result?.[part]?.indexOf(listedAs) ?? -1;
    if (at >= 0) return { ...entrant, part, place: at + 1 };
  }
  const at = result?.bracket?.findIndex((match) => match.includes(entrant.name)) ?? -1;
  if (at < 0) return entrant;
  return { ...entrant, part: "bracket", place: at + 1, rival: result!.bracket![at].find((n) => n !== entrant.name) };
}

export type Hits = { hits: Hit[]; others: number };

/** A hash gives no near matches. Only the two ways to write an accent are tried, since they look the same. */
function searchProofs(proofs: draw.HiddenList, text: string, unnamed: boolean): Hits {
  for (const name of new Set([text, text.normalize("NFC"), text.normalize("NFD")])) {
    const position = draw.findHidden(proofs, name);
    if (typeof position !== "number") continue;
    const hit = { name, weight: proofs.entries[position].weight, entry: entryAt(position) };
    return { hits: [locate(hit, unnamed ? hit.entry : name)], others: 0 };
  }
  return { hits: [], others: 0 };
}

/** The entrant of exactly this name, and then a few whose names contain it. */
export function search(text: string, unnamed = false): Hits {
  const { list, proofs } = verified;
  if (proofs) return searchProofs(proofs, text, unnamed);
  const fold = (name: string) => name.normalize().toLowerCase();
  const wanted = fold(text);
  const found: draw.Entrant[] = [];
  let count = 0;
  for (const entrant of list ?? []) {
    if (!fold(entrant.name).includes(wanted)) continue;
    count++;
    if (entrant.name === text) found.unshift(entrant);
    else if (found.length < MOST_HITS) found.push(entrant);
  }
  const hits = found.slice(0, MOST_HITS).map((entrant) => locate(entrant));
  return { hits, others: count - hits.length };
}
