// Everything that came with a draw: the reader's files, and the parts of a link. Each piece is held to one plan, and
// none takes another's place, so a verdict speaks for them all.
import * as draw from "../../../js/src/draw/index.js";
import { readAlike } from "../../../js/src/draw/layout.js";
import { check, unknown } from "../../../js/src/errors.js";
import { isBoundBy, matchImport } from "../../../js/src/importer/index.js";
import { keepResult, type Report, verified } from "./report.js";

export type Kind = "receipt" | "plan" | "proof" | "proofs" | "list" | "ticket" | "bundle";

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
}

type Chain = draw.Trust["chain"];

/**
 * Which verifier is to judge a file. A list may begin just as a document does, since entrants choose their own names, so
 * only the keys of a whole JSON object count, or else both the name and the first key of a damaged one.
 */
function kindOf(file: Uint8Array, name: string): Kind {
  const start = new TextDecoder().decode(file.subarray(0, 1 << 16));
  if (!/^\s*\{/.test(start)) return "list";
  let fields: object;
  try {
    fields = JSON.parse(new TextDecoder().decode(file));
  } catch {
    return /\.json$/i.test(name) && /^\s*\{\s*"(plan_hash|plan|version)"/.test(start) ? "receipt" : "list";
  }
  if ("ticket" in fields && "chain" in fields) return "ticket";
  if ("stamp" in fields && "rounds" in fields) return "bundle";
  if (!("plan" in fields)) return "method" in fields && "chain" in fields ? "plan" : "list";
  return "entries" in fields ? "proofs" : "position" in fields ? "proof" : "receipt";
}

export const pieceOf = (bytes: Uint8Array, kind = kindOf(bytes, "")): Piece => ({
  bytes,
  standing: { kind, state: "open" },
});

/** Reads the reader's files, and gives each its standing in the report. */
export async function readFiles(report: Report, files: File[]): Promise<Piece[]> {
  report.files = files.map(() => ({ state: "open" }));
  const pieces: Piece[] = [];
  for (const [i, file] of files.entries()) {
    const buffer = await file.arrayBuffer().catch(() => {
      report.files[i].state = "failed";
      throw unknown("it was changed or moved after you chose it; remove it, and add it again");
    });
    const bytes = new Uint8Array(buffer);
    pieces.push({
      bytes,
      name: file.name,
      standing: Object.assign(report.files[i], { kind: kindOf(bytes, file.name) }),
    });
  }
  return pieces;
}

export const ofKind = (pieces: Piece[], ...kinds: Kind[]) =>
  pieces.filter(({ standing }) => kinds.includes(standing.kind!));

export const documentsIn = (pieces: Piece[]) => ofKind(pieces, "receipt", "plan", "proof", "proofs");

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

function readDocument({ standing: { kind }, bytes }: Piece, chain: Chain): Partial<Report> {
  if (kind === "receipt") {
    const { plan, round, extra } = draw.inspectReceipt(bytes, chain);
    return { plan, extra, round: round.round, due: Date.parse(round.due), randomness: round.randomness };
  }
  const proof = kind === "proof" ? draw.inspectEntry(bytes) : undefined;
  if (kind === "proofs") verified.proofs = draw.inspectHiddenList(bytes);
  const plan = proof?.plan ?? (kind === "proofs" ? verified.proofs!.plan : draw.parsePlan(bytes));
  draw.checkChain(plan, chain);
  const when = plan.due && { round: plan.round, due: Date.parse(plan.due) };
  const entrants = proof && [{ name: proof.name, weight: proof.weight, position: proof.position }];
  return { plan, ...when, entrants };
}

/** Checks each document alone, and that all are of one plan. It gives what they say together. */
export function readDocuments(pieces: Piece[], chain: Chain, alone?: (piece: Piece) => void): Partial<Report> {
  const documents = documentsIn(pieces);
  each(documents, (piece) => {
    piece.says = readDocument(piece, chain);
    piece.standing.plan = draw.planHash(piece.says.plan!);
    alone?.(piece);
  });
  const together: Partial<Report> = {};
  each(documents, ({ standing, says }) => {
    check(standing.plan === documents[0].standing.plan, "the documents here are not all of one plan");
    const values = [says!.randomness, together.randomness];
    check(values.includes(undefined) || values[0] === values[1], "two receipts give different values for one draw");
    Object.assign(together, says);
  });
  const entrants = documents.flatMap(({ says }) => says!.entrants ?? []);
  return { ...together, entrants: [...new Map(entrants.map((entrant) => [entrant.position, entrant])).values()] };
}

/** Checks a list against the report's plan, or else against the claim of its ID. */
function readList({ plan, answer, rules }: Report, bytes: Uint8Array): draw.List {
  check(rules!.entrants, "the plan fixes no list, so this file could have been written after the draw");
  return plan ? draw.checkList(plan, bytes) : draw.findList(answer!.stamp.claim!, bytes);
}

/** Takes a list, or else the organiser's own file, whose piece from then on is the plain list that it gives. */
async function takeList(report: Report, piece: Piece): Promise<void> {
  const { name, bytes, standing } = piece;
  try {
    verified.list = readList(report, bytes);
  } catch (refusal) {
    standing.state = "failed";
    const found = name !== undefined && (await matchImport({ name, bytes }, report.rules!));
    if (!found) throw refusal;
    verified.list = readList(report, (piece.bytes = found.file!));
    // A claim does not say whether its list was imported, until the list has shown its layout.
    if (!readAlike(verified.list.layout, found.layout)) throw refusal;
    if (!isBoundBy(found, report.plan ?? report.answer!.stamp.claim!)) report.unbound = name;
    report.imported = [...(report.imported ?? []), { description: found.description, leftOut: found.leftOut }];
  }
  pass([piece]);
}

/** Only receipts stay open after this. */
export async function takeLists(report: Report, pieces: Piece[]): Promise<void> {
  pass(ofKind(pieces, "plan", "proof"));
  for (const piece of ofKind(pieces, "list")) await takeList(report, piece);
  // No hash fixes a salt, so two files of proofs can differ, and one can differ from the list.
  const { list, proofs } = verified;
  each(ofKind(pieces, "proofs"), (piece) => {
    const isTrue = ({ salt }: draw.HiddenEntry, i: number) =>
      !salt || salt === (list ? list.saltAt(i) : (proofs!.entries[i].salt ?? salt));
    const { entries }: draw.HiddenList = JSON.parse(new TextDecoder().decode(piece.bytes));
    check(entries.every(isTrue), "a file of proofs has been changed, so that it does not find an entrant");
    pass([piece]);
  });
  if (!list) return void (proofs && Object.assign(report, { listMatches: true, hidden: true }));
  const { format, description, otherColumns, looksLikeTable } = list;
  Object.assign(report, { listMatches: true, format, readAs: description, otherColumns, looksLikeTable });
}

/** The page compares what was published itself, as it is typed, so here every sound receipt ends as unproven. */
export function repeat(report: Report, pieces: Piece[], chain: Chain): void {
  const { list, proofs } = verified;
  let result: draw.Result | undefined;
  each(ofKind(pieces, "receipt"), (piece) => {
    try {
      if (list || !proofs) draw.verifyReceipt(piece.bytes, { chain }, list);
      else draw.verifyHiddenReceipt(piece.bytes, { chain }, JSON.stringify(proofs));
    } catch (error) {
      if (!(error instanceof draw.UnprovenError)) throw error;
      result = error.claimed.result;
    }
    pass([piece]);
  });
  if (result) keepResult(report, result);
}
