// Finding entrants on a verified list, and in its result.
import * as draw from "../../../js/src/draw/index.js";
import { drawsNumbers } from "../../../js/src/draw/plan.js";
import { ticketOf, type Win } from "../../../js/src/importer/index.js";
import { judgeOf, tallyOf } from "./bets.js";
import { entryAt, type Report, verified } from "./report.js";

/** One place in a result. A sample with replacement can give an entrant several. */
export interface Place {
  part: keyof draw.Result;
  place: number;
  rival?: string | null;
}

export interface Hit extends draw.Entrant {
  /** What a file of proofs calls them. */
  entry?: string;
  /** Where the result has them. It is left out while that is not known. */
  places?: Place[];
  /** How well a bet did, once that is known. */
  wins?: Win[];
}

export type Hits = { hits: Hit[]; others: number };

const MOST_HITS = 5;

/** A sample with strata names single items, such as "North #17", if its entrants have several. */
function entrantIn(drawn: string, rules?: draw.Rules): string {
  const isNumbered = rules?.strata && rules.entrants!.weight > rules.entrants!.count;
  return isNumbered ? drawn.slice(0, drawn.lastIndexOf(" #")) : drawn;
}

/** `listedAs` is what the result calls the entrant. */
function placesOf(listedAs: string, rules?: draw.Rules): Place[] | undefined {
  const { result, partial } = verified;
  if (!result) return undefined;
  const places: Place[] = [];
  for (const part of ["winners", "alternates", "sample", "order"] as const) {
    result[part]?.forEach((name, i) => entrantIn(name, rules) === listedAs && places.push({ part, place: i + 1 }));
  }
  result.bracket?.forEach((match, i) => {
    if (match.includes(listedAs))
      places.push({ part: "bracket", place: i + 1, rival: match.find((n) => n !== listedAs) });
  });
  return partial && places.length === 0 ? undefined : places;
}

/** Says how the bets and each holder of a proof of entry fared. With replacement, the start of a result cannot show all their places. */
export function placeEntrants(report: Report): void {
  const { entrants = [], unnamed, rules } = report;
  report.tally = tallyOf(rules!);
  for (const entrant of entrants) entrant.wins = judgeOf(rules!)?.(entrant.name);
  if (verified.partial && rules!.replacement) return;
  for (const entrant of entrants) entrant.places = placesOf(unnamed ? entryAt(entrant.position) : entrant.name, rules);
}

const APOSTROPHES = /['’‘ʼ´`]/g;

/** A hash gives no near matches. Only the ways to write an accent or an apostrophe are tried, since they look the same. */
function searchProofs(proofs: draw.HiddenList, text: string, unnamed: boolean): Hits {
  const typed = [text, text.replace(APOSTROPHES, "'"), text.replace(APOSTROPHES, "’")];
  for (const name of new Set(typed.flatMap((name) => [name, name.normalize("NFC"), name.normalize("NFD")]))) {
    const position = draw.findHidden(proofs, name);
    if (typeof position !== "number") continue;
    const [entry, { weight }] = [entryAt(position), proofs.entries[position]];
    return { hits: [{ name, weight, entry, places: placesOf(unnamed ? entry : name) }], others: 0 };
  }
  return { hits: [], others: 0 };
}

/** Letters that Unicode does not take apart, as a keyboard without them gives them. */
const PLAIN_LETTERS: Record<string, string> = { æ: "ae", œ: "oe", ø: "o", ł: "l", đ: "d", ð: "d", þ: "th", ħ: "h" };

/** A name without what people type differently: capitals, accents, apostrophes, hyphens and spaces. */
const fold = (name: string) =>
  name
    .replace(APOSTROPHES, "")
    .normalize("NFKD")
    .toLowerCase()
    .toUpperCase() // which also turns ß into SS, and ı and ς into their usual forms
    .replace(/[\p{M}\p{P}\p{Z}\p{Cf}]/gu, "")
    .replace(/[ÆŒØŁĐÐÞĦ]/g, (letter) => PLAIN_LETTERS[letter.toLowerCase()].toUpperCase());

/** Only a whole ticket counts, since a part of one is another player's. */
function searchBets(list: draw.List, text: string, rules: draw.Rules): Hits {
  const [ticket, judge, hits] = [text.toLowerCase(), judgeOf(rules), [] as Hit[]];
  for (const bet of list)
    if (bet.name === text || ticketOf(bet.name).toLowerCase() === ticket)
      hits.push({ ...bet, wins: judge?.(bet.name) });
  const most = rules.lotto?.lines ? hits.length : MOST_HITS; // each line of a ticket may have won
  return { hits: hits.slice(0, most), others: Math.max(0, hits.length - most) };
}

/** The entrants who have each word of a text in their names. The closest come first, and then those who were drawn. */
export function search(text: string, rules: draw.Rules, unnamed = false): Hits {
  const { list, proofs, result } = verified;
  if (!list) return searchProofs(proofs!, text, unnamed);
  if (drawsNumbers(rules)) return searchBets(list, text, rules);
  const [whole, words] = [fold(text), text.split(/[\s,]+/).map(fold)];
  const drawn = new Set(
    [result?.winners ?? [], result?.alternates ?? [], result?.sample ?? []]
      .flat()
      .map((name) => entrantIn(name, rules)),
  );
  const byRank: draw.Entrant[][] = [[], [], [], []];
  let count = 0;
  for (const entrant of list) {
    const folded = fold(entrant.name);
    if (whole ? !words.every((word) => folded.includes(word)) : !entrant.name.includes(text)) continue;
    const rank = byRank[[entrant.name === text, folded === whole, drawn.has(entrant.name), true].indexOf(true)];
    if (rank.length < MOST_HITS) rank.push(entrant);
    count++;
  }
  const found = byRank.flat().slice(0, MOST_HITS);
  return {
    hits: found.map((hit) => ({ ...hit, places: placesOf(hit.name, rules) })),
    others: count - found.length,
  };
}
