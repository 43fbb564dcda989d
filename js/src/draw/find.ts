// What became of a draw, from its ID alone.
import type { Chain } from "../beacon/chain.js";
import type { Round } from "../beacon/round.js";
import { fromHex, toHex } from "../bytes.js";
import type { CallOptions, Client } from "../client/client.js";
import { check, hasCode, unknown, TallyglassError } from "../errors.js";
import type { Claim } from "../registry/claim.js";
import { closingTime } from "../registry/id.js";
import type { Stamp } from "../registry/stamp.js";
import { isBatch, readSeries } from "../ticket/claims.js";
import { ListError, readTitles } from "./file.js";
import { withTraits } from "./label.js";
import { guessLayout, type Layout, PLAIN } from "./layout.js";
import type { List } from "./list.js";
import { type Outcome, outcomeOf } from "./methods.js";
import { decodeNumbers, encodeNumbers } from "./numbers.js";
import { checkRules, layoutHash, type Rules, withoutDefaults } from "./plan.js";
import { checkList } from "./receipt.js";

/** One of the four answers for an ID. All but `pending` are final, and `registered` turns into `drawn`. */
export type Answer = { readonly id: string; readonly closes: Date; readonly stamp: Stamp } & (
  | {
      readonly status: "pending";
      /** The draw has no round up to this time. If that is past, the answer is stale: the draw may be over. */
      readonly asOf: Date;
    }
  | { readonly status: "void"; readonly why: string }
  | ({ readonly status: "registered" } & Registered)
  | ({ readonly status: "drawn"; readonly randomness: string; readonly outcome: Outcome } & Registered)
);

interface Registered {
  readonly rules: Rules;
  /** The hash of the one plan that counts. Proofs of entry and hidden lists are checked against it. */
  readonly plan: string;
  readonly round: number;
  readonly due: Date;
}

/** A claim can ask for a hundred million positions, so an answer has only the first of them. */
const MOST_DRAWN = 1000;

/** What a claim says to draw. It is refused as invalid if it is senseless. */
export function rulesOf({ label, numbers, root, layout, count, weight }: Claim): Rules {
  check(count > 0 || (weight === 0 && !/[^0]/.test(root + layout)), "it has a list with nobody on it");
  const entrants = count > 0 && { count, weight, root };
  const rules = withoutDefaults({ ...decodeNumbers(fromHex(numbers)), entrants }) as Rules;
  checkRules(rules, { registered: true });
  check(toHex(encodeNumbers(rules)) === numbers, "its numbers are not written in the one way that is allowed");
  return withTraits(rules, label);
}

/** The answer that a verified stamp gives, with the draw's verified round if that has come. */
export function answerOf(chain: Chain, stamp: Stamp, value?: Round): Answer {
  const { id, claim, round = 0 } = stamp;
  const known = { id, closes: closingTime(id), stamp };
  if (!stamp.final) return { ...known, status: "pending", asOf: chain.due(stamp.through) };
  if (!claim) return { ...known, status: "void", why: "no plan was registered for it in time" };
  if (isBatch(claim) || readSeries(claim)) {
    throw unknown("the ID is of a series or a batch: look up a ticket's code, if you had one before it closed");
  }
  let rules: Rules;
  try {
    rules = rulesOf(claim);
    check(round <= chain.lastRound, "its round will never come");
  } catch (error) {
    if (!hasCode(error, "invalid")) throw error;
    return { ...known, status: "void", why: `its plan is senseless: ${(error as Error).message}` };
  }
  const registered = { ...known, rules, plan: claim.hash, round, due: chain.due(round) };
  if (!value) return { ...registered, status: "registered" };
  check(value.round === round, `the draw is by round ${round}, not ${value.round}`);
  const { randomness } = value;
  return { ...registered, status: "drawn", randomness, outcome: outcomeOf(rules, claim.hash, randomness, MOST_DRAWN) };
}

/** Looks a draw up by the ID on a ticket. It does not wait: see Client.finalStamp and Client.wait for that. */
export async function find(client: Client, id: string, options: CallOptions = {}): Promise<Answer> {
  const stamp = await client.stamp(id, options);
  const answer = answerOf(client.chain, stamp);
  if (answer.status !== "registered") return answer;
  try {
    return answerOf(client.chain, stamp, await client.get(answer.round, options));
  } catch (error) {
    if (hasCode(error, "not-yet") || hasCode(error, "overdue")) return answer;
    // A slow clock must not hide a result, so the round is always asked for. But before its time no server owes it.
    if (answer.round > client.roundAt() && error instanceof TallyglassError && error.code !== "conflict") return answer;
    throw error;
  }
}

export const NEEDS_PLAN = "the draw has strata, which only its plan or its receipt names, so add one of those";

/** A table with many columns can be read in more ways than are worth trying. These take about a second. */
const MOST_LAYOUTS = 100_000;

/** Every way to put `length` of the titles in a row. */
function* rows(titles: string[], length: number): Generator<string[]> {
  if (length === 0) return yield [];
  for (const start of rows(titles, length - 1)) {
    for (const title of titles) if (!start.includes(title)) yield [...start, title];
  }
}

/** The ways in which our tools may have read a file, the likelier first. */
function* layoutsOf(file: string | Uint8Array): Generator<Layout> {
  yield guessLayout(file, "text");
  const table = guessLayout(file, "csv");
  let titles: string[];
  try {
    titles = readTitles(file, table);
  } catch (error) {
    if (error instanceof ListError) return; // it may still be the list, with another separator than the guess
    throw error;
  }
  for (let length = 0; length <= 4; length++) {
    for (const name_columns of rows(titles, length)) {
      for (const weight_column of [undefined, ...titles]) yield { ...table, name_columns, weight_column };
    }
  }
}

/**
 * Reads a list, and checks that it is a claim's, for a reader who lacks the plan. A claim has only a hash of the layout,
 * so this tries those that the file allows. If none has that hash it fails as `unknown`, and checkList needs the plan.
 */
export function findList(claim: Claim, file: string | Uint8Array): List {
  const { layout: wanted, count, weight, root } = claim;
  if (rulesOf(claim).stratified) throw unknown(NEEDS_PLAN);
  let tried = 0;
  for (const layout of layoutsOf(file)) {
    if (toHex(layoutHash(layout)) === wanted) return checkList({ entrants: { ...layout, count, weight, root } }, file);
    if (++tried === MOST_LAYOUTS) break;
  }
  // A layout with a source or a reading cannot be guessed, but its list is a plain one, and the root alone fixes every entry.
  for (const layout of [PLAIN, { format: "text" }]) {
    try {
      return checkList({ entrants: { ...layout, count, weight, root } }, file);
    } catch (error) {
      if (!(error instanceof TallyglassError)) throw error;
    }
  }
  throw unknown("either it is not the draw's list, or it takes the plan to say how its columns were read");
}
