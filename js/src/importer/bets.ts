// Checks bets against the rules of their game.
import { unprintable } from "../draw/text.js";
import { keysOf } from "./cells.js";
import { betIn, kenoDoubts, strayDoubts } from "./keno.js";
import { Lotto, ticketOf } from "./lotto.js";
import type { Entry, Reading, Row } from "./reading.js";

export function betsIn(rows: Row[], r: Reading): Entry[] {
  const lotto = new Lotto(r.game);
  const [tickets, lines] = [new Map<string, { row: number; ticket: string }>(), new Map<string, number>()];
  const doubtsIn = r.game.lotto?.system ? strayDoubts : lotto.isKeno && !r.former ? kenoDoubts : undefined;
  const doubt = doubtsIn?.(lotto, r.game, rows);
  const bets: Entry[] = [];
  for (const row of rows) {
    if (r.drops(row) || r.lacksValue(row, [...row.cells.keys()])) continue;
    const name = betIn(row);
    const unfit = unprintable(name) ?? (/^[=+@-]/.test(name) ? "begins as a spreadsheet's formula does" : undefined);
    if (unfit) {
      r.admits(row, "name", `the bet ${unfit}`);
      continue;
    }
    const [line] = keysOf(name, false);
    const [key] = keysOf(ticketOf(line), true);
    const [same, first] = [lines.get(line), tickets.get(key)];
    const again = r.game.lotto?.lines
      ? same && "its ticket has the same bet on an earlier row"
      : first && `its ticket is on row ${first.row} too`;
    const respelt =
      first && first.ticket !== ticketOf(name)
        ? `its ticket is written otherwise on row ${first.row}, but would count as the same`
        : undefined;
    const fault = again || (lotto.faultOf(name) ?? doubt?.(row) ?? respelt);
    if (!first) tickets.set(key, { row: row.number, ticket: ticketOf(name) });
    const isHeader = row === rows[0] && !lotto.wordsOf(name).some((word) => /^\d+$/.test(word));
    const [kind, why] = isHeader ? ["header", "it has no numbers, and may be a header"] : ["bet", fault!];
    if (fault && !r.admits(row, kind, why, same ? undefined : "the game's rules allow it")) continue;
    lines.set(line, row.number);
    bets.push({ row: row.number, name, weight: 1 });
  }
  return bets;
}
