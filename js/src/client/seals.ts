// Any quorum's signatures make a valid certificate for a round, and anybody who holds a second one can put it in the
// proof. The value stays the same, but the bytes do not. A block's seal says which certificates the members decided
// on, so the client holds every round to its seal.
import type { Chain } from "../beacon/chain.js";
import { HEADER_SIZE, readHeader } from "../beacon/header.js";
import { splitEpoch } from "../beacon/round.js";
import type { Seal } from "../beacon/seal.js";
import { fromHex, fromUTF8 } from "../bytes.js";
import { check, hasCode, malformed } from "../errors.js";
import type { Handovers } from "./handovers.js";
import type { Get, Query } from "./servers.js";

/** How many blocks' seals are remembered. */
const KEPT_BLOCKS = 64;
/** The ways in which an honest mirror can fail to give a seal. */
const EXCUSED = ["not-yet", "overdue", "unavailable", "unknown"] as const;

/** Verified seals. */
export class Seals {
  /** Each block's, by its first epoch. */
  readonly #held = new Map<number, Seal>();
  readonly #sources = new WeakMap<Seal, Get>();

  constructor(
    readonly chain: Chain,
    readonly handovers: Handovers,
  ) {}

  /**
   * Refuses a round or transcript that has not the wanted number, or not the pinned certificate. It reads them
   * before they are verified. Verification accepts no repeated key, so it sees the same fields.
   */
  async screen(body: Uint8Array, get: Get, wanted?: number): Promise<void> {
    const { round, certificate } = claimOf(body);
    if (!Number.isInteger(round) || round < 1 || round > this.chain.lastRound) throw malformed("it is not a round");
    check(round === (wanted ?? round), `it is round ${round}, not ${wanted}`);
    await this.handovers.surveyed(round); // so that the true lineage is known before a forged seal comes
    const pins = ({ epochs }: Seal) => {
      const epoch = epochs[this.#epochOf(round) % epochs.length];
      return certificate === splitEpoch(epoch, this.chain.info.genesis.rounds_per_epoch).certificate;
    };
    const seal = await this.of(round, get);
    if (!pins(seal)) {
      const theirs = await this.#challenge(round, seal, get);
      check(pins(theirs), "its certificate is not the one that the seal pins");
      const first = this.#blockOf(round);
      if (this.#held.has(first)) this.#held.set(first, theirs);
    }
    await this.handovers.surveyed(round); // the server may have drawn that out
  }

  /** The seal of a round's block. Whoever serves a round has its seal too, and the handovers that both need. */
  async of(round: number, get: Get): Promise<Seal> {
    const first = this.#blockOf(round);
    return this.#held.get(first) ?? this.#hold(first, await this.download(first, get), get);
  }

  /**
   * Fetches the seals of a round's block and of the next, and returns how many rounds from that one on they cover.
   * Seals usually exist minutes ahead, but it is no fault if a mirror lacks one until it has the round.
   */
  async ahead(round: number, get: Get): Promise<number> {
    const { roundsPerBlock } = this.chain.lineage.params;
    let end = round;
    try {
      for (let blocks = 0; blocks < 2; blocks++) {
        await this.of(end, get);
        end += roundsPerBlock - ((end - 1) % roundsPerBlock);
      }
    } catch (error) {
      if (!EXCUSED.some((code) => hasCode(error, code))) throw error;
    }
    return end - round;
  }

  /** Does all of a round's check that needs no opening, if its seal is held. */
  prepare(round: number): void {
    const seal = this.held(round);
    if (seal) this.chain.prepareRound(round, seal);
  }

  /** The seal of a round's block, if it is at hand. */
  held(round: number): Seal | undefined {
    return this.#held.get(this.#blockOf(round));
  }

  /** Whether a held seal was fetched in this way, and so is that server's word. */
  cameBy(seal: Seal, get: Get): boolean {
    return this.#sources.get(seal) === get;
  }

  /** What a server gives as the seal of the block that begins with an epoch. */
  download(first: number, get: Get): Promise<Uint8Array> {
    const { path, limit } = this.#request(first);
    return get(path, limit);
  }

  /** Asks any server for the seal of a round's block, which is then held. */
  query(round: number): Query<Seal> {
    const first = this.#blockOf(round);
    let seal: Seal;
    const screen = async (body: Uint8Array, get: Get) => void (seal = await this.#hold(first, body, get));
    return { what: `the seal of round ${round}`, ...this.#request(first), screen, verify: () => seal };
  }

  #request(first: number): { path: string; limit: number } {
    const { rounds_per_epoch, cap } = this.chain.info.genesis;
    return { path: `/v1/epochs/${first}/seal`, limit: (cap + 1) * (2048 + 256 * rounds_per_epoch) };
  }

  /** Refuses a verified seal unless its block begins with an epoch. */
  checkBlock(first: number, seal: Seal): Seal {
    const { epoch } = readHeader(fromHex(seal.epochs[0].slice(0, 2 * HEADER_SIZE)));
    check(epoch === first, "the seal is another block's");
    return seal;
  }

  /**
   * The seal of a server that contradicts a held one, if that is proved and has the same headers, or else the held one.
   * A resume can give a block such a second seal, and the one in memory must not keep all its rounds out.
   * Other headers are a conflict if retired keys could have made them. Otherwise a forger could leave its seal with the
   * client, which would then blame every honest server.
   */
  async #challenge(round: number, held: Seal, get: Get): Promise<Seal> {
    const first = this.#blockOf(round);
    const theirs = await this.download(first, get)
      .then((body) => this.#verify(first, body, get))
      .catch(() => held);
    if (lastHeader(theirs) === lastHeader(held)) return theirs;
    if (retirementOf(this.chain, round) !== Infinity) {
      stopForTwoVersions(this.chain, first / this.chain.info.genesis.cap);
      this.chain.lineage.throwIfConflict();
    }
    return held;
  }

  #epochOf(round: number): number {
    return this.chain.lineage.params.epochOf(round);
  }

  #blockOf(round: number): number {
    return this.#epochOf(round) - (this.#epochOf(round) % this.chain.info.genesis.cap);
  }

  async #verify(first: number, body: Uint8Array, get: Get): Promise<Seal> {
    return this.checkBlock(first, await this.handovers.following(get, () => this.chain.verifySeal(body)));
  }

