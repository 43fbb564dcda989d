// Everything that came with a draw: the reader's files, and the parts of a link. Each piece is held to one plan, and
// none takes another's place, so a verdict speaks for them all.
import { utf8 } from "../../../js/src/bytes.js";
import * as draw from "../../../js/src/draw/index.js";
import { hasByteOrderMark, readAlike } from "../../../js/src/draw/layout.js";
import { check, hasCode, invalid, unknown } from "../../../js/src/errors.js";
import { ticketOf } from "../../../js/src/importer/index.js";
import { findImport, isBoundBy, mayBeImported, simplePlanOf } from "../../../js/src/importer/match.js";
import { keepResult, type Report, verified } from "./report.js";

export type Kind = "receipt" | "plan" | "proof" | "proofs" | "list" | "ticket" | "tickets" | "bundle";

/** How far the check of one piece has come. */
export interface Standing {
  kind?: Kind;
  state: "open" | "passed" | "failed";
  /** The hash of the plan that a document is of. */
  plan?: string;
}

export interface Piece {
  bytes: Uint8Array;
  /** Only the reader's files have one. */
  name?: string;
  standing: Standing;
  /** What a document says, once it has been checked as far as it can be alone. */
  says?: Partial<Report>;
  /** The salts that it gives, by the entry's position. */
  salts?: Map<number, string>;
}

type Chain = draw.Trust["chain"];

/** In bytes. Chromium holds no string that is much longer. */
const MOST_JSON = 500_000_000;

/** As for the command, UTF-16 will do, which Windows' shells write. */
const decode = (bytes: Uint8Array): string =>
  new TextDecoder({ "255,254": "utf-16le", "254,255": "utf-16be" }[bytes.subarray(0, 2).join()]).decode(bytes);

