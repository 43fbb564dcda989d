// The notation of DRAWS.md, section 2.
import { concat, u32, utf8 } from "../bytes.js";

export const MAX = Number.MAX_SAFE_INTEGER;
export const MAX_ENTRANTS = 100_000_000;

export function str(text: string): Uint8Array {
  const bytes = utf8(text);
  return concat(u32(bytes.length), bytes);
}

/** \p{Cs} matches only a surrogate that has no partner, which UTF-8 cannot hold. */
export const printable = (text: string) =>
  !/[\p{Cc}\p{Cs}\ufffd]/u.test(text) && (3 * text.length <= 1024 || utf8(text).length <= 1024);
