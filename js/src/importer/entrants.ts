// From the rows of a table to its entrants.
import { MAX, unprintable } from "../draw/text.js";
import { check } from "../errors.js";
import { quote } from "../json.js";
import { amountIn, isAmbiguous, isError, numberIn, titleOf } from "./cells.js";
import { type Columns, filled, nameCells, nameOf as nameIn } from "./columns.js";
import { SAMPLE } from "./contents.js";
import { oddRows } from "./edges.js";
import { groupCounts } from "./groups.js";
import { askEnd, labels } from "./labels.js";
import { DATE } from "./looks.js";
import { repeatsIn } from "./names.js";
import { type Entry, AN_ENTRANT as KEEP, type Option, type Reading, type Row } from "./reading.js";
import { findSums } from "./sums.js";
import { cutTickets, cutUnit, ticketsIn, weighs } from "./tickets.js";

const IS_JOINED = "its lines look like rows that a stray quote has joined";
const BYE = /^[(-]? ?bye ?\d* ?[)-]?$/i;
/** Arithmetic cannot tell "Total, 3" after 1 and 2 from an entrant. This only adds to what it finds. */
export const TOTAL = /\b([Ss]ub|SUB)?([Tt]otals?|TOTALS?)\b/;

type Candidate = Entry & { readonly source: Row };

function askDecimal({ body, tickets }: Columns, r: Reading): void {
  const { decimal } = r.answers;
  check(!decimal || decimal === "." || decimal === ",", "the decimal mark is a point or a comma");
  const row =
    !decimal && tickets >= 0 && body.find((row) => isAmbiguous(cutUnit(row.cells[tickets])[0], r.settled.separator));
  if (!row) return;
  const [cell] = cutUnit(row.cells[tickets]);
  const options = [".", ","].map((decimal) => ({ label: `it is ${numberIn(cell, decimal)}`, answer: { decimal } }));
  r.ask(
    "decimal",
    `row ${row.number}: ${quote(cell)} may have a decimal mark, or a mark of thousands`,
    [row.number],
    options,
  );
}

const ticketsInName = ({ names }: Columns, row: Row) => cutTickets(nameCells(names, row))[1];

function sumRows(rows: Row[], columns: Columns, r: Reading): Set<Row> {
  const { amounts, tickets, titles } = columns;
  const { decimal } = r.answers;
  const apart = (i: number) => rows[i].number > rows[i - 1].number + 1;
  const amountsIn = (column: number) =>
    rows.map((row) => {
      const amount = column === tickets ? ticketsIn(row.cells[column], r) : amountIn(row.cells[column] ?? "", decimal);
      return column === tickets && amount % 1 > 0 ? NaN : amount; // that row is in doubt anyway
    });
  const series = amounts.map(amountsIn);
  if (columns.areInName) series.push(rows.map((row) => ticketsInName(columns, row)));
  // As in "Ann: 5", which people type.
  else if (titles.length === 1 && rows.length <= SAMPLE)
    series.push(rows.map(({ cells }) => amountIn(/ ([^ ]*)$/.exec(cells[0])?.[1] ?? "", decimal)));
  const sums = series.flatMap((values) => [...findSums(values, apart, r.former)].map((i) => rows[i]));
  return new Set([...sums, ...(r.asksLess ? [] : groupCounts(rows, columns))]);
}

/** Asks about a name of several columns, if a stratum's name is only the start of the first. */
function fitsStratum(row: Row, { names }: Columns, r: Reading): boolean {
  const cell = row.cells[names[0]] ?? "";
  if (names.length === 1 || !cell.includes(" ")) return true;
  const stratum = r.game.strata?.find(({ name }) => cell[name.length] === " " && cell.startsWith(name));
  if (!stratum) return true;
  const why = `${quote(cell)} would be in the stratum ${quote(stratum.name)}; if it is another, rename one`;
  return r.admits(row, "name", why, "it is in that stratum");
}

