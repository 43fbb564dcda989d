// A knockout bracket's tree.
import type { Match } from "../../../js/src/draw/index.js";
import { type Child, el, name } from "./dom.js";

/** A tree with more first-round matches than this fits neither a screen nor a sheet of paper. */
export const MOST_DRAWN = 32;
/** Long names take more lines. For each of these lengths in bytes that one exceeds, a sheet holds a round less. */
const LONG_NAMES = [10, 20, 50, 110];
const STAGES = ["Final", "Semi-finals", "Quarter-finals"];

/** The matches of each round, which are numbered from the first round on. */
function roundsOf(matches: readonly Match[]): HTMLElement[][] {
  const rounds: HTMLElement[][] = [];
  let slots: Child[] = matches.flat().map((entrant) => (entrant === null ? el("i", "bye") : name(entrant)));
  for (let first = 1; slots.length > 1;) {
    const boxes = Array.from({ length: slots.length / 2 }, (_, i) =>
      el("li", el("div.match", el("b", `${first + i}`), el("p", slots[2 * i]), el("p", slots[2 * i + 1]))),
    );
    rounds.push(boxes);
    const hasBye = (i: number) => first === 1 && matches[i][1] === null;
    slots = boxes.map((_, i) => (hasBye(i) ? name(matches[i][0]) : el("i", `winner of ${first + i}`)));
    first += boxes.length;
  }
  return rounds;
}

/** One tree for each match of the last of some rounds. */
function treesOf(rounds: HTMLElement[][]): HTMLElement[] {
  return rounds.at(-1)!.map((_, i, { length: trees }) => {
    const columns = rounds.map((boxes) => {
      const own = boxes.slice((i * boxes.length) / trees, ((i + 1) * boxes.length) / trees);
      return el("div", el("h4", STAGES[Math.log2(boxes.length)] ?? `Round of ${2 * boxes.length}`), el("ol", ...own));
    });
    return el("div.bracket", ...columns);
  });
}

/** How many rounds fit on a sheet of paper. */
export function roundsOnPaper(matches: readonly Match[]): number {
  const sizes = matches.flat().map((entrant) => new TextEncoder().encode(entrant ?? "").length);
  const lost = LONG_NAMES.filter((limit) => sizes.some((size) => size > limit)).length;
  return Math.log2(2 * MOST_DRAWN) - Math.max(lost, matches.length > MOST_DRAWN ? 1 : 0);
}

/** The whole tree of all first-round matches, in pieces of so many rounds. */
export function bracketOf(matches: readonly Match[], roundsInPiece = Infinity): HTMLElement[] {
  const [rounds, pieces] = [roundsOf(matches), [] as HTMLElement[][]];
  while (rounds.length > 0) pieces.push(treesOf(rounds.splice(0, roundsInPiece)));
  return pieces.flat();
}
