// The text in which a chain keeps what it has checked: a line with a checksum of the rest, the genesis, and a line for each handover.
import { hashLong, toHex, utf8 } from "../bytes.js";

/** Committees' hashes do not cover the certificates, which go into receipts. This does. */
const checksum = (body: string) => toHex(hashLong("saved-chain", utf8(body)));

export function writeSaved(info: string, handovers: readonly string[]): string {
  const body = [info, ...handovers].join("\n");
  return `${checksum(body)}\n${body}`;
}

/** Returns undefined unless the text is exactly what writeSaved gave. */
export function readSaved(saved: unknown): { info: string; handovers: string[] } | undefined {
  if (typeof saved !== "string") return undefined;
  const body = saved.slice(saved.indexOf("\n") + 1);
  if (saved.slice(0, -body.length) !== `${checksum(body)}\n`) return undefined;
  const [info, ...handovers] = body.split("\n");
  return { info, handovers };
}
