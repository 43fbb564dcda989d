// What an examination tells the page, and what the worker keeps of it.
import type * as draw from "../../../js/src/draw/index.js";
import type { Imported, Tally } from "../../../js/src/importer/index.js";
import type { Stamp } from "../../../js/src/index.js";
import type { Series, TicketAnswer } from "../../../js/src/ticket/index.js";
import type { Standing } from "./given.js";
import type { Failure } from "./rounds.js";
import type { Hit } from "./search.js";

export type Step = "document" | "list" | "result";

/** How far some files, or the look-up of an ID, got. Each field is there only once it has been verified. */
export interface Report {
  /** An ID or a ticket's code, or else the file that can prove the most. */
  kind: "id" | "ticket" | "receipt" | "proof" | "plan" | "list";
  /** One for each of the reader's files, in their order. */
  files: Standing[];
  /** Or a ticket's code. */
  id?: string;
  /** What the chain holds for that code, and the timetable if it is of a series. */
  ticket?: TicketAnswer;
  series?: Series;
  /** What the chain holds for an ID that was looked up. */
  answer?: draw.Answer;
  /** An ID alone gives the rules and the hash, but not the plan with its title. */
  plan?: draw.Plan;
  rules?: draw.Rules;
  hash?: string;
  round?: number;
  due?: number;
  /** The plan reached the chain only when the draw had closed, so nothing shows that its ID is older. */
  late?: boolean;
  /** When the chain held the ID, if it was announced by its closing time. It is then not late. */
  announced?: number;
  randomness?: string;
  extra?: number;
  listMatches?: true;
  /** The list is a file of proofs. */
  hidden?: true;
  /** The result has entry numbers in place of names. */
  unnamed?: true;
  /** A file was not the list itself, but one that gives the list when it is imported so. */
  imported?: Pick<Imported, "description" | "reading" | "leftOut" | "kept" | "hidden">[];
  /** The names of such files that hold more than the plan binds. */
  unbound?: string[];
  format?: string;
  readAs?: string;
  otherColumns?: readonly string[];
  looksLikeTable?: boolean;
  /** The start of each part of the result. It follows from the plan, which may have been made after the round. */
  result?: draw.Result;
  /** How many of a lotto's bets are in each class, best first. */
  tally?: Tally;
  /** Those whose proofs of entry were given. */
  entrants?: (Hit & { position: number })[];
  /** For an ID: what its link has, the receipt that it gave, and a link that also names those drawn. An ID alone is neither private nor public. */
  link?: { private: boolean; public?: boolean; hasFile: boolean; receipt?: Blob; named?: string };
  failed?: Failure & { step: Step };
}

const MOST_SHOWN = 1000;

/** What this worker's examination has verified. `partial` means that the result is only the start of the draw. */
export const verified: {
  announcement?: Stamp;
  list?: draw.List;
  proofs?: draw.HiddenList;
  file?: Uint8Array;
  result?: draw.Result;
  partial?: boolean;
} = {};

export const entryAt = (position: number) => `Entry ${(position + 1).toLocaleString("en")}`;

/** The worker keeps all of a result, for searches and for paper, and the page gets its start. */
export function keepResult(report: Report, result: draw.Result): void {
  const { drums, ...parts } = (verified.result = result);
  const start = Object.fromEntries(Object.entries(parts).map(([part, all]) => [part, all.slice(0, MOST_SHOWN)]));
  report.result = { ...start, ...(drums && { drums: drums.map((numbers) => numbers.slice(0, MOST_SHOWN)) }) };
}

export const wholeResult = () => verified.result;
