// A lotto's bets, by how well they did.
import type { Rules } from "../../../js/src/draw/index.js";
import { drawsNumbers } from "../../../js/src/draw/plan.js";
import { Lotto, type Tally, UNREAD, type Win } from "../../../js/src/importer/index.js";
import { verified } from "./report.js";

const lottoOf = (rules: Rules) =>
  drawsNumbers(rules) && verified.result && !verified.partial ? new Lotto(rules) : undefined;

/** What gives each bet its classes. There is none for a draw of entrants, or without the whole result. */
export function judgeOf(rules: Rules): ((bet: string) => Win[]) | undefined {
  const lotto = lottoOf(rules);
  if (!lotto) return undefined;
  return (bet) => {
    const wins = lotto.winsOf(bet, verified.result!);
    return wins.length > 0 ? wins : [UNREAD];
  };
}

export const tallyOf = (rules: Rules): Tally | undefined =>
  verified.list && lottoOf(rules)?.tally(verified.list, verified.result!);

/** A table in which no spreadsheet takes a class for a date, or a bet for a formula. */
export function betsByClass(rules: Rules): Blob {
  const field = (bet: string) => `"${bet.replace(/^[=+@-]/, " $&").replaceAll('"', '""')}"`;
  const [judge, rows] = [judgeOf(rules)!, new Map(tallyOf(rules)!.classes.map(({ name }) => [name, [] as string[]]))];
  const hasSums = rules.lotto?.system || rules.lotto?.stakes;
  for (const { name: bet } of verified.list!) {
    for (const { name, count, stake = "" } of judge(bet))
      rows.get(name)!.push(`class ${name},${field(bet)}${hasSums ? `,${count},${stake}` : ""}\n`);
  }
  const titles = `\ufeffclass,bet${hasSums ? ",combinations,stake" : ""}\n`;
  return new Blob([titles, ...Array.from(rows.values(), (own) => own.join(""))]);
}
