// Finds out whether a file is one that a plan's list was imported from.
import { toHex } from "../bytes.js";
import { PLAIN, readAlike } from "../draw/layout.js";
import { List } from "../draw/list.js";
import { layoutHash, type Plan, type Rules } from "../draw/plan.js";
import { TallyglassError } from "../errors.js";
import type { Claim } from "../registry/claim.js";
import { type Imported, importList, isOfBets } from "./import.js";
import { type Answers, NONE, type Source, withAnswer } from "./reading.js";

/** The search ends after so many imports, or so many bytes in all, which take a few seconds. */
const [MOST_TRIES, MOST_BYTES, LEAST_TRIES] = [3000, 30_000_000, 12];

/** Every way to answer the first doubt. Rows in doubt are mostly all dropped or all kept, so those come first. */
function* answersTo({ doubts }: Imported): Generator<Answers> {
  const ofRow = (i: number) => !!doubts[i].options[0].answer.drop;
  const general = doubts.find((_, i) => !ofRow(i));
  if (!general && doubts[0].kind !== "header") yield* [{ rest: "drop" }, { rest: "keep" }];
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

/**
 * A plan does not hold its organiser's answers, so this tries them. Anybody can add a row that some answer leaves out,
 * so a checker must also ask `isBoundBy`. It gives nothing for a plan of a file that was not imported.
 */
export async function matchImport(source: Source, rules: Rules): Promise<Imported | undefined> {
  const { entrants: planned } = rules;
  const isPlain = planned && (!("format" in planned) || readAlike(planned as never, PLAIN));
  if (!planned || !(isPlain || isOfBets(rules))) return undefined;
  const size = typeof source === "string" ? source.length : source.bytes.length;
  let tries = Math.max(LEAST_TRIES, Math.min(MOST_TRIES, Math.floor(MOST_BYTES / (size + 1))));
  let first: Imported | undefined;
  const search = async (answers: Answers): Promise<Imported | undefined> => {
    if (tries-- <= 0) return undefined;
    const found = await importList(source, answers, rules).catch((error) => {
      if (!(error instanceof TallyglassError)) throw error;
    });
    if (!found) return undefined;
    if (!first?.columns.length) first = found;
    if (found.file) {
      const weight = found.entrants.reduce((sum, entrant) => sum + entrant.weight, 0);
      const isAlike = found.entrants.length === planned.count && weight === planned.weight;
      return isAlike && new List(found.file, found.layout).root === planned.root ? found : undefined;
    }
    // A bet that was added to a file must not pass as one that its organiser left out.
    if (found.doubts[0].kind !== "header" && found.doubts.some(({ kind }) => kind === "bet"))
      return answers.rest ? undefined : search({ ...answers, rest: "keep" });
    if (answers.rest && found.doubts.every(({ options }) => options[0].answer.drop))
      return search({ ...answers, drop: [...(answers.drop ?? []), ...found.doubts.map(({ rows }) => rows[0])] });
    for (const answer of answersTo(found)) {
      const matched = await search(withAnswer(answers, answer));
      if (matched) return matched;
    }
  };
  let matched = await search({});
  for (const choice of first ? choicesAmong(first) : []) {
    if (matched || tries <= 0) break;
    matched = await search(choice);
  }
  return matched;
}

/**
 * Whether a plan or a claim binds all that a file holds, given that `matchImport` has found its list in it. If not, the
 * file has been changed since, and must not be called the draw's.
 */
export function isBoundBy({ layout }: Imported, by: Pick<Plan, "entrants"> | Pick<Claim, "layout">): boolean {
  return (
    !layout.source || ("layout" in by ? toHex(layoutHash(layout)) === by.layout : layout.source === by.entrants?.source)
  );
}
