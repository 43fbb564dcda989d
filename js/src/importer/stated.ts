// Writes and reads a plan's statement of how its file was read. LISTS.md has the grammar.
import { unprintable } from "../draw/text.js";
import { type Answers, type LeftOut, NONE, type Reading } from "./reading.js";
import { NAMES_SEPARATOR } from "./table.js";

/** It stands for more rows than a plan has room for. */
const MANY_ROWS = "many";

const MARKS: Record<string, string> = { tab: "\t", semicolon: ";", comma: ",", bar: "|", point: ".", none: NONE };
const wordFor = (mark?: string) => Object.keys(MARKS).find((word) => MARKS[word] === mark);

const GRAMMAR = new RegExp(
  (
    "^(?:sheet=(N)|(?:encoding=([a-z0-9_:.-]+) )?separator=(tab|semicolon|comma|bar|none))" +
    "(?: header=(0|N) names=(N(?:,N)*) tickets=(N|none|in-name) seed=(N|none))?" +
    "(?: decimal=(point|comma))?(?: repeats=(add|once|apart))?(?: drop=(many|N(?:,N)*))?$"
  ).replaceAll("N", "[1-9]\\d{0,8}"),
);

/** The statements of files that have only bets, or names, or names and then tickets. */
export const SIMPLEST = Object.keys(MARKS).flatMap((word) => [
  `separator=${word}`,
  ...[0, 1].flatMap((row) =>
    [NONE, 2].map((tickets) => `separator=${word} header=${row} names=1 tickets=${tickets} seed=none`),
  ),
]);

/** Says how a file was read. It has only numbers and fixed words, since a private list's plan is public. */
export function statementOf({ settled, sheets, leftOut }: Reading, isBets: boolean): string {
  const { sheet, encoding, separator, header, names, tickets, seed, decimal, repeats } = settled;
  const isChosen = ({ kind, why }: LeftOut) =>
    kind !== "zero" && kind !== "repeat" && why !== NAMES_SEPARATOR && (kind !== "header" || isBets);
  const fields = {
    ...(sheets.length > 0
      ? { sheet: sheets.indexOf(sheet!) + 1 }
      : { encoding: encoding?.trim().toLowerCase(), separator: wordFor(separator) }),
    ...(!isBets && { header, names, tickets, seed }),
    decimal: wordFor(decimal),
    repeats,
  };
  const spelt = (drop: string) =>
    Object.entries({ ...fields, drop })
      .flatMap(([key, value = ""]) => (value === "" ? [] : [`${key}=${value}`]))
      .join(" ");
  const whole = spelt(String(leftOut.filter(isChosen).map(({ row }) => row)));
  return unprintable(whole) ? spelt(MANY_ROWS) : whole;
}

/** What a plan says of its file. */
export interface Statement {
  readonly answers: Answers;
  /** From 1, among those with text. */
  readonly sheet?: number;
  /** Every row counts that it does not drop. */
  readonly hasRows: boolean;
}

/** It gives nothing for none, and for one that only a later release knows. */
export function parseStatement(text = ""): Statement | undefined {
  const parts = GRAMMAR.exec(text);
  if (!parts) return undefined;
  const [, sheet, encoding, separator, header, names, tickets, seed, decimal, repeats, drop] = parts;
  const hasRows = drop !== MANY_ROWS;
  const answers = {
    ...(header && { header: Number(header), names: names.split(","), tickets, seed }),
    ...(hasRows && drop && { drop: drop.split(",").map(Number) }),
    encoding,
    separator: MARKS[separator],
    decimal: MARKS[decimal],
    repeats,
  };
  return { answers, hasRows, ...(sheet && { sheet: Number(sheet) }) };
}
