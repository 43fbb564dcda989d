// Which row holds the titles, and what each column is for. A known title settles a question, and any other leaves it open.
import { check } from "../errors.js";
import { quote } from "../json.js";
import { amountIn, numberIn, titleOf } from "./cells.js";
import { NONE, type Option, type Reading, type Row, textOf } from "./reading.js";

const NAME =
  /^((full|user|customer|team|player)?names?|(entrant|participant|player|team)s?|nom|nombre|nome|naam|teilnehmer|имя|氏名|名前|姓名)$/;
const PART = /^((first|given|middle|last|family|sur|fore|vor|nach)name|prénom|apellidos?)$/;
const TICKETS = /^(weight|tickets|entries|chances|quantity)$/;
const SEED = /^seed(s|ing)?$/;
const OTHER = /^(email(address)?|id|ticket)$/;

export const isTitle = (cell: string) => [NAME, PART, TICKETS, SEED, OTHER].some((known) => known.test(titleOf(cell)));

/** How far down the titles may be, and how many rows show what a column holds. */
export const [NEAR_TOP, SAMPLE] = [20, 1000];
const MAX_COLUMNS = 1000;

export interface Columns {
  readonly header?: Row;
  readonly titles: string[];
  readonly body: Row[];
  readonly names: number[];
  /** Each is −1 if there is none. */
  readonly tickets: number;
  readonly seed: number;
  /** The columns in which a row of sums would show. */
  readonly amounts: number[];
}

export const filled = (row: Row) => row.cells.reduce((count, cell) => count + +(cell !== ""), 0);
export const isNumber = (cell: string) => !Number.isNaN(numberIn(cell));
const isData = (cell: string) => cell.includes("@") || isNumber(cell);

function headerOf(rows: Row[], isTable: boolean, r: Reading): Row | undefined {
  const { header, names = [], tickets, seed } = r.answers;
  if (header !== undefined) {
    const row = rows.find((row) => row.number === header);
    check(row || header === 0, `row ${header} is empty, so it is not the header`);
    return row;
  }
  const top = rows.slice(0, NEAR_TOP);
  const widest = Math.max(...top.map(filled));
  const named = [...names, tickets ?? NONE, seed ?? NONE]
    .filter((text) => text !== NONE && !/^\d+$/.test(text))
    .map(titleOf);
  const isKnown = (cell: string) => isTitle(cell) || (cell !== "" && named.includes(titleOf(cell)));
  const score = (row: Row) => {
    const known = row.cells.filter(isKnown);
    const settles = known.length > +row.cells.some(isData) && filled(row) >= Math.min(2, filled(top.at(-1)!));
    return settles ? known.length * MAX_COLUMNS + filled(row) : 0;
  };
  const best = top.reduce((best, row) => (score(row) > score(best) ? row : best));
  if (score(best) > 0) return best;
  if (!isTable && widest === 1) return undefined;
  const first = top.find((row) => 2 * filled(row) > widest)!;
  r.ask(
    "header",
    `row ${first.number}, ${quote(textOf(first))}: it may hold the columns' titles, or an entrant`,
    [first.number],
    [
      { label: "it holds titles", answer: { header: first.number } },
      { label: "it is an entrant", answer: { header: 0 } },
    ],
  );
  return first.cells.some(isData) && !first.cells.some(isKnown) ? undefined : first;
}

