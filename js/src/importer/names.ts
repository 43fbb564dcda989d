// Chooses the columns of the name.
import { hasFigures, keysOf, most, titleOf } from "./cells.js";
import type { Contents } from "./contents.js";
import { hasWord, NAME, OTHER, PART } from "./titles.js";

export const isOneWord = (cell: string) => !/[ \u3000]/.test(cell) && !hasFigures(cell);
const hasNameWord = ({ titles }: Contents, i: number) => hasWord(titles[i], NAME, PART);

/** Whether two columns look like first and last names. */
const mayBeHalves = ({ cells }: Contents, a: number, b: number) =>
  Math.abs(a - b) === 1 && most(cells[a], isOneWord) && most(cells[b], isOneWord);

/** Pairs each item whose name came before with the first that had it. */
export function repeatsIn<T extends { name: string }>(items: T[], ignoreCase: boolean): Map<T, T> {
  const [firsts, repeats] = [new Map<string, T>(), new Map<T, T>()];
  for (const item of items) {
    const keys = keysOf(item.name, ignoreCase);
    const first = firsts.get(keys[0]) ?? (keys.length > 1 ? firsts.get(keys[1]) : undefined);
    if (first) repeats.set(item, first);
    else for (const key of keys) firsts.set(key, item);
  }
  return repeats;
}

/** The columns in which two rows of one name differ. */
function tellApart({ rows }: Contents, column: number): Set<number> {
  const named = rows.filter(({ cells }) => cells[column]).map(({ cells }) => ({ cells, name: cells[column] }));
  const differs = new Set<number>();
  for (const [{ cells }, first] of repeatsIn(named, true))
    cells.forEach((cell, i) => cell && cell.toLowerCase() !== (first.cells[i] || cell).toLowerCase() && differs.add(i));
  return differs;
}

/** A column that may be the name, or a part of it, as well as one with a known title. */
function rivalOf(c: Contents, name: number, words: number[]): number | undefined {
  const [{ former, answers, looks }, others] = [c.r, words.filter((i) => i !== name)];
  if (former || others.length === 0) return undefined;
  const telling = answers.repeats ? new Set() : tellApart(c, name);
  const isPlain = titleOf(c.titles[name]) === "name";
  return others.find(
    (i) =>
      hasNameWord(c, i) || looks.hiddenColumns.has(name) || telling.has(i) || (!isPlain && mayBeHalves(c, name, i)),
  );
}

export function chooseNames(c: Contents, taken: number[]): number[] {
  const used = c.all.filter((i) => c.cells[i].length > 0 && !taken.includes(i));
  const words = used.filter((i) => !c.numeric.includes(i));
  const [exact, parts] = [c.titled(/^name$/), c.titled(PART)];
  const named = exact.length > 0 ? exact : c.titled(NAME);
  const isLikely = (i: number) => hasNameWord(c, i);
  if (named.length === 1 && parts.length === 0) {
    const rival = rivalOf(c, named[0], words);
    if (rival === undefined) return named;
    parts.push(rival);
  } else if (named.length === 0 && parts.length >= 2) {
    if (c.r.former || words.filter(isLikely).length <= parts.length) return parts;
  } else if (used.length <= 1) return [used[0] ?? 0];
  else if (words.length === 1 && c.titled(OTHER).every((i) => i === words[0])) return words;

  const known = c.all.filter((i) => named.includes(i) || parts.includes(i));
  const joined = known.length >= 2 ? known : words.slice(0, 2);
  // A released plan was found in the former order, within the same number of tries.
  const choices = (c.r.former ? used : [...used.filter(isLikely), ...used.filter((i) => !isLikely(i))]).map((i) => [i]);
  if (joined.length >= 2 && (c.r.former || c.titled(PART).length > 0 || mayBeHalves(c, joined[0], joined[1])))
    choices.unshift(joined);
  else if (joined.length >= 2) choices.push(joined);
  const options = choices.map((choice) => ({
    label: choice.map((i) => c.label(i)).join(", with "),
    answer: { names: choice.map((i) => String(i + 1)) },
  }));
  c.r.ask("names", "which columns make up an entrant's name?", [], options);
  return choices[0];
}
