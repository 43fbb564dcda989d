// Finds out whether a file is one that a plan's list was imported from.
import { toHex } from "../bytes.js";
import { PLAIN, readAlike } from "../draw/layout.js";
import { List } from "../draw/list.js";
import { layoutHash, type Plan, type Rules } from "../draw/plan.js";
import { check, TallyglassError, unknown } from "../errors.js";
import type { Claim } from "../registry/claim.js";
import { EDGE } from "./edges.js";
import { importBy, type Imported, isOfBets, rowsIn } from "./import.js";
import { type Answers, NONE, Reading, type Source, withAnswer } from "./reading.js";
import { hashOf, isOfWorkbook } from "./source.js";
import { parseStatement, SIMPLEST, type Statement } from "./stated.js";
import { MAX_BYTES, SEPARATORS } from "./table.js";
import { isTitle } from "./titles.js";
import { isWorkbook } from "./workbook.js";

const DIFFERS = "a name, a number of tickets or a row differs from the plan's list";

const WINDOWS = "windows-1252";
/** The other encodings of the Encoding Standard that garble only the accents of a file in UTF-8. */
const RARE_ENCODINGS = `
  macintosh windows-1250 windows-1251 windows-1253 windows-1254 windows-1255 windows-1256 windows-1257 windows-1258
  windows-874 iso-8859-2 iso-8859-3 iso-8859-4 iso-8859-5 iso-8859-6 iso-8859-7 iso-8859-8 iso-8859-10 iso-8859-13
  iso-8859-14 iso-8859-15 iso-8859-16 koi8-r koi8-u ibm866 x-mac-cyrillic gb18030 big5 euc-jp shift_jis euc-kr`
  .trim()
  .split(/\s+/);

/** The search ends after so many imports, or so many bytes in all, which take a few seconds. */
const [MOST_TRIES, MOST_BYTES, LEAST_TRIES] = [3000, 30_000_000, 12];

/** Every way to answer the first doubt. Rows in doubt are mostly all dropped or all kept, so those come first. */
function* answersTo({ doubts }: Imported, { rest }: Answers, rowByRow: boolean, sheet?: number): Generator<Answers> {
  if (sheet && doubts[0].kind === "sheet") return yield* doubts[0].options.slice(sheet - 1, sheet).map((o) => o.answer);
  const ofRow = (i: number) => !!doubts[i].options[0].answer.drop;
  const general = doubts.find(({ kind }, i) => !ofRow(i) || kind === "end");
  if (!general && rest) return yield { drop: doubts.map(({ rows }) => rows[0]) }; // these cannot be kept
  if (!general && doubts[0].kind !== "header") {
    yield* [{ rest: "drop" }, { rest: "keep" }];
    if (!rowByRow) return;
  }
  for (const { answer } of (general ?? doubts[0]).options) yield answer;
}

/**
 * What the organiser may have chosen, though nothing asked: a column for the tickets and one or two for the name, or else
 * a column of seeds, a separator, no header, or the encoding that scripts often name.
 */
