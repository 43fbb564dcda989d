// The draw behind an ID: what the chain holds for it at once, and its result when its round has come. The ID decides
// the result. A link or a file can only add the title and the names, or be refused.
import { concat, toHex, utf8 } from "../../../js/src/bytes.js";
import { NEEDS_PLAN } from "../../../js/src/draw/find.js";
import { drawPositions } from "../../../js/src/draw/hidden.js";
import * as draw from "../../../js/src/draw/index.js";
import { resultOf } from "../../../js/src/draw/methods.js";
import { claimBytes, drawsNumbers } from "../../../js/src/draw/plan.js";
import { proofOf } from "../../../js/src/draw/receipt.js";
import { check, unknown } from "../../../js/src/errors.js";
import { type Chain, Client, type Round, type Stamp, type Waiting } from "../../../js/src/index.js";
import { parse, unparse } from "../../../js/src/json.js";
import { isLate } from "./clock.js";
import {
  documentsIn,
  each,
  objectsIn,
  ofKind,
  type Piece,
  pieceOf,
  readDocuments,
  readFiles,
  refuseAnnouncements,
  repeat,
  shortestFirst,
  takeLists,
} from "./given.js";
import { json, type Link, readLink, writeShortLink } from "./link.js";
import { entryAt, keepResult, type Report, type Step, verified } from "./report.js";
import { failureOf, type Known, mirrorsFailure, restore, tell, waiting } from "./rounds.js";
import { placeEntrants } from "./search.js";

/** What came with the ID. The link's pieces are first, so that a file which contradicts them is the one blamed. */
interface Given {
  link: Link;
  pieces: Piece[];
}

/** Puts the plan in the report, if the link or a file has it. */
async function readGiven(report: Report, chain: Chain, fragment: string, files: File[]): Promise<Given> {
  const [own, link] = [await readFiles(report, files), await readLink(fragment)];
  report.link = { private: link.private, public: !!link.plan && !link.private, hasFile: !!link.file };
  const entries = link.entries ? objectsIn(link.entries).map((text) => pieceOf(utf8(text), "proof")) : [];
  const linked = [link.plan && pieceOf(link.plan, "plan"), link.file && pieceOf(link.file), ...entries];
  const pieces = [...linked.filter((piece) => !!piece), ...own];
  const { plan, entrants, extra } = readDocuments(pieces, chain, ({ says }) =>
    check(
      says!.plan!.registration && draw.drawId(says!.plan!) === report.id,
      "its plan is for another draw than this ID",
    ),
  );
  Object.assign(report, { plan, rules: plan, entrants, extra });
  return { link, pieces };
}

/**
 * A page can reach only the mirror that served it, which may drop a claim. So whoever opens the whole link sends the
 * claim too, through their own mirror, for as long as the ID has none.
 */
export async function finalStamp(
  client: Client,
  id: string,
  signed: string | undefined,
  reportOn: (pending: Stamp) => Report,
): Promise<Stamp> {
  function onWait({ stamp, failure }: Waiting) {
    if (stamp) tell({ report: reportOn(stamp) });
    if (failure && !stamp) tell({ failure: mirrorsFailure(failure.error) });
  }
  const ask = () => client.finalStamp(id, { onWait });
  return signed ? client.register(signed, { onWait }).catch(ask) : ask();
}

/** The receipt that a link's result stands for, or else the one that the list gives if none was given. */
function impliedReceipt({ plan, hash, hidden, answer }: Report, { link, pieces }: Given, chain: Chain, round: Round) {
  const [{ stamp }, { announcement }] = [answer!, verified];
  if (link.result) {
    const result = JSON.parse(unparse(parse(link.result)));
    return [
      pieceOf(
        json({ plan_hash: hash, plan, result, ...proofOf(chain, round, stamp), announcement: announcement?.bytes }),
        "receipt",
      ),
    ];
  }
  if (hidden || ofKind(pieces, "receipt").length > 0) return [];
  return [pieceOf(json(draw.run(chain, plan!, round, verified.list, { stamp, announcement })), "receipt")];
}

/** Makes the draw on a file of proofs alone, so that nobody depends on the organiser to announce it. */
function drawUnnamed(report: Report): void {
  const parts = Object.entries(drawPositions(verified.proofs!, report.randomness!));
  keepResult(report, Object.fromEntries(parts.map(([part, drawn]) => [part, drawn.map(Number).map(entryAt)])));
  report.unnamed = true;
}

/** As much of a result as the claim alone gives: numbers, or places on a list that has no weights. */
function drawWithoutList(report: Report, { numbers, bonus, positions, more }: draw.Outcome): void {
  const { rules, hash, randomness } = report;
  verified.partial = more || !!report.extra;
  if (numbers)
    return keepResult(report, rules!.drums ? { drums: numbers, ...(bonus && { bonus }) } : { integers: numbers[0] });
  if (!positions) return;
  const [entries, { method, count, entrants }] = [positions.map(entryAt), rules!];
  const alternates = entries.slice(count);
  report.unnamed = true;
  if (method === "winners")
    keepResult(report, { winners: entries.slice(0, count), ...(alternates[0] && { alternates }) });
  else if (method !== "bracket") keepResult(report, { [method === "sample" ? "sample" : "order"]: entries });
  else if (!more && entrants!.count <= 1 << 16) {
    keepResult(report, resultOf(rules!, hash!, randomness!, { ...entrants!, nameAt: entryAt, weightAt: () => 1 }));
  }
}

/** No link has room for more proofs of entry. */
const MOST_NAMED = 20;

