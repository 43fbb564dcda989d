// Signs that a list was not read as its organiser meant it. They are guesses, and no rules of a draw.
// cmd/tallyglass/draw_doubts.go makes the same ones, and cmd/tallyglass/testdata/lists.json holds both to that.
import { type Layout, type List, readTitles } from "../../../js/src/draw/index.js";

export interface Doubt {
  kind: string;
  text: string;
}

// These are matched against text in lower case.
const MARKUP = /^(\{\\rtf|<!doctype|<html|<\?xml|%pdf)/;
const SUM = new RegExp(
  "^((grand |sub-?)?totals?|sum|(gesamt|zwischen)?summe|gesamt|totaa?le?|suma|razem|итого)[ :=,;|.0-9]*$" +
    "|^\\(?[0-9]+ (rows?|records?)\\b",
);
const TITLE = new RegExp(
  "\\b(sur|user|nick)?names?\\b|^sep=|:$|^(e-?mail( address)?|id|(entrant|participant|player|team|ticket|customer|member)s?" +
    "|teilnehmer|kunden?|namen|nom|nombre|nome|naam)$",
);
const TICKETS = /\b(tickets|entries|chances|weights?|quantity|qty|lose|anzahl|billets|boletos)\b/;
const NAME_PART = /^((first|given|middle|last|family|sur|fore)[ _]?name|vorname|nachname|prénom|apellidos?)$/;
const NO_TITLE = /@|^[0-9]+$/;
const PHRASE = /^([\p{L}0-9.,:/-]+ ){2,}[\p{L}0-9.,:/-]+$/u;
const NUMBER_AT_END = /[,;|] *[0-9]+$/;

/**
 * Windows-1252 is only a guess. The other Latin code pages of Windows have the same bytes for the letters that are
 * listed, and other alphabets give longer runs of them.
 */
const UNSURE_LETTERS = /[^ -~ÁÂÄÇÉËÍÎÓÔÖÚÜßáâäçéëíîóôöúü’]|[^ -~]{3}/;

/** How many entrants are looked at, at each end of a list. */
const LOOKED_AT = 500;

/**
 * Whether a name lacks a digit, an @ or a space that five or more others all have, or is a phrase, such as "Spring
 * raffle 2030", with one that they all lack.
 */
const standsOut = (name: string, others: string[]) =>
  others.length >= 5 &&
  [/[0-9]/, /@/, / /].some(
    (mark) => (!mark.test(name) || PHRASE.test(name)) && others.every((other) => mark.test(other) !== mark.test(name)),
  );

function unsureName(list: List): string | undefined {
  for (const { name } of list) if (UNSURE_LETTERS.test(name)) return name;
}

/** `chosen` is what the organiser has said of the layout, which needs no asking about. */
export function doubtsAbout(list: List, file: Uint8Array, chosen: Partial<Layout>): Doubt[] {
  const names: string[] = [];
  for (let i = 0; i < list.count; i++) {
    if (i === LOOKED_AT) i = Math.max(i, list.count - LOOKED_AT);
    names.push(list.nameAt(i));
  }
  const [first, last, between] = [names[0], names.at(-1)!, names.slice(1, -1)];
  const find = (texts: readonly string[], pattern: RegExp) => texts.find((text) => pattern.test(text.toLowerCase()));
  const isText = list.format === "text";
  const titles = isText ? [] : readTitles(file, list.layout);
  const holdsHalf = list.count > 3 && 2 * list.weightAt(list.count - 1) === list.weight;

  const doubts: Doubt[] = [];
  const add = (kind: string, subject: string | false | undefined, text: string) =>
    subject && doubts.push({ kind, text: `“${subject}” ${text}` });
  add("markup", find([first], MARKUP), "is how a formatted document begins. Save the list as plain text, or as CSV.");
  add(
    "table",
    isText && !chosen.format && (list.looksLikeTable ? first : find(names, NUMBER_AT_END)),
    "looks like a row of a table, but each whole line is read as a name with one ticket. A table needs titles in its " +
      "first row, and must be read another way: as a table.",
  );
  add(
    "no-titles",
    find(titles, NO_TITLE),
    "is taken for a column’s title, so its row is not in the draw. If that is an entrant, add titles above it.",
  );
  add(
    "title",
    find(names.slice(0, 3), TITLE) ?? (isText && standsOut(first, between) && first),
    "is in the draw, but may be a title. If it is no entrant, remove it.",
  );
  add(
    "sum",
    find(names, SUM) ?? ((holdsHalf || standsOut(last, between)) && last),
    "is in the draw, but may be a sum or a footnote. If it is no entrant, remove it.",
  );
  add(
    "tickets",
    !chosen.weight_column && find(list.otherColumns, TICKETS),
    "is a column that changes nobody’s chances. If it holds the tickets, choose it below.",
  );
  add(
    "name-part",
    !chosen.name_columns?.length && find(list.otherColumns, NAME_PART),
    "is a column that is left out of the names. If it belongs to them, tick it below.",
  );
  add(
    "encoding",
    chosen.encoding === undefined && !!list.layout.encoding && unsureName(list),
    "may have wrong letters, since the file does not say how they are stored. If so, save it as “CSV UTF-8”.",
  );
  return doubts;
}