const opensAnObject = (file: Uint8Array): boolean => /^\s*\{/.test(decode(file.subarray(0, 1 << 16)));

/** A file's JSON objects, which follow one another. */
export function objectsIn(file: Uint8Array): string[] {
  if (!opensAnObject(file)) return [];
  const [text, objects] = [decode(file), [] as string[]];
  let [start, depth, isQuoted] = [0, 0, false];
  for (let i = 0; i < text.length; i++) {
    if (text[i] === "\\") i++;
    else if (text[i] === '"') isQuoted = !isQuoted;
    else if (!isQuoted && text[i] === "{") depth++;
    else if (!isQuoted && text[i] === "}" && --depth === 0) objects.push(text.slice(start, (start = i + 1)));
  }
  return text.slice(start).trim() ? [] : objects;
}

/** Whether a file is of objects, and some or every one of them has these keys. */
function have(many: "some" | "every", file: Uint8Array, ...keys: string[]): boolean {
  try {
    const objects = objectsIn(file).map((text) => JSON.parse(text));
    return objects.length > 0 && objects[many]((fields) => keys.every((key) => key in fields));
  } catch {
    return false;
  }
}

/**
 * Which verifier is to judge a file. A list may begin just as a document does, since entrants choose their own names, so
 * only the keys of a whole JSON object count, or else both the name and the first key of a damaged one.
 */
function kindOf(file: Uint8Array, name: string): Kind {
  if (have("some", file, "ticket", "chain", "salt")) return objectsIn(file).length > 1 ? "tickets" : "ticket";
  const start = new TextDecoder().decode(file.subarray(0, 1 << 16));
  if (!/^\s*\{/.test(start)) return "list";
  let fields: object;
  try {
    fields = JSON.parse(new TextDecoder().decode(file));
  } catch {
    return /\.json$/i.test(name) && /^\s*\{\s*"(plan_hash|plan|version)"/.test(start) ? "receipt" : "list";
  }
  if ("ticket" in fields && "chain" in fields) return "ticket";
  if ("info" in fields && "rounds" in fields) return "bundle";
  if (!("plan" in fields)) return "method" in fields && "chain" in fields ? "plan" : "list";
  return "entries" in fields ? "proofs" : "position" in fields ? "proof" : "receipt";
}

export const pieceOf = (bytes: Uint8Array, kind = kindOf(bytes, "")): Piece => ({
  bytes,
  standing: { kind, state: "open" },
});

/** The proofs of one ticket's bets, if the file has just those. */
function linesOfTicket(file: Uint8Array): string[] {
  const proofs = file.length < 1 << 20 && have("every", file, "plan", "position") ? objectsIn(file) : [];
  const tickets = proofs
    .map((text) => JSON.parse(text))
    .map(({ plan, name }) => plan?.lotto?.lines && ticketOf(`${name}`).toLowerCase());
  return tickets.every((ticket) => ticket && ticket === tickets[0]) ? proofs : [];
}

/** An order that depends only on what the files are. */
function byContent(a: Piece, b: Piece): number {
  if (a.bytes.length !== b.bytes.length) return a.bytes.length - b.bytes.length;
  const at = a.bytes.findIndex((byte, i) => byte !== b.bytes[i]);
  return at >= 0 ? a.bytes[at] - b.bytes[at] : +(a.name! > b.name!) - +(a.name! < b.name!);
}

/** Reads the reader's files, and gives each its standing in the report. No later step learns in what order they came. */
export async function readFiles(report: Report, files: File[]): Promise<Piece[]> {
  report.files = files.map(() => ({ state: "open" }));
  const pieces: Piece[] = [];
  for (const [i, file] of files.entries()) {
    const buffer = await file.arrayBuffer().catch(() => {
      report.files[i].state = "failed";
      throw unknown("it was changed or moved after you chose it; remove it, and add it again");
    });
    const bytes = new Uint8Array(buffer);
    if (bytes.length > MOST_JSON && opensAnObject(bytes)) {
      report.files[i].state = "failed";
      throw unknown("it has over 500 MB, which is more than this page can read; the command can check it");
    }
    const standing = Object.assign(report.files[i], { kind: kindOf(bytes, file.name) });
    const lines = linesOfTicket(bytes);
    if (lines.length > 1) {
      standing.kind = "proof";
      pieces.push(...lines.map((text) => ({ bytes: utf8(text), name: file.name, standing })));
      continue;
    }
    const isMarked = standing.kind !== "list" && hasByteOrderMark(bytes); // as some editors save a document
    pieces.push({ bytes: isMarked ? bytes.subarray(3) : bytes, name: file.name, standing });
  }
  return pieces.sort(byContent);
}

export const ofKind = (pieces: Piece[], ...kinds: Kind[]) =>
  pieces.filter(({ standing }) => kinds.includes(standing.kind!));

export const documentsIn = (pieces: Piece[]) => ofKind(pieces, "receipt", "plan", "proof", "proofs");

/** A sample's longer receipts begin with its shorter ones, so the last of these has the whole result. */
export const shortestFirst = (pieces: Piece[]) =>
  [...pieces].sort((a, b) => (a.says?.extra ?? 0) - (b.says?.extra ?? 0));

/** Runs a check on each piece. The first that fails it is marked, and ends the examination. */
export function each(pieces: Piece[], judge: (piece: Piece) => void): void {
  for (const piece of pieces) {
    try {
      judge(piece);
    } catch (error) {
      piece.standing.state = "failed";
      throw error;
    }
  }
}

function pass(pieces: Piece[]): void {
  for (const { standing } of pieces) standing.state = "passed";
}

function readDocument(piece: Piece, chain: Chain): Partial<Report> {
  const [{ bytes }, { kind }] = [piece, piece.standing];
  if (kind === "receipt") {
    const { plan, round, extra } = draw.inspectReceipt(bytes, chain);
    return { plan, extra, round: round.round, due: Date.parse(round.due), randomness: round.randomness };
  }
  const proof = kind === "proof" ? draw.inspectEntry(bytes) : undefined;
  if (proof) piece.salts = new Map([[proof.position, proof.salt]]);
  if (kind === "proofs") {
    verified.proofs = draw.inspectHiddenList(bytes);
    piece.salts = new Map(verified.proofs.entries.flatMap(({ salt }, i) => (salt ? [[i, salt]] : [])));
  }
  const plan = proof?.plan ?? (kind === "proofs" ? verified.proofs!.plan : draw.parsePlan(bytes));
  draw.checkChain(plan, chain);
  const when = plan.due && { round: plan.round, due: Date.parse(plan.due) };
  const entrants = proof && [{ name: proof.name, weight: proof.weight, position: proof.position }];
  return { plan, ...when, entrants };
}

/** A lotto's announcement is not false, though it is another plan than the one with its ID that has the bets. */
export function refuseAnnouncements(pieces: Piece[], id: string): void {
  each(ofKind(pieces, "plan"), ({ name, says }) => {
    const plan = says!.plan!;
    if (name !== undefined && plan.registration && !plan.entrants && draw.drawId(plan) === id)
      throw unknown("it is the lotto’s announcement, from before it had bets");
  });
}

/** Checks each document alone, and that all are of one plan. It gives what they say together. */
export function readDocuments(pieces: Piece[], chain: Chain, alone?: (piece: Piece) => void): Partial<Report> {
  const documents = documentsIn(pieces);
  each(documents, (piece) => {
    piece.says = readDocument(piece, chain);
    piece.standing.plan = draw.planHash(piece.says.plan!);
    alone?.(piece);
  });
  const withBets = documents
    .map(({ says }) => says!.plan!)
    .find(({ entrants, registration }) => entrants && registration);
  if (withBets) refuseAnnouncements(pieces, draw.drawId(withBets));
  const together: Partial<Report> = {};
  const compare = ({ standing, says }: Piece) => {
    check(standing.plan === documents[0].standing.plan, "the documents here are not all of one plan");
    const values = [says!.randomness, together.randomness];
    check(values.includes(undefined) || values[0] === values[1], "two receipts give different values for one draw");
    Object.assign(together, says);
  };
  // A file that contradicts the link is blamed. Of two files, either may be the true one.
  if (documents[0]?.name === undefined) each(shortestFirst(documents), compare);
  else shortestFirst(documents).forEach(compare);
  const entrants = documents.flatMap(({ says }) => says!.entrants ?? []);
  return { ...together, entrants: [...new Map(entrants.map((entrant) => [entrant.position, entrant])).values()] };
}

/** Checks a list against the report's plan, or else against the claim of its ID. */
function readList({ plan, answer, rules }: Report, bytes: Uint8Array): draw.List {
  check(rules!.entrants, "the plan fixes no list, so this file could have been written after the draw");
  return plan ? draw.checkList(plan, bytes) : draw.findList(answer!.stamp.claim!, bytes);
}

function isOfBeacon(file: Uint8Array): boolean {
  try {
    const fields = JSON.parse(new TextDecoder().decode(file));
    return ["chain", "round", "commitment"].some((key) => key in fields);
  } catch {
    return false;
  }
}

/** Why a file that is not the list is no false one either. */
function whyNoList(file: Uint8Array): string | undefined {
  if (isOfBeacon(file))
    return "it is no file of a draw, and this page cannot check a match or a saved round; the command can";
  if (have("every", file, "plan", "position")) return "it has many proofs of entry, so give just one line of it";
  const start = new TextDecoder().decode(file.subarray(0, 1 << 16));
  if (/^https?:\S+#plan=\S+\s*$/.test(start)) return "it holds a link, which you can paste into the box for an ID";
  if (/^class,bet(,combinations,stake)?\nclass /.test(start))
    return "it has the bets by class, which this page works out from the bets";
}

/** Imports a file that `readList` has refused, or gives the plainest reason why it is not the draw's. */
async function importOf({ plan, answer, rules }: Report, { name, bytes, standing }: Piece, refusal: unknown) {
  const claim = answer?.stamp.claim;
  if (name === undefined) throw refusal;
  try {
    // A claim does not say whether its list was imported, until a list has shown its layout.
    if (!hasCode(refusal, "unknown") && !(plan ? mayBeImported(plan) : simplePlanOf(rules!, claim!))) throw refusal;
    return await findImport({ name, bytes }, rules!, plan ?? claim);
  } catch (error) {
    const why = whyNoList(bytes);
    if (why) standing.kind = undefined;
    if (why) throw unknown(why);
    // A fault in a line says nothing of a file that need not be a plain list.
    const agrees = hasCode(refusal, "unknown") === hasCode(error, "unknown");
    throw agrees && !(refusal instanceof draw.ListError) ? refusal : error;
  }
}

/** Takes a list, or else the organiser's own file, whose piece from then on is the plain list that it gives. */
async function takeList(report: Report, piece: Piece): Promise<void> {
  try {
    verified.list = readList(report, piece.bytes);
  } catch (refusal) {
    const found = await importOf(report, piece, refusal);
    verified.list = readList(report, (piece.bytes = found.file!));
    if (!readAlike(verified.list.layout, found.layout)) throw refusal;
    if (!isBoundBy(found, report.plan ?? report.answer!.stamp.claim!)) (report.unbound ??= []).push(piece.name!);
    const { description, reading, leftOut, kept, hidden } = found;
    report.imported = [...(report.imported ?? []), { description, reading, leftOut, kept, hidden }];
  }
  pass([piece]);
}

/**
 * Makes one of all the files of proofs. No hash fixes their salts, so only a list or a proof of entry can show which
 * of two is the false one.
 */
function takeProofs(pieces: Piece[]): void {
  const [{ list, proofs }, files] = [verified, ofKind(pieces, "proofs")];
  if (!proofs) return;
  const proved = new Map(ofKind(pieces, "proof").flatMap(({ salts }) => [...salts!]));
  each(files, ({ salts }) => {
    const isTrue = ([i, salt]: [number, string]) => salt === (list?.saltAt(i) ?? proved.get(i) ?? salt);
    check([...salts!].every(isTrue), "a file of proofs has been changed, so that it does not find an entrant");
  });
  const given = files.flatMap(({ salts }) => [...salts!]);
  const all = new Map([...proved, ...given]);
  if (given.some(([i, salt]) => all.get(i) !== salt))
    throw invalid("two files of proofs differ, so one has been changed; the list would show which");
  const entries = proofs.entries.map((entry, i) => (all.has(i) ? { ...entry, salt: all.get(i) } : entry));
  verified.proofs = { ...proofs, entries };
  pass(files);
}

/** Only receipts stay open after this. */
export async function takeLists(report: Report, pieces: Piece[]): Promise<void> {
  pass(ofKind(pieces, "plan", "proof"));
  const failures = new Map<Piece, unknown>();
  for (const piece of ofKind(pieces, "list"))
    await takeList(report, piece).catch((error) => failures.set(piece, error));
  // A file that cannot be judged must not hide one that is false.
  const isOpen = (piece: Piece) => +hasCode(failures.get(piece), "unknown");
  each(
    [...failures.keys()].sort((a, b) => isOpen(a) - isOpen(b)),
    (piece) => {
      throw failures.get(piece);
    },
  );
  takeProofs(pieces);
  const { list, proofs } = verified;
  if (!list) return void (proofs && Object.assign(report, { listMatches: true, hidden: true }));
  const { format, description, otherColumns, looksLikeTable } = list;
  Object.assign(report, { listMatches: true, format, readAs: description, otherColumns, looksLikeTable });
}

/** The page compares what was published itself, as it is typed, so here every sound receipt ends as unproven. */
export function repeat(report: Report, pieces: Piece[], chain: Chain): void {
  const { list, proofs } = verified;
  let result: draw.Result | undefined;
  const judge = (piece: Piece) => {
    try {
      if (list || !proofs) draw.verifyReceipt(piece.bytes, { chain }, list);
      else draw.verifyHiddenReceipt(piece.bytes, { chain }, JSON.stringify(proofs));
    } catch (error) {
      if (!(error instanceof draw.UnprovenError)) throw error;
      result = error.claimed.result;
    }
    pass([piece]);
  };
  const [receipts, suspects] = [shortestFirst(ofKind(pieces, "receipt")), list ? [] : ofKind(pieces, "proofs")];
  // A true receipt fails too beside a salt that has been changed, so then neither file is blamed or cleared.
  for (const { standing } of suspects) standing.state = "open";
  if (suspects.length > 0) receipts.forEach(judge);
  else each(receipts, judge);
  pass(suspects);
  if (result) keepResult(report, result);
}
