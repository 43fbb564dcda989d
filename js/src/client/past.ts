// A retired quorum's keys can certify another block of their own time, and no lineage contradicts that. So an answer
// that rests on such a block leaves only once every server has had its chance to show the block's seal.
// Two proved versions of one block stop the client, as two lineages do.
import { type Chain, lookaheadOf } from "../beacon/chain.js";
import { HEADER_SIZE } from "../beacon/header.js";
import type { Round } from "../beacon/round.js";
import { fromUTF8 } from "../bytes.js";
import { TallyglassError } from "../errors.js";
import type { Stamp } from "../registry/stamp.js";
import { GRACE } from "./handovers.js";
import { afterListening, orAbort } from "./http.js";
import { most } from "./lines.js";
import { retirementOf, type Seals, stopForTwoVersions } from "./seals.js";
import type { Servers } from "./servers.js";

/** For how many milliseconds a comparison is remembered. A server that failed is then asked again. */
const REMEMBERED = 60_000;
/** How many rounds early a watch compares a block. */
const AHEAD = 64;

/**
 * What a seal, round or stamp says of a block: each epoch's header, and which is the last. The header that seals the
 * block is no such fact, and nor are the certificates that it pins, since honest servers may hold different ones after
 * members have lost their records.
 */
type Facts = Map<number | "last header", string>;

interface Comparison {
  readonly block: number;
  readonly proved: Facts;
  /** Ends once every prompt server's seal has been checked. */
  heard?: Promise<unknown>;
}

/** One server's requests for seals. */
interface Line {
  running: number;
  answered: number;
  waiting: { comparison: Comparison; over: () => void }[];
}

/** The blocks that retired committees have sealed. Blocks are counted from 0. */
export class Past {
  readonly #comparisons = new Map<number, Comparison>();
  /** The blocks whose comparison has ended, oldest first. */
  readonly #ended: { block: number; at: number }[] = [];
  readonly #lines: Line[];

  constructor(
    readonly chain: Chain,
    readonly servers: Servers,
    readonly seals: Seals,
  ) {
    this.#lines = servers.urls.map(() => ({ running: 0, answered: 0, waiting: [] }));
  }

  /**
   * Whether that round has come, given the `present` round by all that the client knows. It also may have if
   * the clock is plainly slow: a round has come early by it, or the handover is known sooner than any can be made.
   */
  mayHaveRetired(round: number, present: number): boolean {
    const { info, committees, period, lineage } = this.chain;
    const retirement = retirementOf(this.chain, round);
    if (retirement === Infinity) return false;
    const longestNotice = lookaheadOf(info, committees) + 3 * lineage.params.roundsPerBlock * period;
    const now = this.servers.now();
    const isSlow = present > this.chain.roundAt(now) + 1 || +this.chain.due(retirement) - now > longestNotice;
    return retirement <= present || isSlow;
  }

  /**
   * Begins the comparisons that a watch's next rounds will need, so that a silent server does not hold up each block.
   * It leaves out committees that are still in office.
   */
  compareFrom(first: number, present: number): void {
    const { roundsPerBlock } = this.chain.lineage.params;
    for (let round = first; round < first + AHEAD + roundsPerBlock; round += roundsPerBlock) {
      if (!this.mayHaveRetired(round, present)) return;
      this.#compare(round);
    }
  }

  /** Waits until a verified round may leave. The lineages must have been compared, since they show who has retired. */
  async confirmRound({ round, proof }: Round, signal?: AbortSignal): Promise<void> {
    await this.#confirm(round, new Map([[this.chain.lineage.params.epochOf(round), proof.header]]), signal);
  }

  /** The same for a stamp, which begins with its block's last header. */
  async confirmStamp(stamp: Stamp, signal?: AbortSignal): Promise<Stamp> {
    await this.#confirm(stamp.through, new Map([["last header", stamp.bytes.slice(0, 2 * HEADER_SIZE)]]), signal);
    return stamp;
  }