/** Gives each row one verdict: it counts, it is left out, or it is asked about. */
function candidatesIn(columns: Columns, r: Reading): Candidate[] {
  const { header, body, names, tickets } = columns;
  const nameOf = (row: Row) => nameIn(columns, row);
  const below = body.filter((row) => row.number > (header?.number ?? 0));
  const sums = sumRows(below, columns, r);
  const real = below.filter((row) => !BYE.test(nameOf(row)));
  const odd = oddRows(real, nameOf, !!header);
  for (const row of r.looks.setOff(real, [...names, ...columns.amounts], r.former)) odd.add(row);
  const hasGone = (row: Row) => odd.has(row) || sums.has(row) || r.isDropped(row) || TOTAL.test(nameOf(row));
  const ends = r.former ? [] : labels(columns, real, hasGone);
  const used = [tickets, columns.seed, ...names];
  const headerText = header && titleOf(header.cells.join("\n"));

  const counts = (row: Row, name: string, weight: number): boolean => {
    if (r.drops(row) || r.lacksValue(row, used)) return false;
    const isAbove = !!header && row.number < header.number;
    if (isAbove && filled(row) === 1 && filled(header) > 1 && !r.isKept(row))
      return r.leave(row, "title", "it is a title above the header");
    if (header && name.length === nameOf(header).length && titleOf(row.cells.join("\n")) === headerText)
      return r.leave(row, "header", "it repeats the header");
    if (BYE.test(name) && r.game.method === "bracket" && !r.isKept(row))
      return r.leave(row, "bye", "the draw gives the byes");
    if (weight === 0 && r.joined.has(row.number) && !r.former) return r.admits(row, "cells", IS_JOINED);
    if (weight === 0) return r.leave(row, "zero", "it has no tickets");
    const fault = name === "" ? "is empty" : /^name$/i.test(name) ? "is a column's title" : unprintable(name);
    if (fault) return r.admits(row, "name", `the name ${fault}`);
    if (Number.isNaN(weight) && !row.cells[tickets])
      return r.admits(row, "weight", "its number of tickets is missing", "it has one ticket");
    if (!Number.isSafeInteger(weight))
      return r.admits(row, "weight", `${quote(row.cells[tickets])} is no whole number of tickets`);
    if (r.looks.has(row, tickets, DATE))
      return r.admits(row, "weight", "it has a date for its tickets", `it has ${weight} tickets`);
    if (!r.former && !["", columns.unit].includes(cutUnit(row.cells[tickets])[1]))
      return r.admits(row, "weight", "its tickets have a unit of their own", `it has ${weight} tickets`);
    if (isAbove) return r.admits(row, "title", "it stands above the header", KEEP);
    if (r.joined.has(row.number)) return r.admits(row, "cells", IS_JOINED, "it is one entrant");
    if (names.some((i) => isError(row.cells[i] ?? "")))
      return r.admits(row, "error", "a spreadsheet's error stands for the name", KEEP);
    if (sums.has(row) || TOTAL.test(name)) return r.admits(row, "sum", "it may be a sum of other rows", KEEP);
    if (header && row.cells.length > header.cells.length && r.settled.sheet === undefined)
      return r.admits(row, "cells", "it has more cells than the header, as if a name were cut in two", KEEP);
    if (BYE.test(name) || /^[-=_*.–—`]+$/.test(name)) return r.admits(row, "odd", "it may only fill a place", KEEP);
    if (ends.includes(row))
      return r.admits(row, "end", "it is unlike the other rows, and may be a header or a footer", KEEP);
    return !odd.has(row) || r.admits(row, "odd", "it is unlike the other rows, and may be a title or a footer", KEEP);
  };
  const candidates: Candidate[] = [];
  for (const source of body) {
    const name = nameOf(source);
    const weight = columns.areInName
      ? ticketsInName(columns, source)
      : tickets < 0
        ? 1
        : ticketsIn(source.cells[tickets], r);
    if (counts(source, name, weight) && fitsStratum(source, columns, r))
      candidates.push({ row: source.number, name, weight: weight || 1, source });
  }
  askEnd(columns, candidates.at(-1)?.source, r);
  return candidates;
}

function withoutRepeats(candidates: Candidate[], r: Reading): Candidate[] {
  const answer = r.answers.repeats;
  check(!answer || ["add", "once", "apart"].includes(answer), "repeats are add, once or apart");
  const repeats = repeatsIn(candidates, answer !== "apart");
  if (repeats.size === 0) return candidates;
  if (answer === "add" || answer === "once") {
    for (const [repeat, first] of repeats) {
      if (answer === "add") first.weight += repeat.weight;
      r.leave(
        repeat.source,
        "repeat",
        answer === "add" ? `its tickets are added to row ${first.row}` : `it repeats row ${first.row}`,
      );
    }
  } else if (!r.doubts.some(({ kind }) => kind === "names")) {
    // Which names repeat is open until it is known what a name is.
    const options: Option[] = [{ label: "only the first row of each name counts", answer: { repeats: "once" } }];
    if (weighs(r)) options.unshift({ label: "the tickets of a name's rows add up", answer: { repeats: "add" } });
    if (repeatsIn(candidates, false).size === 0)
      options.push({ label: "they are different entrants", answer: { repeats: "apart" } });
    const pairs = [...repeats].map(
      ([repeat, first]) => `row ${repeat.row}, ${quote(repeat.name)}, repeats row ${first.row}`,
    );
    r.ask(
      "repeats",
      pairs.join("; "),
      [...repeats.keys()].map((repeat) => repeat.row),
      options,
    );
  }
  return candidates.filter((candidate) => !repeats.has(candidate));
}

/** One address in two cases is one person, whatever the names beside it. */
function withoutSecondAddresses(candidates: Candidate[], { names }: Columns, r: Reading): Candidate[] {
  const column = candidates[0]?.source.cells.findIndex((cell, i) => cell.includes("@") && !names.includes(i)) ?? -1;
  const addressOf = ({ source }: Candidate) => source.cells[column] ?? "";
  if (column < 0 || !candidates.some((candidate) => /\p{Lu}/u.test(addressOf(candidate)))) return candidates;
  const firsts = new Map<string, Candidate>();
  return candidates.filter((candidate) => {
    const key = addressOf(candidate).toLowerCase();
    const first = firsts.get(key);
    if (!first) firsts.set(key, candidate);
    if (!first || addressOf(first) === addressOf(candidate)) return true;
    return r.admits(candidate.source, "address", `it has the address of row ${first.row}, in another case`, KEEP);
  });
}

/** A bracket seeds the first on its list, so the seeds go to the top. */
function seedsFirst(candidates: Candidate[], { seed }: Columns, r: Reading): Candidate[] {
  if (seed < 0) return candidates;
  const rank = ({ source }: Candidate) => numberIn(source.cells[seed] ?? "") || Number.MAX_VALUE;
  candidates.sort((a, b) => rank(a) - rank(b));
  if (r.doubts.length > 0) return candidates;
  candidates.slice(0, r.game.seeds ?? 0).forEach((candidate, i) => {
    const next = candidates[i + 1];
    check(
      rank(candidate) < Number.MAX_VALUE,
      `the draw has ${r.game.seeds} seeds, but only ${i} rows have a seed's number`,
    );
    check(!next || rank(next) > rank(candidate), `rows ${candidate.row} and ${next?.row} have the same seed`);
  });
  return candidates;
}

export function entrantsIn(columns: Columns, r: Reading): Entry[] {
  if (columns.header) r.leave(columns.header, "header", "it holds the columns' titles");
  askDecimal(columns, r);
  const unique = withoutSecondAddresses(withoutRepeats(candidatesIn(columns, r), r), columns, r);
  check(unique.reduce((sum, { weight }) => sum + weight, 0) <= MAX, `the tickets add up to more than ${MAX}`);
  return seedsFirst(unique, columns, r).map(({ row, name, weight }) => ({ row, name, weight }));
}
