// The texts of GAMES.md, with which users tell their rolls, matches and locked files apart.
import { utf8 } from "./bytes.js";

const MAX_SIZE = 1024;

/** Refuses a text that is empty, or that another language could not hash alike. */
export function labelBytes(what: string, text: string): Uint8Array {
  if (typeof text !== "string") throw new TypeError(`a ${what} is a string`);
  const bytes = utf8(text);
  if (bytes.length === 0 || bytes.length > MAX_SIZE) {
    throw new TypeError(`a ${what} has from 1 to ${MAX_SIZE} bytes, not ${bytes.length}`);
  }
  if (/\p{Surrogate}/u.test(text)) throw new TypeError(`the ${what} holds half of a character`);
  return bytes;
}
