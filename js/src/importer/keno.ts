// A keno's or a system bet has no fixed count of numbers, so that cannot show a stray one. This looks for other signs.
import { TOTAL } from "./entrants.js";
import { firstWord, type Lotto, ticketOf } from "./lotto.js";
import type { Game, Row } from "./reading.js";
import { isTitle } from "./titles.js";

export const betIn = ({ cells }: Row) => cells.filter(Boolean).join(" ");

/**
 * It takes "N1" and "N2", or "1st" and "2nd", for alike, and passes over the title above a bet's ticket. The others may
 * be of so many kinds.
 */
function hasUnlikeTitles(header: Row, bet: Row, kinds: number): boolean {
  const text = header.cells.join();
  const isSpaced = !/[,;|]/.test(text + bet.cells.join());
  const all = isSpaced ? text.match(/^[^ ]+|[^ ]*[^ \d] \d+\b|[^ ]+/g)! : text.split(/[,;|]/);
  const [first = "", ...titles] = all.slice(bet.cells.findIndex(Boolean));
  if (/\d/.test(first)) return false; // a date, or a spoilt bet
  const words = titles.filter(Boolean).map((title) => title.replace(/\d+\p{L}{0,3}|[ "]/gu, ""));
  const runs = words.filter((word, i) => word !== words[i - 1]).length;
  return runs > kinds && (!isSpaced || runs < words.length || isTitle(first)); // mere words may be the game's name
}

/** A test for a word that may be one more of these random codes, with no digit by chance. "K1" is no such code. */
function codesLike(tickets: string[]): (word: string) => boolean {
  const shapeOf = (code: string) => `${code.length} ${code === code.toUpperCase()}`;
  const isOfOneCase = (code: string) => /^([A-Z\d]+|[a-z\d]+)$/.test(code);
  const counts = new Map<string, number>();
  for (const shape of tickets.filter((code) => /\d\D/.test(code) && isOfOneCase(code)).map(shapeOf))
    counts.set(shape, (counts.get(shape) ?? 0) + 1);
  return (word) => isOfOneCase(word) && 4 * (counts.get(shapeOf(word)) ?? 0) > tickets.length;
}

/** A test for a bet that fits its game, but may have a number that is no mark of the first drum. */
export function strayDoubts(lotto: Lotto, { drums = [] }: Game, rows: Row[]): (row: Row) => string | undefined {
  const start = rows.findIndex((row) => !lotto.faultOf(betIn(row)));
  const [kinds, stakes] = [Math.max(1, drums.length), +lotto.hasStakes];
  const header = rows.slice(0, Math.max(0, start)).findLast((row) => hasUnlikeTitles(row, rows[start], kinds + stakes));
  const last = drums.slice(1).reduce((sum, { count }) => sum + count, stakes);
  return (row) => {
    const bet = betIn(row);
    const gaps = bet
      .slice(firstWord(bet).length)
      .split(/\d+/)
      .slice(1, -1 - last);
    if (!lotto.isKeno && gaps.length < drums[0].count) return undefined; // it is no system bet
    if (new Set(gaps.map((gap) => /[^ "]/.exec(gap)?.[0])).size > 1)
      return "different signs stand between its numbers, so some may be a date or a stake";
    if (header)
      return `by the titles in row ${header.number}, some of its numbers may be no marks; remove any such column`;
  };
}

/** strayDoubts for a keno, whose bet also fits without its ticket. */
export function kenoDoubts(lotto: Lotto, game: Game, rows: Row[]): (row: Row) => string | undefined {
  const tickets = rows.map((row) => ticketOf(betIn(row)));
  const haveDigits = 2 * tickets.filter((ticket) => /\d/.test(ticket)).length > rows.length;
  const isCode = codesLike(tickets);
  const fits = (row: Row) => !lotto.faultOf(betIn(row));
  const isOnDrum = (ticket: string) => !lotto.faultOf(` ${ticket}${lotto.hasStakes ? " x1" : ""}`);
  // Tickets that count up from 1 are numbers of the drum, or else some are just beyond it.
  const numbers = tickets.filter((ticket) => /^\d+$/.test(ticket));
  const isJustBeyond = (ticket: string) => ticket.replace(/^0+/, "").length <= 3 && !isOnDrum(ticket);
  const countUp =
    2 * numbers.length >= rows.length &&
    (numbers.some(isJustBeyond) || 2 * numbers.filter(isOnDrum).length > numbers.length);
  const stray = strayDoubts(lotto, game, rows);
  let column = Infinity;
  for (const row of rows) {
    const at = row.cells.findIndex(Boolean);
    if (at < column && fits(row)) column = at;
  }
  return (row) => {
    const ticket = ticketOf(betIn(row));
    if (haveDigits && !/\d/.test(ticket) && (TOTAL.test(ticket) || !isCode(ticket)))
      return "its ticket has no digit, unlike most, so it may be a sum";
    if ((!countUp || !row.cells[column]) && /^\d+$/.test(ticket) && isOnDrum(ticket))
      return "its first number would be taken for its ticket";
    return stray(row);
  };
}
