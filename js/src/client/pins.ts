// A pin is the certified header that follows a block. It names the block's last header, which fixes the values, and its
// certificates, which fix the bytes. This file holds the pins that servers show against what the client has verified.
import type { Chain } from "../beacon/chain.js";
import { HEADER_SIZE, readHeader } from "../beacon/header.js";
import { fromHex, toHex } from "../bytes.js";
import { TallyglassError } from "../errors.js";
import type { Machine } from "./hearing.js";

/** What a header says of the block before it, in hexadecimal. */
export interface Pin {
  last: string;
  certificates: string;
}

/** Reads the header that some hex begins with. */
export function pinIn(text: string): Pin {
  const { previous, certificates } = readHeader(fromHex(text.slice(0, 2 * HEADER_SIZE)));
  return { last: toHex(previous), certificates: toHex(certificates) };
}

/** The little of a verified seal that hearings need. */
export interface SealText extends Pin {
  /** The server that gave it. */
  mirror: number;
  /** The running hash of certificates in the block's first header. */
  before: string;
  /** Each epoch's certificate. */
  pinned: string[];
}

/** What has been shown of one height. */
interface Block {
  /** As the first proof had it. */
  last?: string;
  /** The different hashes of its certificates that have been proved, each with its seal if the client has had that. */
  versions: Map<string, SealText | undefined>;
  /** By server. Most agree with the seal, and so need no check once that has come. */
  unchecked: Map<number, string>;
  usedAt: number;
}

export class Pins {
  /** By height. The first block is at height 1. */
  readonly #blocks = new Map<number, Block>();

  constructor(
    readonly chain: Chain,
    readonly machine: Machine,
    readonly now: () => number,
  ) {}

  versions(height: number): ReadonlyMap<string, SealText | undefined> {
    return this.#block(height).versions;
  }

  /** Takes a server's word. */
  note(mirror: number, height: number, text: string): void {
    if (text.length <= 2 * HEADER_SIZE || text.length > 4 * HEADER_SIZE) return;
    this.#block(height).unchecked.set(mirror, text);
    this.#check(height);
  }

  /** Takes the pin of a seal or stamp that a server has given, and that has been verified. */
  noteProved(mirror: number, height: number, pin: Pin, seal?: SealText): void {
    this.#prove(mirror, height, pin);
    if (seal) this.#block(height).versions.set(pin.certificates, seal);
    this.#check(height);
  }

  /** Drops the blocks that have not been used since some time, but for some that are spared. */
  forget(since: number, isSpared: (height: number) => boolean): void {
    for (const [height, { usedAt }] of this.#blocks) {
      if (usedAt >= since || isSpared(height)) continue;
      this.#blocks.delete(height);
      this.machine.forget(height);
    }
  }

  #block(height: number): Block {
    const block = this.#blocks.get(height) ?? { versions: new Map(), unchecked: new Map(), usedAt: 0 };
    block.usedAt = this.now();
    this.#blocks.set(height, block);
    return block;
  }

  /** Stops the client if the pin is of a second block at its height. */
  #prove(mirror: number, height: number, { last, certificates }: Pin): void {
    const [block, { lineage }] = [this.#block(height), this.chain];
    block.last ??= last;
    if (block.last !== last) {
      const size = lineage.params.roundsPerBlock;
      lineage.stop(
        `a committee's keys have sealed two versions of rounds ${(height - 1) * size + 1} to ${height * size}`,
      );
    }
    block.versions.set(certificates, block.versions.get(certificates));
    this.machine.prove(mirror, height, last);
  }

  /** Holds the servers' pins to a block that has been proved. */
  #check(height: number): void {
    const { last, versions, unchecked } = this.#block(height);
    if (!last) return;
    for (const [mirror, text] of unchecked) {
      const pin = pinIn(text);
      const agrees = pin.last === last && versions.has(pin.certificates);
      if (agrees || this.#isCertified(height, text)) this.#prove(mirror, height, pin);
      else for (const other of this.#blocks.values()) other.unchecked.delete(mirror); // so a liar costs one check
    }
    unchecked.clear();
  }

  #isCertified(height: number, text: string): boolean {
    const bytes = fromHex(text);
    const header = readHeader(bytes.subarray(0, HEADER_SIZE));
    if (header.epoch !== height * this.chain.info.genesis.cap) return false;
    try {
      this.chain.lineage.accept(header, bytes.subarray(HEADER_SIZE));
      return true;
    } catch (error) {
      if (error instanceof TallyglassError) return false;
      throw error;
    }
  }
}
