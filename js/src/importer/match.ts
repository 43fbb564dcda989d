// Finds out whether a file is one that a plan's list was imported from.
import { toHex } from "../bytes.js";
import { PLAIN, readAlike } from "../draw/layout.js";
import { List } from "../draw/list.js";
import { layoutHash, type Plan, type Rules } from "../draw/plan.js";
import { TallyglassError } from "../errors.js";
import type { Claim } from "../registry/claim.js";
import { EDGE } from "./edges.js";
import { importBy, type Imported, isOfBets } from "./import.js";
import { type Answers, NONE, type Source, withAnswer } from "./reading.js";
import { isOfWorkbook } from "./source.js";

/** The search ends after so many imports, or so many bytes in all, which take a few seconds. */
const [MOST_TRIES, MOST_BYTES, LEAST_TRIES] = [3000, 30_000_000, 12];

/** Every way to answer the first doubt. Rows in doubt are mostly all dropped or all kept, so those come first. */
function* answersTo({ doubts }: Imported, { rest }: Answers, rowByRow: boolean): Generator<Answers> {
  const ofRow = (i: number) => !!doubts[i].options[0].answer.drop;
  const general = doubts.find(({ kind }, i) => !ofRow(i) || kind === "end");
  if (!general && rest) return yield { drop: doubts.map(({ rows }) => rows[0]) }; // these cannot be kept
  if (!general && doubts[0].kind !== "header") {
    yield* [{ rest: "drop" }, { rest: "keep" }];
    if (!rowByRow) return;
  }
  for (const { answer } of (general ?? doubts[0]).options) yield answer;
}

/** Columns that the organiser may have chosen, though nothing asked: one for the tickets, and one or two for the name. */
function* choicesAmong({ columns }: Imported): Generator<Answers> {
  const all = columns.map((_, i) => String(i + 1));
  const pairs = all.flatMap((first) => all.filter((second) => second !== first).map((second) => [first, second]));
  for (const names of [...all.map((column) => [column]), ...pairs]) {
    for (const tickets of [NONE, ...all]) if (!names.includes(tickets)) yield { names, tickets };
  }
}

/** The first and last entrants that an organiser may have left out on being shown them. */
function* endsOf({ entrants }: Imported, { count, weight }: NonNullable<Rules["entrants"]>): Generator<Answers> {
  const surplus = entrants.length - count;
  if (surplus > 2 * EDGE) return;
  const sorted = [...entrants].sort((a, b) => a.row - b.row);
  for (let top = 0; top <= surplus; top++) {
    const ends = [...sorted.slice(0, top), ...sorted.slice(count + top)];
    if (weightOf(entrants) - weightOf(ends) === weight) yield { drop: ends.map(({ row }) => row) };
  }
}

const weightOf = (entrants: Imported["entrants"]) => entrants.reduce((sum, entrant) => sum + entrant.weight, 0);

type Binder = Pick<Plan, "entrants"> | Pick<Claim, "layout">;

function searchBy(
  { former = false, rowByRow = false },
  source: Source,
  rules: Rules,
  by: Binder,
): Imported | undefined {
  const planned = rules.entrants!;
  const size = typeof source === "string" ? source.length : source.bytes.length;
  let tries = Math.max(LEAST_TRIES, Math.min(MOST_TRIES, Math.floor(MOST_BYTES / (size + 1))));
  let first: Imported | undefined;
  // With `mustBind`, the answers leave out a row that may have been added since, so other cells will not do.
  const search = (answers: Answers, mustBind: boolean): Imported | undefined => {
    if (tries-- <= 0) return undefined;
    let found: Imported;
    try {
      found = importBy(former, source, answers, rules);
    } catch (error) {
      if (error instanceof TallyglassError) return undefined;
      throw error;
    }
    if (!first?.columns.length) first = found;
    const { file, entrants, doubts, layout } = found;
    if (file && (former || entrants.length <= planned.count)) {
      const isAlike = weightOf(entrants) === planned.weight && (!mustBind || mayHaveCellsOf(found, by));
      return isAlike && new List(file, layout).root === planned.root ? found : undefined;
    }
    const isOfBet = doubts[0]?.kind !== "header" && doubts.some(({ kind }) => kind === "bet");
    for (const more of file ? endsOf(found, planned) : answersTo(found, answers, rowByRow)) {
      const drops = (!!file || isOfBet) && (more.rest === "drop" || !!more.drop);
      const matched = search(withAnswer(answers, more), mustBind || drops);
      if (matched) return matched;
    }
  };
  let matched = search({}, false);
  for (const choice of first ? choicesAmong(first) : []) {
    if (matched || tries <= 0) break;
    matched = search(choice, false);
  }
  return matched;
}

/**
 * A plan does not hold its organiser's answers, so this tries them. Anybody can add a row that some answer leaves out,
 * so a checker must also ask `isBoundBy`. It gives nothing for a plan of a file that was not imported. If the rules
 * come from a claim, give that too.
 */
export async function matchImport(source: Source, rules: Rules, by = rules as Binder): Promise<Imported | undefined> {
  const { entrants: planned } = rules;
  const isPlain = planned && (!("format" in planned) || readAlike(planned as never, PLAIN));
  if (!planned || !(isPlain || isOfBets(rules))) return undefined;
  let unbound: Imported | undefined;
  // At first the rows in doubt share one fate, so that a wrong column takes few tries.
  for (const way of [{}, { rowByRow: true }, { rowByRow: true, former: true }]) {
    const found = searchBy(way, source, rules, by);
    if (found && isBoundBy(found, by)) return found;
    unbound ??= found;
  }
  return unbound;
}

/**
 * Whether a plan or a claim binds all that a file holds, given that `matchImport` has found its list in it. If not, the
 * file has been changed since, and must not be called the draw's.
 */
export function isBoundBy({ layout, cells }: Imported, by: Pick<Plan, "entrants"> | Pick<Claim, "layout">): boolean {
  if (binds(by, layout) || binds(by, { ...layout, source: cells })) return true;
  // A workbook can hide a row, or seem to have another, in more ways than can be looked for. A claim does not show
  // what kind of file it binds, so it may be of some fuller file.
  return !cells && ("layout" in by || !(isOfWorkbook(layout.source) && isOfWorkbook(by.entrants?.source)));
}

const binds = (by: Binder, layout: Imported["layout"]) =>
  "layout" in by ? toHex(layoutHash(layout)) === by.layout : layout.source === by.entrants?.source;

/** Always true if a plan binds a workbook's bytes, since those change whenever it is saved. */
const mayHaveCellsOf = (found: Imported, by: Binder) =>
  isBoundBy(found, by) || ("entrants" in by && isOfWorkbook(by.entrants?.source));
