// Tells the formats that show a value from those that can show something else.

/** The percentages and the exponents. */
export const BUILT_IN_MASK = /^(9|10|11|48)$/;
export const DATE_TOKEN = /^([dmyhs]|\[[hms]+\])$/i;
/** These make a quantity of a number, or choose between formats. */
export const QUANTITY = /^([.,%/@Ee]$|\[[<>=])/;
const CONDITION = /^\[[<>=]/;
/** A currency's sign, or a character that fills the cell. No code has it. */
const ORNAMENT = /^(?:\[\$([^\]-]*)|\*(.))/u;

/** These match the outline of a section that adds a numeral or a point, repeats the value, or has no place for it. */
const ALTERED = "9|(^|[^a])p[0@]|@.*[0@]|0.*@";
const ALTERED_NUMBER = new RegExp(`${ALTERED}|^[^0@]*$|[%/Eed]|,([^0]|$)|(^|[^0]),`); // or scales it
const ALTERED_TEXT = new RegExp(`${ALTERED}|^[^@]*$|[aEed]|[.,]@`); // or adds a letter

/** Matches "5 000 sold" and "No.7", but not "5.000" or ".7". */
export const ONE_NUMBER = /^(\P{N}*[^\p{N}.,]|\P{N}*\p{L}\.)?\d+([ ']\d{3})*\P{N}*$/u;

/** The text that a token adds to a code. */
export function literalOf(token: string): string {
  if (token[0] === '"') return token.replaceAll('"', "");
  return "[_*".includes(token[0]) ? "" : token.replace(/^\\/, "");
}

function markOf(character: string): string {
  if (/\p{N}/u.test(character)) return "9";
  if (/\p{L}/u.test(character)) return "a";
  return ".,".includes(character) ? "p" : "";
}

/**
 * Has 0 for a digit's place, @ for the whole value and d for a part of a date, and keeps any of .,%/Ee.
 * In added text it has 9 for a numeral, a for a letter, p for a point or a comma, and nothing for the rest.
 * It leaves out a code's own text, which is read as it is shown.
 */
function outline(section: string[], isCode = false): string {
  const marks = section.flatMap((token) => {
    const found = ORNAMENT.exec(token);
    if (CONDITION.test(token)) return [];
    if (found) return Array.from(found[1] ?? found[2], markOf);
    if (/^[0#?]$/.test(token)) return "0";
    if (/^general$/i.test(token)) return "@";
    if (DATE_TOKEN.test(token)) return "d";
    if (QUANTITY.test(token)) return token;
    return isCode ? [] : Array.from(literalOf(token), markOf);
  });
  return marks.join("");
}

/** Words that are known to scale no number. */
const PLAIN_UNIT = /^([Tt]icket|[Ss]old|N[or]|Fr)$/;

/** The letters that a section adds, without a plural's s, if they may scale a number. */
export function unitIn(section: string[]): string {
  const texts = section.map((token) => {
    const found = ORNAMENT.exec(token);
    return found ? (found[1] ?? found[2]) : /^general$/i.test(token) ? "" : literalOf(token);
  });
  return texts.join("").replace(/\P{L}/gu, "").replace(/s$/, "").replace(PLAIN_UNIT, "");
}

/** It allows for the short endings of a singular and its plural, as in "entry" and "entrie(s)". */
export function isOneUnit(one: string, other: string): boolean {
  const [a, b] = [[...one], [...other]].sort((a, b) => a.length - b.length);
  const stem = b.findIndex((letter, i) => letter !== a[i]);
  const [short, long] = [a.length - stem, b.length - stem];
  return one === other || (short <= 1 && long <= 2 && stem >= 2 + short);
}

/** It takes what the first section makes of a number. */
export function masksNumber(all: string[][], { isCode, isDate }: { isCode: boolean; isDate: boolean }): boolean {
  const sections = all.slice(0, 3);
  if (sections.flat().some((token) => CONDITION.test(token))) {
    const alters = (section: string[]) =>
      ALTERED_NUMBER.test(outline(section)) || !isOneUnit(unitIn(section), unitIn(all[0]));
    return isCode || sections.some(alters); // any section may then apply
  }
  // A zero may be shown as a dash or as nothing, but not as another number.
  if (sections.slice(1).some((section) => outline(section).includes("9"))) return true;
  return !isDate && ALTERED_NUMBER.test(outline(sections[0], isCode));
}

export function masksText(sections: string[][]): boolean {
  return sections.some((section, i) => (i === 3 || section.includes("@")) && ALTERED_TEXT.test(outline(section)));
}