function* choicesAmong(columns: number): Generator<Answers> {
  const all = Array.from({ length: columns }, (_, i) => String(i + 1));
  const pairs = all.flatMap((first) => all.filter((second) => second !== first).map((second) => [first, second]));
  for (const names of [...all.map((column) => [column]), ...pairs]) {
    for (const tickets of [NONE, ...all]) if (!names.includes(tickets)) yield { names, tickets };
  }
  yield* all.map((seed) => ({ seed }));
  yield* [...SEPARATORS, NONE].map((separator) => ({ separator }));
  yield* [{ header: 0 }, { encoding: WINDOWS }];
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

const sizeOf = (source: Source) => (typeof source === "string" ? source : source.bytes).length;

/** Gives nothing if the work is refused. */
function unlessRefused<T>(work: () => T): T | undefined {
  try {
    return work();
  } catch (error) {
    if (!(error instanceof TallyglassError)) throw error;
  }
}

class Search {
  tries: number;
  /** The most that any answers gave. */
  columns = 0;
  /** Some answers that were stated gave a list, be it the plan's or another. */
  gaveList = false;

  constructor(
    readonly source: Source,
    readonly rules: Rules,
    readonly by: Binder,
    readonly way: { former?: boolean; rowByRow?: boolean; says?: Statement },
  ) {
    this.tries = Math.max(LEAST_TRIES, Math.min(MOST_TRIES, Math.floor(MOST_BYTES / (sizeOf(source) + 1))));
  }

  run(given: Answers = {}): Imported | undefined {
    const { answers } = this.way.says ?? {};
    // The file may have been saved again with another separator or encoding, or with its header moved.
    if (answers) {
      const found = this.from(answers) ?? this.from({ ...answers, encoding: undefined, separator: undefined });
      return found ?? (answers.header ? this.from({ ...answers, header: undefined }) : undefined);
    }
    let matched = this.from(given);
    for (const choice of choicesAmong(this.columns)) {
      if (matched || this.tries <= 0) break;
      matched = this.from({ ...given, ...choice });
    }
    return matched;
  }

  /** With `mustBind`, the answers leave out a row that may have been added since, so other cells will not do. */
  from(answers: Answers, mustBind = false): Imported | undefined {
    const { source, rules, by } = this;
    const [{ former = false, rowByRow = false, says }, planned] = [this.way, rules.entrants!];
    if (this.tries <= 0) return undefined;
    this.tries--;
    const manner = { former, asksLess: !says, stated: says?.hasRows };
    const found = unlessRefused(() => importBy(manner, source, answers, rules));
    if (!found) return undefined;
    const { file, entrants, doubts, layout, columns } = found;
    this.columns = Math.max(this.columns, columns.length);
    this.gaveList ||= !!file && !!says?.hasRows;
    if (file && (former || says?.hasRows || entrants.length <= planned.count)) {
      const isAlike = weightOf(entrants) === planned.weight && (!mustBind || mayHaveCellsOf(found, by));
      return isAlike && new List(file, layout).root === planned.root ? found : undefined;
    }
    const isOfBet = doubts[0]?.kind !== "header" && doubts.some(({ kind }) => kind === "bet");
    for (const more of file ? endsOf(found, planned) : answersTo(found, answers, rowByRow, says?.sheet)) {
      const drops = (!!file || isOfBet) && (more.rest === "drop" || !!more.drop);
      const matched = this.from(withAnswer(answers, more), mustBind || drops);
      if (matched) return matched;
    }
  }
}

/** Whether answers that these searches did not try could make their file one that its plan binds. */
function mayBeBound(usual: Search, stated = usual): boolean {
  const [{ source, rules, by, tries, columns }, { gaveList, way }] = [usual, stated];
  const { count, weight } = rules.entrants!;
  if ("layout" in by) return true; // a claim does not show what else it binds
  const isBook = typeof source !== "string" && isWorkbook(source.bytes);
  if (sizeOf(source) > MAX_BYTES || (isBook && gaveList)) return false;
  // A file that holds only its list uses every column. Of so few, every choice has been tried.
  const isSettled = gaveList || (tries > 0 && columns <= (weight > count ? 3 : 2));
  const named = way.says?.answers.encoding;
  return (isBook ? [undefined] : named ? [named, "utf-8"] : [undefined, WINDOWS]).some((encoding) =>
    [NONE, ...(isBook ? [] : SEPARATORS)].some((separator) => {
      // The former rules refuse the fewest workbooks, and give their cells as they are hashed.
      const r = new Reading({ encoding, separator }, {}, { former: isBook });
      const rows = unlessRefused(() => rowsIn(source, r).rows) ?? [];
      const others = rows.filter(({ cells }) => !cells.filter(Boolean).every(isTitle)).length;
      const mayBeList = others <= count && count <= rows.length;
      // A workbook's bytes change whenever it is saved, so no hash tells which of its rows may have been left out.
      const mayHoldList = isBook && others > count && isOfWorkbook(by.entrants!.source);
      const isSource = by.entrants!.source === hashOf(rows, []);
      return r.doubts.length > 0 || (mayBeList && !isSettled) || mayHoldList || isSource;
    }),
  );
}

/**
 * Whether a rare encoding gives the list of a plan that does not say how its file was read. The file then shows other
 * names than were drawn, so it does not pass either. They share the tries of one search.
 */
function mayBeMisread({ source, rules, by }: Search): boolean {
  if (typeof source === "string" || ("entrants" in by && by.entrants?.reading)) return false;
  if (source.bytes.every((byte) => byte < 0x80) || isWorkbook(source.bytes)) return false;
  return RARE_ENCODINGS.some((encoding) => {
    const search = new Search(source, rules, by, {});
    search.tries = Math.max(2, Math.floor(search.tries / RARE_ENCODINGS.length));
    const rows = unlessRefused(() => rowsIn(source, new Reading({ encoding }, {}, {})).rows) ?? [];
    return ("entrants" in by && by.entrants?.source === hashOf(rows, [])) || !!search.run({ encoding });
  });
}

/**
 * Reads a plan's list from the file that it was imported from, in the way that the plan states. If the plan does not
 * say, or the file has changed, it tries answers. It fails as `invalid` only if no answers could make the file one that
 * the plan binds, and else as `unknown`. If the rules come from a claim, give that too.
 *
 * Anybody can add a row that some answer leaves out, so a checker must also ask `isBoundBy`, and show the reading.
 */
export async function findImport(source: Source, rules: Rules, by = rules as Binder): Promise<Imported> {
  check(mayBeImported(rules), DIFFERS);
  by = ("layout" in by && simplePlanOf(rules, by)) || by;
  const says = parseStatement("entrants" in by ? by.entrants?.reading : undefined);
  // At first the rows in doubt share one fate, so that a wrong column takes few tries.
  const ways = [...(says ? [{ says }] : []), {}, { rowByRow: true }, { rowByRow: true, former: true }];
  const searches = ways.map((way) => new Search(source, rules, by, way));
  let unbound: Imported | undefined;
  for (const search of searches) {
    const found = search.run();
    if (found && isBoundBy(found, by)) return found;
    unbound ??= found;
  }
  if (unbound) return unbound;
  check(mayBeBound(searches[says ? 1 : 0], searches[0]) || mayBeMisread(searches[0]), DIFFERS);
  throw unknown("no way was found to read the plan's list from it, which does not show that it is false");
}

/** It is `findImport` without the reason for a failure, so giving nothing does not show that a file is false. */
export const matchImport = (source: Source, rules: Rules, by?: Binder): Promise<Imported | undefined> =>
  findImport(source, rules, by).catch((error) =>
    error instanceof TallyglassError ? undefined : Promise.reject(error),
  );

/** Whether a plan's list may have been imported from some other file. The rules of a claim do not say. */
export function mayBeImported(rules: Rules): boolean {
  const { entrants } = rules;
  return !!entrants && (isOfBets(rules) || !("format" in entrants) || readAlike(entrants as never, PLAIN));
}

/**
 * Whether a plan or a claim binds all that a file holds, given that `findImport` has found its list in it. If not, the
 * file has been changed since, and must not be called the draw's.
 */
export function isBoundBy({ layout, cells }: Imported, by: Pick<Plan, "entrants"> | Pick<Claim, "layout">): boolean {
  if (binds(by, layout) || binds(by, { ...layout, source: cells })) return true;
  // A workbook can hide a row, or seem to have another, in more ways than can be looked for. A claim does not show
  // what kind of file it binds, so it may be of some fuller file.
  return !cells && ("layout" in by || !(isOfWorkbook(layout.source) && isOfWorkbook(by.entrants?.source)));
}

const binds = (by: Binder, layout: Imported["layout"]) =>
  "layout" in by
    ? [layout.reading, undefined].some((reading) => toHex(layoutHash({ ...layout, reading })) === by.layout)
    : layout.source === by.entrants?.source;

/** What a claim's plan says of its list, if that was imported from a file so simple that the layout can be guessed. */
export function simplePlanOf(rules: Rules, claim: Pick<Claim, "layout">): Pick<Plan, "entrants"> | undefined {
  const layouts = [undefined, ...SIMPLEST].map((reading) => ({
    ...(isOfBets(rules) ? { format: "text" } : PLAIN),
    reading,
  }));
  const layout = layouts.find((layout) => toHex(layoutHash(layout)) === claim.layout);
  return layout && { entrants: { ...layout, ...rules.entrants! } };
}

/** Always true if a plan binds a workbook's bytes, since those change whenever it is saved. */
const mayHaveCellsOf = (found: Imported, by: Binder) =>
  isBoundBy(found, by) || ("entrants" in by && isOfWorkbook(by.entrants?.source));