  async #hold(first: number, body: Uint8Array, get: Get): Promise<Seal> {
    if (this.#held.has(first)) return this.#held.get(first)!; // many reads or streams may have asked for it at once
    const seal = await this.#verify(first, body, get);
    this.#held.set(first, seal);
    this.#sources.set(seal, get);
    // The two newest stay, so that reads of the past cannot take away what the streams need.
    const needed = [...this.#held.keys()].sort((a, b) => b - a).slice(0, 2);
    if (this.#held.size > KEPT_BLOCKS) this.#held.delete([...this.#held.keys()].find((key) => !needed.includes(key))!);
    return seal;
  }
}

/** The first round after the committee that seals a round's block, or Infinity if no successor is known. */
export function retirementOf({ lineage, info }: Chain, round: number): number {
  const nextBlock = Math.floor((round - 1) / lineage.params.roundsPerBlock) + 1;
  const sealing = lineage.holder(nextBlock * info.genesis.cap);
  return (lineage.committees[sealing.number + 1]?.since ?? Infinity) * lineage.params.B + 1;
}

/** Blocks are counted from 0. */
export function stopForTwoVersions({ lineage }: Chain, block: number): void {
  const size = lineage.params.roundsPerBlock;
  const rounds = `rounds ${block * size + 1} to ${(block + 1) * size}`;
  lineage.stop(`a retired committee's keys have certified two versions of ${rounds}`);
}

/** It fixes the block's other headers too. */
function lastHeader({ epochs }: Seal): string {
  return epochs[epochs.length - 1].slice(0, 2 * HEADER_SIZE);
}

function claimOf(body: Uint8Array): { round: number; certificate: unknown } {
  try {
    const { round, proof } = JSON.parse(fromUTF8(body) ?? "");
    return { round, certificate: proof.certificate };
  } catch {
    throw malformed("it is not a round");
  }
}
