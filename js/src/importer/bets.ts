// Checks bets against the rules of their game.
import type { Drum } from "../draw/plan.js";
import { unprintable } from "../draw/text.js";
import { quote } from "../json.js";
import { keysOf } from "./cells.js";
import type { Entry, Reading, Row } from "./reading.js";

/** A lone drum that gives so many numbers is a keno's, whose players choose how many to mark. */
const KENO = 10;

function faultOf(words: string[], drums: readonly Drum[]): string | undefined {
  const stray = words.find((word) => !/^-?\d{1,16}$/.test(word));
  if (stray !== undefined)
    return `${quote(stray)} is no number, and a bet is one word for its ticket and then its numbers`;
  const most = drums.reduce((sum, drum) => sum + drum.count, 0);
  const least = drums.length === 1 && drums[0].distinct && most >= KENO ? 1 : most;
  if (words.length < least || words.length > most)
    return `it has ${words.length} numbers after its ticket, and the game draws ${most}`;
  const left = words.map(Number);
  for (const { count, min, max, distinct } of drums) {
    const seen = new Set<number>();
    for (const number of left.splice(0, count)) {
      if (number < min || number > max) return `${number} is not among the numbers from ${min} to ${max}`;
      if (distinct && seen.has(number)) return `it has ${number} twice`;
      seen.add(number);
    }
  }
}

export function betsIn(rows: Row[], r: Reading): Entry[] {
  const { count = 0, range } = r.game;
  const drums = r.game.drums ?? (range ? [{ count, ...range }] : []);
  const between = drums.some((drum) => drum.min < 0) ? /[ ,;|+/:"]+/ : /[ ,;|+/:"-]+/;
  const [tickets, lines] = [new Map<string, number>(), new Map<string, number>()];
  const bets: Entry[] = [];
  for (const row of rows) {
    if (r.drops(row)) continue;
    const name = row.cells.filter(Boolean).join(" ");
    const unfit = unprintable(name) ?? (/^[=+@-]/.test(name) ? "begins as a spreadsheet's formula does" : undefined);
    if (unfit) {
      r.admits(row, "name", `the bet ${unfit}`);
      continue;
    }
    const ticket = name.split(/[ ,;|]/, 1)[0];
    const [line, key] = [keysOf(name, false)[0], keysOf(ticket, true)[0]];
    const [same, first] = [lines.get(line), tickets.get(key)];
    const words = name.slice(ticket.length).split(between).filter(Boolean);
    const fault = first ? `its ticket is on row ${first} too` : faultOf(words, drums);
    if (!first) tickets.set(key, row.number);
    const isHeader = row === rows[0] && !words.some((word) => /^\d+$/.test(word));
    const [kind, why] = isHeader ? ["header", "it has no numbers, and may be a header"] : ["bet", fault!];
    if (fault && !r.admits(row, kind, why, same ? undefined : "the game's rules allow it")) continue;
    lines.set(line, row.number);
    bets.push({ row: row.number, name, weight: 1 });
  }
  return bets;
}