export function columnsOf(rows: Row[], isTable: boolean, r: Reading): Columns {
  const header = headerOf(rows, isTable, r);
  const body = rows.filter((row) => row !== header);
  const sample = body.slice(0, SAMPLE).filter((row) => row.number > (header?.number ?? 0));
  const width = Math.max(...[header ?? [], sample].flat().map((row) => row.cells.length));
  check(width <= MAX_COLUMNS, "the table has more than 1,000 columns");
  const all = Array.from({ length: width }, (_, i) => i);
  const titles = all.map((i) => header?.cells[i] || `column ${i + 1}`);
  const cells = all.map((i) => sample.map((row) => row.cells[i] ?? "").filter(Boolean));
  const titled = (known: RegExp) => all.filter((i) => known.test(titleOf(titles[i])));
  const numeric = all.filter((i) => 2 * cells[i].filter(isNumber).length > cells[i].length);
  const label = (i: number) => `${quote(titles[i], 40)}, such as ${quote(cells[i][0] ?? "", 40)}`;
  const place = (text: string) => {
    if (text === NONE) return -1;
    if (/^[1-9]\d*$/.test(text) && Number(text) <= width) return Number(text) - 1;
    const found = all.filter((i) => titleOf(titles[i]) === titleOf(text));
    const shown = titles.slice(0, 20).map((title) => quote(title, 40));
    check(
      found.length === 1,
      `${found.length} columns have the title ${quote(text)}; choose among ${shown.join(", ")}, or by number`,
    );
    return found[0];
  };
  const choose = (kind: "tickets" | "seed", text: string, among: number[]) => {
    const options = among.map((i): Option => ({ label: label(i), answer: { [kind]: String(i + 1) } }));
    r.ask(kind, text, [], [...options, { label: "no column does", answer: { [kind]: NONE } }]);
  };

  const { method, seeds = 0 } = r.game;
  let tickets = r.answers.tickets === undefined ? -1 : place(r.answers.tickets);
  let seed = r.answers.seed === undefined ? -1 : place(r.answers.seed);

  const chooseNames = () => {
    const used = all.filter((i) => cells[i].length > 0 && i !== tickets && i !== seed);
    const words = used.filter((i) => !numeric.includes(i));
    const [exact, parts] = [titled(/^name$/), titled(PART)];
    const named = exact.length > 0 ? exact : titled(NAME);
    if (named.length === 1 && parts.length === 0) return named;
    if (named.length === 0 && parts.length >= 2) return parts;
    if (used.length <= 1) return [used[0] ?? 0];
    if (words.length === 1 && titled(OTHER).every((i) => i === words[0])) return words;
    const likely = all.filter((i) => named.includes(i) || parts.includes(i));
    const joined = likely.length >= 2 ? likely : words.slice(0, 2);
    const choices = [...(joined.length >= 2 ? [joined] : []), ...used.map((i) => [i])];
    const options = choices.map((choice) => ({
      label: choice.map(label).join(", with "),
      answer: { names: choice.map((i) => String(i + 1)) },
    }));
    r.ask("names", "which columns make up an entrant's name?", [], options);
    return choices[0];
  };
  const names = r.answers.names?.length ? r.answers.names.map(place) : chooseNames();
  const isFree = (i: number) => !names.includes(i) && i !== tickets && i !== seed;

  if (r.answers.seed === undefined && (method ?? "bracket") === "bracket") {
    const [known, free] = [titled(SEED).filter(isFree), numeric.filter(isFree)];
    if (known.length === 1 && (!method || seeds > 0)) seed = known[0];
    else if (known.length > 0 && seeds === 0)
      choose("seed", "a column holds seeds, but the draw has none; give it a number of seeds", []);
    else if (seeds > 0 && free.length > 0)
      choose("seed", "does a column hold the seeds? If none does, the first rows are seeded", free);
  }

  // Numbers that count the rows, or are as long as a telephone's, are hardly tickets.
  const isCode = (i: number) =>
    (cells[i].length >= 3 &&
      cells[i].every((cell, k) => numberIn(cell) === numberIn(cells[i][0]) + k) &&
      /^(id|#|no|nr|row|)$/.test(titleOf(header?.cells[i] ?? "?"))) ||
    cells[i].every((cell) => /^(0\d{3}|\d{9})/.test(cell));
  const amounts = all.filter((i) => isFree(i) && (titled(TICKETS).includes(i) || (numeric.includes(i) && !isCode(i))));
  const weighs = !method || method === "winners" || method === "sample";
  if (r.answers.tickets === undefined) {
    const known = titled(/^weight$/).filter(isFree);
    const open = amounts.filter((i) => cells[i].some((cell) => cell !== "1"));
    if (weighs && known.length === 1) tickets = known[0];
    else if (weighs && open.length > 0) choose("tickets", "does a column hold each entrant's number of tickets?", open);
  }
  check(weighs || tickets < 0, "only a draw of winners or a sample can have weights");
  const used = [...names, ...[tickets, seed].filter((i) => i >= 0)];
  check(
    !used.includes(-1) && new Set(used).size === used.length,
    "a name needs a column, and no column can be used twice",
  );

  const answer = (i: number) => (i < 0 ? NONE : String(i + 1));
  Object.assign(r.settled, {
    header: header?.number ?? 0,
    names: names.map(answer),
    tickets: answer(tickets),
    seed: answer(seed),
  });
  const isMoney = (i: number) =>
    !numeric.includes(i) && 2 * cells[i].filter((cell) => !Number.isNaN(amountIn(cell))).length > cells[i].length;
  const summed = tickets >= 0 ? [tickets] : all.filter((i) => isFree(i) && (amounts.includes(i) || isMoney(i)));
  return { header, titles, body, names, tickets, seed, amounts: summed };
}
