// A lotto's bets, by how well they did.
import type { Rules } from "../../../js/src/draw/index.js";
import { drawsNumbers } from "../../../js/src/draw/plan.js";
import { Lotto, type PrizeClass } from "../../../js/src/importer/index.js";
import { verified } from "./report.js";

/** The class of the bets that do not fit their game. */
const UNREAD: PrizeClass = { name: "unread", right: [], marked: 0 };

/** What gives each bet its class. There is none for a draw of entrants, or without the whole result. */
export function judgeOf(rules: Rules): ((bet: string) => PrizeClass) | undefined {
  const { result, partial } = verified;
  if (!drawsNumbers(rules) || !result || partial) return undefined;
  const lotto = new Lotto(rules);
  return (bet) => lotto.classOf(bet, result) ?? UNREAD;
}

function bestFirst(a: PrizeClass, b: PrizeClass): number {
  const [one, other] = [a, b].map(({ right, marked }) => [
    right.length,
    right.reduce((sum, n) => sum + n, 0),
    ...right,
    -marked,
  ]);
  return one.map((figure, i) => other[i] - figure).find(Boolean) ?? 0;
}

function sortBets(rules: Rules): (PrizeClass & { bets: string[] })[] {
  const [judge, classes] = [judgeOf(rules), new Map<string, PrizeClass & { bets: string[] }>()];
  if (!judge || !verified.list) return [];
  for (const { name: bet } of verified.list) {
    const prize = judge(bet);
    if (!classes.has(prize.name)) classes.set(prize.name, { ...prize, bets: [] });
    classes.get(prize.name)!.bets.push(bet);
  }
  return [...classes.values()].sort(bestFirst);
}

export const countClasses = (rules: Rules) =>
  sortBets(rules).map(({ bets, ...prize }) => ({ ...prize, count: bets.length }));

/** A table in which no spreadsheet takes a class for a date, or a bet for a formula. */
export function betsByClass(rules: Rules): Blob {
  const field = (bet: string) => `"${bet.replace(/^[=+@-]/, " $&").replaceAll('"', '""')}"`;
  const rows = sortBets(rules).map(({ name, bets }) => bets.map((bet) => `class ${name},${field(bet)}\n`).join(""));
  return new Blob(["\ufeffclass,bet\n", ...rows]);
}