  async #confirm(round: number, answer: Facts, signal?: AbortSignal): Promise<void> {
    const comparison = this.#compare(round);
    if (!comparison) return;
    this.#prove(comparison, answer);
    this.chain.lineage.throwIfConflict();
    await orAbort(comparison.heard!, signal);
    this.chain.lineage.throwIfConflict();
  }

  #blockOf(round: number): number {
    return Math.floor((round - 1) / this.chain.lineage.params.roundsPerBlock);
  }

  #firstEpoch(block: number): number {
    return block * this.chain.info.genesis.cap;
  }

  /** The comparison of a round's block, which is begun if need be, unless the block needs none. */
  #compare(round: number): Comparison | undefined {
    if (this.#lines.length === 1 || retirementOf(this.chain, round) === Infinity) return undefined;
    while (performance.now() - this.#ended[0]?.at > REMEMBERED) this.#comparisons.delete(this.#ended.shift()!.block);
    const block = this.#blockOf(round);
    if (this.#comparisons.has(block)) return this.#comparisons.get(block);
    // With the seal that the read has verified, honest servers cost no further check.
    const comparison: Comparison = { block, proved: this.#factsOf(block, this.seals.held(round)?.epochs ?? []) };
    this.#comparisons.set(block, comparison);
    const hear = (line: Line, mirror: number) =>
      new Promise<void>((over) => {
        line.waiting.push({ comparison, over });
        this.#advance(mirror);
      });
    comparison.heard = Promise.all(this.#lines.map(hear)).then(() =>
      this.#ended.push({ block, at: performance.now() }),
    );
    return comparison;
  }

  /** A server's time counts only from its turn, or a burst of reads would make a prompt server look silent. */
  #advance(mirror: number): void {
    const line = this.#lines[mirror];
    while (line.running < most() && line.waiting.length > 0) {
      const { comparison, over } = line.waiting.shift()!;
      const [before, ended] = [line.answered, new AbortController()];
      const leave = () => {
        ended.abort();
        line.running--;
        over();
        this.#advance(mirror);
      };
      line.running++;
      const cancel = afterListening(GRACE, () => {
        // If it has answered nothing, it is silent, and a burst must not wait for it again and again.
        if (line.answered === before) for (const turn of line.waiting.splice(0)) turn.over();
        leave();
      });
      this.#hear(mirror, comparison, ended.signal).finally(() => {
        if (ended.signal.aborted) return;
        cancel();
        line.answered++;
        leave();
      });
    }
  }

  /** The request ends with the wait, so that it keeps no program alive, and no connection of a browser's few. */
  async #hear(mirror: number, comparison: Comparison, signal: AbortSignal): Promise<void> {
    const first = this.#firstEpoch(comparison.block);
    try {
      const body = await this.seals.download(first, this.servers.getter(mirror, signal));
      const says = this.#factsOf(comparison.block, epochsIn(body));
      if ([...says].every(([key, fact]) => comparison.proved.get(key) === fact)) return;
      const { epochs } = this.seals.checkBlock(first, this.chain.verifySeal(body));
      this.#prove(comparison, this.#factsOf(comparison.block, epochs));
    } catch (error) {
      if (!(error instanceof TallyglassError)) throw error; // a server without a proved seal has nothing to show
    }
  }

  #factsOf(block: number, epochs: readonly string[]): Facts {
    const facts: Facts = new Map();
    epochs.forEach((epoch, i) => {
      facts.set(this.#firstEpoch(block) + i, epoch.slice(0, 2 * HEADER_SIZE));
      facts.set("last header", epoch.slice(0, 2 * HEADER_SIZE));
    });
    // A slice would keep its whole epoch in memory.
    return structuredClone(facts);
  }

  /** Takes verified facts, and stops the client if they contradict others. */
  #prove({ block, proved }: Comparison, says: Facts): void {
    for (const [key, fact] of says) {
      if ((proved.get(key) ?? fact) !== fact) return stopForTwoVersions(this.chain, block);
      proved.set(key, fact);
    }
  }
}

/** What a seal says before it is verified. */
function epochsIn(body: Uint8Array): string[] {
  try {
    const { epochs } = JSON.parse(fromUTF8(body) ?? "");
    return epochs.filter((epoch: unknown) => typeof epoch === "string");
  } catch {
    return [];
  }
}
