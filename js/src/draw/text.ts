// The notation of DRAWS.md, section 2.
import { concat, u32, utf8 } from "../bytes.js";
import { LOOK_ALIKES, PRINTABLE } from "./characters.js";

export const MAX = Number.MAX_SAFE_INTEGER;
export const MAX_ENTRANTS = 100_000_000;

export function str(text: string): Uint8Array {
  const bytes = utf8(text);
  return concat(u32(bytes.length), bytes);
}

const ranges = PRINTABLE.trim().replace(/\w+/g, "\\u{$&}").replace(/\s/g, "");
const UNPRINTABLE = new RegExp(`[^${ranges}]`, "u");
/** Joiners and selectors are part of the spelling of many words, and of emoji. None may follow ASCII or a space. */
const JOINER = /(?:[\u180b-\u180f]|\u200c|\u200d|[\ufe00-\ufe0f]|[\u{e0100}-\u{e01ef}])/gu;
const JOINERS = new RegExp(`(?!${JOINER.source})([^\\0-\\xa0\\u3000])${JOINER.source}+`, "gu");

/** Why a name or a title cannot be shown faithfully, if it cannot. */
export function unprintable(text: string | undefined): string | undefined {
  if (text === undefined) return "is not in UTF-8";
  if (3 * text.length > 1024 && utf8(text).length > 1024) return "is longer than 1,024 bytes";
  const code = UNPRINTABLE.exec(text.replace(JOINERS, "$1"))?.[0]
    .codePointAt(0)!
    .toString(16)
    .toUpperCase()
    .padStart(4, "0");
  return code && `holds U+${code}, which is invisible, has no agreed look or is not in Unicode 15.0`;
}

const ASCII_TWINS = new Map(
  Object.entries(LOOK_ALIKES).flatMap(([ascii, others]) => [...others].map((other) => [other, ascii] as const)),
);
const HAS_TWIN = new RegExp(`[${[...ASCII_TWINS.keys()].join("")}]`, "g");

/** What printable text looks like. Two names with the same skeleton are one name. */
export function skeleton(text: string): string {
  // Unicode never changes how a character normalises, so only an engine that does not know one can differ.
  // All that Unicode 15.0 added to normalisation lies above U+FFFF, and U+1E030 is among it.
  if (/\p{Cn}/u.test(text) || (/[^\0-\uffff]/u.test(text) && "\u{1e030}".normalize("NFKD") !== "\u0430")) {
    throw new Error("this browser or version of Node is too old to compare these names, which needs Unicode 15.0");
  }
  const decomposed = text
    .replace(JOINER, "")
    .normalize("NFKD")
    .replace(HAS_TWIN, (other) => ASCII_TWINS.get(other)!);
  return decomposed.replace(/ +/g, " ").trim();
}

/** The form in which a column's title is compared. */
export const columnTitle = (text: string) => skeleton(text).replace(/[A-Z]/g, (letter) => letter.toLowerCase());
