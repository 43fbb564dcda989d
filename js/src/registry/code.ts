// A ticket's code, which names one part of a claim or of a slip. REGISTRY.md has the formats.
import { bytesToNumberBE, numberToBytesBE } from "@noble/curves/utils.js";
import { concat, fromHex, hash, toHex, u32, u64 } from "../bytes.js";
import { check, malformed } from "../errors.js";
import { quote } from "../json.js";
import { closingOf, fromLetters, MINUTE, tidied, toLetters } from "./id.js";

/** What a code says. Byte strings are lower-case hexadecimal. */
export interface Place {
  /** The closing second. A ticket is fair only to those who had its code before then. */
  readonly closes: Date;
  /** The position in the series or batch, or a postmarked ticket's number among its organiser's, from 0. */
  readonly part: number;
  /** The start of the chain's hash. */
  readonly chain: string;
  /** The ID of the whole series or batch. It is empty for a postmarked ticket. */
  readonly claim: string;
  /** The start of the ticket's leaf in a batch. It is empty in a series, and for a postmarked ticket. */
  readonly leaf: string;
  /** The hash of a postmarked ticket's slip. */
  readonly slip?: string;
}

export const LEAF_DIGITS = 40;
const FORM = /^(\d{4})(\d\d)(\d\d)(\d\d)(\d\d)(\d\d)(\d{7}(?=.{48}$|.{80}$)|\d{7,16}(?=.{64}$))([0-9A-TV-Z]+)$/;
const SLIP_LETTERS = 64;

export const placeBytes = ({ closes, part, chain, claim }: Place) =>
  concat(u64(+closes / 1000), u32(part), fromHex(chain + claim));

function bodyOf(place: Place): Uint8Array {
  const named = fromHex(place.chain + (place.slip ?? place.claim + place.leaf));
  const check = place.slip
    ? hash("slip-code-check", u64(+place.closes / 1000), u64(place.part), named).subarray(0, 4)
    : hash("code-check", placeBytes(place), fromHex(place.leaf.padEnd(LEAF_DIGITS, "0"))).subarray(0, 2);
  return concat(named, check);
}

/** A code as it is printed on a ticket. */
export function codeText(place: Place): string {
  const body = bodyOf(place);
  const letters = toLetters(bytesToNumberBE(body), (8 * body.length) / 5);
  const time = place.closes.toISOString().slice(0, 19).replace(/[-:]/g, "").replace("T", "-");
  return [time, String(place.part).padStart(7, "0"), ...letters.match(/.{8}/g)!].join("-");
}

/** Whether a text is nearer in length to a ticket's code than to a draw's ID. */
export const looksLikeCode = (text: string): boolean => tidied(text).length > 58;

/** Reads a code as a person may have typed it, and refuses one with a typing error. */
export function parseCode(text: string): Place {
  if (typeof text !== "string") throw new TypeError("a ticket's code is a string");
  const tidy = tidied(text);
  const fields = FORM.exec(tidy);
  const form = "a date, a time, a number, and six, eight or ten groups of eight";
  if (!fields) throw malformed(`${quote(text)} is not a ticket's code, which is ${form}`);
  const [, year, month, day, hour, minute, second, part, letters] = fields;
  const closes = new Date(`${year}-${month}-${day}T${hour}:${minute}:${second}Z`);
  const body = toHex(numberToBytesBE(fromLetters(letters), (5 * letters.length) / 8));
  const leaf = body.slice(56, -4).replace(/^0+$/, "");
  const named =
    letters.length === SLIP_LETTERS
      ? { claim: "", leaf: "", slip: body.slice(8, 72) }
      : { claim: body.slice(8, 56), leaf };
  const place: Place = { closes, part: +part, chain: body.slice(0, 8), ...named };
  const isSound = +closes >= 0 && Number.isSafeInteger(place.part) && /[^0]/.test(place.slip ?? "1");
  if (isSound && codeText(place).replaceAll("-", "") === tidy) return place.slip ? place : checkWindow(place);
  throw malformed("this ticket's code has a typing error");
}

/** With a window that is years away, an abandoned ticket would stay pending, and never be seen to be withheld. */
export function checkWindow(place: Place): Place {
  const isNear = closingOf(fromHex(place.claim)) - +place.closes <= 60 * MINUTE;
  check(isNear, "the ticket's draw could not be held within an hour of its closing second");
  return place;
}
