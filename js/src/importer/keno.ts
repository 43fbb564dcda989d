// A keno's bet may have any count of numbers, so that count cannot show a stray one. This looks for other signs.
import { firstWord, type Lotto, ticketOf } from "./lotto.js";
import type { Row } from "./reading.js";

export const betIn = ({ cells }: Row) => cells.filter(Boolean).join(" ");

/** It takes "N1" and "N2" for alike, and passes over the ticket's title. */
function hasUnlikeTitles({ cells }: Row): boolean {
  const titles = cells.join().split(/[,;|]/).filter(Boolean).slice(1);
  return new Set(titles.map((title) => /[^ "\d](.*[^ "\d])?/.exec(title)?.[0])).size > 1;
}

function hasUnlikeSigns(numbers: string): boolean {
  const gaps = numbers.split(/\d+/).slice(1, -1);
  return new Set(gaps.map((gap) => /[^ "]/.exec(gap)?.[0])).size > 1;
}

/** A test for the bets of a file that fit their game. */
export function kenoDoubts(lotto: Lotto, rows: Row[]): (bet: string) => string | undefined {
  const tickets = rows.map((row) => ticketOf(betIn(row)));
  const share = (pattern: RegExp) => tickets.filter((ticket) => pattern.test(ticket)).length / rows.length;
  const [haveDigits, areNumbers] = [share(/\d/) > 0.5, share(/^\d+$/) >= 0.5];
  const start = rows.findIndex((row, i) => /\d/.test(tickets[i]) || !lotto.faultOf(betIn(row)));
  const header = rows.slice(0, start).findLast(hasUnlikeTitles);
  return (bet) => {
    const ticket = ticketOf(bet);
    if (haveDigits && !/\d/.test(ticket)) return "its ticket has no digit, unlike most, so it may be a sum";
    if (!areNumbers && /^\d+$/.test(ticket) && !lotto.faultOf(` ${ticket}`))
      return "its first number would be taken for its ticket";
    if (hasUnlikeSigns(bet.slice(firstWord(bet).length)))
      return "different signs stand between its numbers, so some may be a date or a stake";
    if (header)
      return `by the titles in row ${header.number}, some of its numbers may be no marks; remove any such column`;
  };
}
