// SPEC.md, section 8: tiles.
import { chunks, toHex } from "../bytes.js";
import { check } from "../errors.js";
import { HEADER_SIZE, readHeader } from "./header.js";
import type { Lineage } from "./lineage.js";
import { Reader } from "./reader.js";
import { builderOf, type Round } from "./round.js";
import { checkLinks, type Seal } from "./seal.js";

/** A run of past rounds that is served as one file. They have the certificates that were decided. */
export interface Tile {
  readonly number: number;
  readonly rounds: readonly Round[];
  /** Those of its blocks. */
  readonly seals: readonly Seal[];
}

/** A tile whose openings are still to be checked. Those of many tiles are cheaper together. */
interface SealedTile extends Omit<Tile, "rounds"> {
  round(number: number): Round;
}

export function readTile(lineage: Lineage, bytes: Uint8Array): SealedTile {
  const { params } = lineage;
  const { B, roundsPerTile, genesis } = params;
  const reader = new Reader(bytes, "the tile");
  const certified = () => {
    const header = readHeader(reader.bytes(HEADER_SIZE));
    return { header, certificate: reader.bytes(lineage.find(header).certificateSize) };
  };
  const openings = chunks(reader.bytes(48 * roundsPerTile), 48);
  const epochs = Array.from({ length: roundsPerTile / B }, () => ({ ...certified(), vs: reader.bytes(96 * B) }));
  const all = [...epochs, { header: readHeader(reader.bytes(HEADER_SIZE)), certificate: reader.bytes(reader.left) }];
  lineage.find(all.at(-1)!.header).checkSize(all.at(-1)!.certificate);

  const number = epochs[0].header.epoch / epochs.length;
  const exists = Number.isInteger(number) && (number + 1) * roundsPerTile <= params.lastRound;
  check(exists, "no tile starts at its first epoch");
  const texts = epochs.map(({ header, certificate, vs }) => [header.bytes, certificate, vs].map(toHex).join(""));
  const seals: Seal[] = [];
  for (let end = genesis.cap; end <= epochs.length; end += genesis.cap) {
    const { header, certificate } = all[end];
    checkLinks(params, epochs.slice(end - genesis.cap, end), header);
    const block = Object.freeze(texts.slice(end - genesis.cap, end));
    seals.push(Object.freeze({ epochs: block, pin: toHex(header.bytes), evidence: toHex(certificate) }));
  }
  // Each committee's last header hashes all before it. The very last alone would let its keys rewrite earlier rounds.
  all.forEach(({ header, certificate }, i) => {
    const goesOn = header.next === header.committee && all[i + 1]?.header.committee === header.committee;
    if (!goesOn) lineage.accept(header, certificate);
  });
  const builders = texts.map((text) => builderOf(params, text));
  const round = (wanted: number) => {
    const place = wanted - 1 - number * roundsPerTile;
    return builders[Math.floor(place / B)](wanted, openings[place]);
  };
  return { number, seals: Object.freeze(seals), round };
}
