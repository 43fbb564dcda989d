// The draw behind a ticket's code, which is one of a series, a batch or a slip. The code decides the result, and comes
// only from the reader. A link or a file can add the plan and the path, or be refused.
import { concat, toHex } from "../../../js/src/bytes.js";
import { drawsNumbers } from "../../../js/src/draw/plan.js";
import { check } from "../../../js/src/errors.js";
import { Client, type Round } from "../../../js/src/index.js";
import { CLAIM_SIZE } from "../../../js/src/registry/claim.js";
import { tidied } from "../../../js/src/registry/id.js";
import { readSeries } from "../../../js/src/ticket/claims.js";
import { Checker, parseCode, parseTicket, type Ticket, ticketAt } from "../../../js/src/ticket/index.js";
import { codeOn, idOf, Parts, verifyBundle } from "../../../js/src/ticket/parts.js";
import { Slips } from "../../../js/src/ticket/slip.js";
import { isSigned, minuteOf, readTicket, termsOf } from "../../../js/src/ticket/ticket.js";
import { isLate } from "./clock.js";
import { documentsIn, each, objectsIn, ofKind, type Piece, pieceOf, readFiles, takeLists } from "./given.js";
import { json, readLink } from "./link.js";
import { finalStamp } from "./linked.js";
import { keepResult, type Report, type Step, verified } from "./report.js";
import { failureOf, type Known, restore, tell, waiting } from "./rounds.js";
import { placeEntrants } from "./search.js";

function signedSeries(ticket: Ticket, signature: Uint8Array): string {
  const terms = termsOf(ticket, minuteOf(parseCode(ticket.ticket)));
  return toHex(concat(terms, new Uint8Array(CLAIM_SIZE - terms.length), signature));
}

/** The other way in which JSON can spell a character of a code. */
const ESCAPED_DIGIT = /\\u00(2[dD]|3\d|[4-7])/;

/** A quick test, which knows a code however it is typed. */
function mayBeFor(code: string, text: string): boolean {
  if (text.includes(code) || text.includes('"series"') || ESCAPED_DIGIT.test(text)) return true;
  return [...text.matchAll(/"ticket"\s*:\s*"([^"]*)/g)].some(([, typed]) => tidied(typed) === tidied(code));
}

/** Of many tickets, only this code's are looked at. A series' ticket with no result serves each of its draws. */
function ownTickets(code: string, piece: Piece): Piece[] {
  if (ofKind([piece], "ticket", "tickets").length === 0) return [piece];
  const [{ claim, part }, own] = [parseCode(code), [] as Piece[]];
  each([piece], ({ bytes }) => {
    for (const text of objectsIn(bytes)) {
      if (!mayBeFor(code, text)) continue;
      const found = parseTicket(text);
      const serves = found.series && !found.result && parseCode(found.ticket).claim === claim;
      const ticket = serves ? ticketAt(found, part) : found;
      if (ticket.ticket === code) own.push({ ...piece, bytes: json(ticket) });
    }
    check(own.length > 0, "it is of another ticket than this code");
  });
  return own;
}

function readTickets(report: Report, pieces: Piece[]): void {
  each(documentsIn(pieces), () => check(false, "it is a file of a draw that has an ID, and not of a ticket"));
  each(ofKind(pieces, "ticket", "tickets"), ({ bytes }) => {
    const { ticket, leaf } = readTicket(bytes);
    check(ticket.ticket === report.id, "it is of another ticket than this code");
    check(!ticket.signature || (leaf && isSigned(ticket, leaf)), "its signature is not its organiser's");
    report.plan = { ...ticket, version: 1 };
    report.rules = report.plan;
  });
}

/** The first ticket among some files, without any result. */
function ticketIn(pieces: Piece[]): Ticket {
  return { ...parseTicket(ofKind(pieces, "ticket", "tickets")[0].bytes), result: undefined };
}

/** Holds every file to the stamp and the round. A ticket and its receipt may both be there, and one path is enough. */
function answer(report: Report, pieces: Piece[], parts: Parts | Slips, round?: Round): void {
  // A postmarked ticket's code says nothing by itself. Any result in its file is judged below.
  const bare = parts instanceof Slips && { ticket: ticketIn(pieces), entrants: verified.list };
  let query = { code: report.id!, ...bare };
  let best = parts.answer(query, round);
  each(ofKind(pieces, "ticket", "tickets"), ({ bytes, standing }) => {
    const asked = { ...query, ticket: parseTicket(bytes), entrants: verified.list };
    const own = parts.answer(asked, round);
    check(own.proved || !asked.ticket.path || !own.round, "its path does not lead to the batch that was registered");
    if (own.proved || !(best.proved || best.signed)) [best, query] = [own, asked];
    if ((own.proved || !asked.ticket.path) && (round || !asked.ticket.result)) standing.state = "passed";
  });
  each(round ? ofKind(pieces, "bundle") : [], ({ bytes, standing }) => {
    const own = verifyBundle(bytes, parts.chain.hash, query.code)(query);
    check(JSON.stringify(own) === JSON.stringify(best), "it gives the ticket another result than the chain does");
    standing.state = "passed";
  });
  Object.assign(report, {
    ticket: best,
    rules: report.plan ?? best.rules,
    round: best.round,
    due: best.due && +best.due,
  });
  const result = best.result ?? best.owed;
  if (result) keepResult(report, result);
}

/** Follows a ticket to its end, as followDraw does an ID. */
export async function followTicket(url: string, known: Known, code: string, fragment: string, files: File[]) {
  const chain = restore(known);
  const client = new Client(chain, [url], { ...waiting, committee: known.committee });
  const report: Report = { kind: "ticket", id: code, files: [] };
  let step: Step = "document";
  try {
    const [own, link, place] = [await readFiles(report, files), await readLink(fragment), codeOn(chain.hash, code)];
    // One link serves every draw of its series.
    const linked = link.plan && ticketAt(parseTicket(link.plan), place.part);
    const pieces = [
      ...(linked ? [pieceOf(json(linked), "ticket")] : []),
      ...own.flatMap((piece) => ownTickets(code, piece)),
    ];
    readTickets(report, pieces);
    step = "list";
    if (report.plan) await takeLists(report, pieces);

    step = "document";
    let parts: Parts | Slips;
    if (place.slip) {
      if (!report.plan) return report;
      await new Checker(client).onSlip({ code, ticket: ticketIn(pieces) });
      parts = new Slips(chain);
      answer(report, pieces, parts);
    } else {
      const signed = linked && link.signature && signedSeries(linked, link.signature);
      const stamp = await finalStamp(client, idOf(place), signed, (pending) => {
        answer(report, pieces, new Parts(chain, pending));
        return report;
      });
      parts = new Parts(chain, stamp);
      answer(report, pieces, parts);
      report.series = stamp.claim && readSeries(stamp.claim)?.series;
      if (report.round) report.late = await isLate(client, stamp, place.closes);
    }
    if (!report.round) return report;

    step = "result";
    const round = (await client.get(report.round).catch(() => tell({ report }))) ?? (await client.wait(report.round));
    report.randomness = round.randomness;
    if (report.plan && !drawsNumbers(report.plan) && !verified.list) return report;
    answer(report, pieces, parts, round);
    if (report.rules) placeEntrants(report);
  } catch (error) {
    report.failed = { step, ...failureOf(error) };
  }
  return report;
}