/** Where the file of proofs does not fit in, proofs of entry can name those drawn, unless the places depend on weights. */
async function namedLink(plan: draw.Plan, link: Link): Promise<string | undefined> {
  const [{ list, result }, { count, weight }] = [verified, plan.entrants!];
  const [named, drawn] = [{ ...link, result: json(result) }, new Set(Object.values(result!).flat())];
  const whole = await writeShortLink(named);
  if ((whole && link.file) || weight > count || drawn.size > MOST_NAMED) return whole;
  const entries = concat(...Array.from(drawn, (name) => json(draw.proveEntry(plan, list!, name))));
  return (await writeShortLink({ ...named, file: undefined, entries })) ?? whole;
}

async function finish(report: Report, given: Given, chain: Chain, round: Round): Promise<void> {
  const answer = draw.answerOf(chain, report.answer!.stamp, round) as draw.Answer & { status: "drawn" };
  Object.assign(report, { answer, randomness: round.randomness });
  // A retired committee's keys can sign a sound receipt with another value, or with a stamp for another round.
  each(ofKind(given.pieces, "receipt"), ({ says }) =>
    check(
      says!.round === round.round && says!.randomness === round.randomness,
      "its round is not the one that this ID has",
    ),
  );
  const canRepeat = report.plan && (report.listMatches || drawsNumbers(report.plan));
  const receipts = canRepeat
    ? [...impliedReceipt(report, given, chain, round), ...shortestFirst(ofKind(given.pieces, "receipt"))]
    : [];
  if (receipts.length > 0) {
    repeat(report, [...receipts, ...ofKind(given.pieces, "proofs")], chain);
    report.link!.receipt = new Blob([receipts.at(-1)!.bytes as BlobPart]);
    if (!given.link.private || !verified.list || report.extra) return;
    report.link!.named = await namedLink(report.plan!, given.link);
  } else if (verified.list) keepResult(report, resultOf(answer.rules, answer.plan, round.randomness, verified.list));
  else if (verified.proofs) drawUnnamed(report);
  else drawWithoutList(report, answer.outcome);
}

/**
 * A table with a space before each field that a spreadsheet would run as a formula. A list's reader trims the space, so it
 * is the same list. Every sign that matters here is one byte in either encoding.
 */
function asText(file: Uint8Array, { format, separator = "," }: draw.Layout): Uint8Array {
  if (format !== "csv") return file;
  const text = Array.from(file, (byte) => String.fromCharCode(byte)).join("");
  const fields = new RegExp(`^\\xef\\xbb\\xbf| *"(?:[^"]|"")*"|[^${separator}\\r\\n]+`, "g");
  const safe = text.replace(fields, (field) => field.replace(/^( *"|)([=+@-])/, "$1 $2"));
  return Uint8Array.from(safe, (character) => character.charCodeAt(0));
}

/** Follows a draw to its end, for as long as that takes. It tells the page of each answer and failure meanwhile. */
export async function followDraw(url: string, known: Known, id: string, fragment: string, files: File[]) {
  const chain = restore(known);
  const client = new Client(chain, [url], { ...waiting, committee: known.committee });
  const report: Report = { kind: "id", id, files: [], link: { private: false, hasFile: false } };
  let step: Step = "document";
  try {
    const given = await readGiven(report, chain, fragment, files);
    const { signature } = given.link;
    const signed = report.plan && signature && toHex(concat(claimBytes(report.plan), signature));
    const stamp = await finalStamp(client, id, signed, (pending) => ({
      ...report,
      answer: draw.answerOf(chain, pending),
    }));
    const answer = (report.answer = draw.answerOf(chain, stamp));
    if (answer.status !== "registered") return report;
    // The ID fixes these too, but only the plan spells them out.
    const { lotto = answer.rules.lotto, strata } = report.plan ?? {};
    const rules = { ...answer.rules, ...(lotto && { lotto }), ...(strata && { strata }) };
    Object.assign(report, { rules, hash: answer.plan, round: answer.round, due: +answer.due });
    verified.announcement = await draw.findAnnouncement(client, answer.stamp).catch(() => undefined);
    report.announced = draw.announcedAt(chain, answer.stamp, verified.announcement)?.getTime();
    report.late = !report.announced && (await isLate(client, answer.stamp));

    step = "list";
    if (answer.rules.entrants) refuseAnnouncements(given.pieces, id);
    each(documentsIn(given.pieces), ({ standing }) =>
      check(standing.plan === answer.plan, "its plan has other entrants than the one that was registered for this ID"),
    );
    if (rules.stratified && !strata && ofKind(given.pieces, "list").length > 0) throw unknown(NEEDS_PLAN);
    await takeLists(report, given.pieces);
    verified.file = ofKind(given.pieces, report.hidden ? "proofs" : "list").at(-1)?.bytes;

    step = "result";
    // The round is asked for at once, since this computer's clock may be slow.
    const published = await client.get(answer.round).catch(() => tell({ report }));
    const round = published ?? (await client.wait(answer.round));
    await finish(report, given, chain, round);
    placeEntrants(report);
  } catch (error) {
    report.failed = { step, ...failureOf(error) };
  }
  return report;
}

export const listToSave = () => new Blob([asText(verified.file!, verified.list!.layout) as BlobPart]);

/** An organiser who has the list may have lost its file of proofs. */
export const proofsToSave = (plan: draw.Plan) =>
  new Blob([(verified.list ? json(draw.hideList(plan, verified.list)) : verified.file) as BlobPart]);

export const proofOfEntry = (plan: draw.Plan, name: string) =>
  new Blob([json(draw.proveEntry(plan, verified.list!, name)) as BlobPart]);

export const allProofs = (plan: draw.Plan) =>
  new Blob(Array.from(draw.proveAll(plan, verified.list!), json) as BlobPart[]);
