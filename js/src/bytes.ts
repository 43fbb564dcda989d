// The notation of SPEC.md, section 1.
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";

export { bytesToHex as toHex, hexToBytes as fromHex } from "@noble/hashes/utils.js";
export { equalBytes as equal } from "@noble/curves/utils.js";
export const concat = concatBytes;

const encoder = new TextEncoder();
export const utf8 = (text: string): Uint8Array => encoder.encode(text);

const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** The text of some bytes, with any byte order mark kept, or undefined if they are not UTF-8. */
export function fromUTF8(bytes: Uint8Array): string | undefined {
  try {
    return decoder.decode(bytes);
  } catch {
    return undefined;
  }
}

export const view = (bytes: Uint8Array) => new DataView(bytes.buffer, bytes.byteOffset, bytes.length);

export const u8 = (n: number) => Uint8Array.of(n);
export const u16 = (n: number) => Uint8Array.of(n >>> 8, n);
export const u32 = (n: number) => Uint8Array.of(n >>> 24, n >>> 16, n >>> 8, n);

/** Eight bytes; a negative number is written as its two's complement. */
export function u64(n: number): Uint8Array {
  word.setBigInt64(0, BigInt(n));
  return wordBytes.slice();
}

// A view of each new array would move it off the heap, which is slow.
const wordBytes = new Uint8Array(8);
const word = view(wordBytes);

/** A u64 above 2^53 − 1 comes out inexact, but still above every valid number. */
export const readU64 = (bytes: Uint8Array) => Number(view(bytes).getBigUint64(0));

/** Cuts bytes into pieces of the given sizes, and the rest. */
export function cut(bytes: Uint8Array, ...sizes: number[]): Uint8Array[] {
  let at = 0;
  return [...sizes.map((size) => bytes.subarray(at, (at += size))), bytes.subarray(at)];
}

export function chunks(bytes: Uint8Array, size: number): Uint8Array[] {
  return Array.from({ length: bytes.length / size }, (_, i) => bytes.subarray(i * size, (i + 1) * size));
}

export const domain = (tag: string) => utf8(`tallyglass/v1/${tag}\0`);

type State = ReturnType<typeof sha256.create>;

// Making a state and encoding a tag cost several times as much as hashing a short input, so each is done once.
const scratch = sha256.create();
const tagged = new Map<string, State>();

export function hash(tag: string, ...parts: Uint8Array[]): Uint8Array {
  if (!tagged.has(tag)) tagged.set(tag, sha256.create().update(domain(tag)));
  const state = tagged.get(tag)!._cloneInto(scratch);
  for (const part of parts) state.update(part);
  return state.digest();
}

/** A quicker SHA-256, if the platform has one that is synchronous. Node's entry point sets it. */
export const native: { sha256?: (bytes: Uint8Array) => Uint8Array } = {};

/** The same as hash, for inputs of kilobytes. */
export const hashLong = (tag: string, ...parts: Uint8Array[]): Uint8Array =>
  native.sha256?.(concat(domain(tag), ...parts)) ?? hash(tag, ...parts);
