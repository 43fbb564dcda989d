// A retired quorum's keys can certify another block of their own time, and no lineage contradicts that. So an answer
// that rests on such a block leaves only once every server has had its chance to show the block's seal.
// Two proved versions of one block stop the client, as two lineages do.
//
// That holds as soon as a successor is known, since only a clock could say that the handover is still to come. A crowd
// that follows the chain must not dial every server for that, so each stream shows its own server's seals beforehand.
import type { Chain } from "../beacon/chain.js";
import { HEADER_SIZE, readHeader } from "../beacon/header.js";
import { type Round, splitEpoch } from "../beacon/round.js";
import type { Seal } from "../beacon/seal.js";
import { equal, fromHex, fromUTF8 } from "../bytes.js";
import { TallyglassError } from "../errors.js";
import type { Stamp } from "../registry/stamp.js";
import { GRACE } from "./handovers.js";
import { afterListening, between, orAbort } from "./http.js";
import { most } from "./lines.js";
import { retirementOf, type Seals, stopForTwoVersions } from "./seals.js";
import { type Get, isServers, type Servers } from "./servers.js";

/** After how many milliseconds a server that has shown no seal is asked again. */
const ASK_AGAIN = 60_000;
/** For how many a comparison is remembered that is not used. A stream uses those near it with each request. */
const REMEMBERED = 120_000;
/** How many rounds early a watch that is catching up compares a block. */
const AHEAD = 64;

/**
 * What a seal, round or stamp says of a block: each epoch's header, and which is the last. The header that seals the
 * block is no such fact, and nor are the certificates that it pins, since a resume can leave different ones behind.
 */
type Facts = Map<number | "last header", string>;

interface Comparison {
  readonly block: number;
  readonly proved: Facts;
  /** Whether some proved facts contradict others. */
  split: boolean;
  readonly seals: Seal[];
  /** By server. */
  readonly chances: Chance[];
  usedAt: number;
}

/** One server's part in a comparison. */
interface Chance {
  /** It has given a proved seal, and is not asked again. */
  shown: boolean;
  /** When answers last ceased to wait for it. */
  endedAt: number;
  /** Ends at that point of the request that is under way, if there is one. */
  asking?: Promise<void>;
}

/** One server's requests for seals. */
interface Line {
  running: number;
  answered: number;
  waiting: { comparison: Comparison; over: () => void }[];
}

/** The blocks that retired committees have sealed. Blocks are counted from 0. */
export class Past {
  /** The one that was used last is at the end. */
  readonly #comparisons = new Map<number, Comparison>();
  readonly #lines: Line[];
  /** How many rounds early a waiting client compares a block. It differs, so that a crowd spreads out. */
  readonly #lead: number;

  constructor(
    readonly chain: Chain,
    readonly servers: Servers,
    readonly seals: Seals,
  ) {
    this.#lines = servers.urls.map(() => ({ running: 0, answered: 0, waiting: [] }));
    const rounds = Math.min(chain.lineage.params.roundsPerBlock, ASK_AGAIN / chain.period);
    this.#lead = Math.floor(between(rounds / 5, rounds / 3));
  }

  /**
   * Begins the comparisons that a watch's next rounds will need, so that a silent server does not hold up each block.
   * Before a handover it leaves them to the streams. A wrong `present` round can thus cost only time.
   */
  compareFrom(first: number, present: number): void {
    const { roundsPerBlock } = this.chain.lineage.params;
    for (let round = first; round < first + AHEAD + roundsPerBlock; round += roundsPerBlock) {
      if (retirementOf(this.chain, round) > present) return;
      this.#compare(round);
    }
  }

  /**
   * Begins or renews the comparisons that a round and those soon after it will need, so that a server without a stream
   * does not hold them up.
   */
  compareNear(round: number): void {
    for (const near of [round, round + this.#lead]) this.#compare(near, ASK_AGAIN / 2);
  }

  /**
   * Begins the comparison for a round that a server has sent, and that has still to wait for the lineages. A silent
   * server then holds up its lineage and its seal at the same time, and not one after the other.
   */
  compareAhead(round: number): void {
    this.#compare(round);
  }

  /**
   * Has a stream's server show the seals of its next rounds, while the connection is free. It does so before any
   * successor is known, since a crowd hears of one all at once, and in the middle of a block that must be compared.
   * A `fresh` stream only gives rounds, since the client may be waiting for it.
   */
  async showSeals(mirror: number, get: Get, from: number, count: number, fresh: boolean): Promise<void> {
    if (this.#lines.length === 1) return;
    for (let block = this.#blockOf(from); block <= this.#blockOf(from + count + this.#lead); block++) {
      const round = this.#firstRound(block);
      const held = this.seals.held(round);
      if (!held && retirementOf(this.chain, round) === Infinity) continue; // it may not be sealed yet
      const comparison = this.#comparisonOf(block);
      if (held && this.seals.cameBy(held, get)) this.#takeShown(mirror, comparison, held);
      if (!comparison.chances[mirror].shown && !fresh) await this.#hear(mirror, comparison, get);
    }
  }

  /**
   * Waits until a verified round may leave, and returns it with the certificate that the chain has kept. The lineages
   * must have been compared, since they show who has retired.
   */
  async confirmRound(round: Round, signal?: AbortSignal): Promise<Round> {
    const { epoch, header, certificate } = round.proof;
    const comparison = await this.#confirm(round.round, new Map([[epoch, header]]), signal);
    const { cap, rounds_per_epoch } = this.chain.info.genesis;
    const pinnedBy = (seal: Seal) => splitEpoch(seal.epochs[epoch % cap], rounds_per_epoch).certificate;
    if (!comparison?.seals.some((seal) => pinnedBy(seal) !== certificate)) return round;
    const proof = { ...round.proof, certificate: pinnedBy(await this.#keptSeal(comparison, signal)) };
    return this.chain.verifyRound(JSON.stringify({ ...round, proof }));
  }

  /** The same for a stamp, which begins with its block's last header. */
  async confirmStamp(stamp: Stamp, signal?: AbortSignal): Promise<Stamp> {
    await this.#confirm(stamp.through, new Map([["last header", stamp.bytes.slice(0, 2 * HEADER_SIZE)]]), signal);
    return stamp;
  }

  /** The same for the seal of a round's block. */
  async confirmSeal(round: number, seal: Seal, signal?: AbortSignal): Promise<Seal> {
    await this.#confirm(round, this.#factsOf(this.#blockOf(round), seal.epochs), signal);
    return seal;
  }

  /** Holds an answer to its block's comparison, and returns that, unless the block needs none. */
  async #confirm(round: number, answer: Facts, signal?: AbortSignal): Promise<Comparison | undefined> {
    this.chain.lineage.throwIfLacksRequired();
    const comparison = this.#compare(round);
    if (!comparison) return undefined;
    this.#prove(comparison, answer);
    const held = this.seals.held(round);
    if (held) this.#takeSeal(comparison, held);
    this.chain.lineage.throwIfConflict();
    const pending = comparison.chances.filter((chance) => isDue(chance)).map(({ asking }) => asking);
    await orAbort(Promise.all(pending), signal);
    this.chain.lineage.throwIfConflict();
    return comparison;
  }

  /**
   * Two proved seals may pin different certificates of the same headers. Retired keys can make the second, but a resume
   * can also leave one behind for anybody to show, so that is no conflict. The chain has kept only one of them, and the
   * next block's first header names it. Those keys may have forged that block too, so it is compared like any answer.
   */
  async #keptSeal({ block, seals }: Comparison, signal?: AbortSignal): Promise<Seal> {
    const round = this.#firstRound(block + 1);
    const unsettled = (why: string) =>
      new TallyglassError("unavailable", `the rounds before ${round} have two seals, and ${why}`);
    this.#compare(round);
    const read = () =>
      this.servers.ask(this.seals.query(round), signal).catch((error) => {
        throw isServers(error) ? unsettled(`no server gives the next block (${error.message})`) : error;
      });
    const next = this.seals.held(round) ?? (await read());
    await this.#confirm(round, this.#factsOf(block + 1, next.epochs), signal);
    const kept = seals.find(({ pin }) => equal(runningHashIn(pin), runningHashIn(next.epochs[0])));
    if (!kept) throw unsettled("no server has shown the one that the next block names");
    return kept;
  }

  #blockOf(round: number): number {
    return Math.floor((round - 1) / this.chain.lineage.params.roundsPerBlock);
  }

  #firstEpoch(block: number): number {
    return block * this.chain.info.genesis.cap;
  }

  #firstRound(block: number): number {
    return block * this.chain.lineage.params.roundsPerBlock + 1;
  }

  /**
   * The comparison of a round's block, unless that needs none. The servers are asked which have not had their chance, or
   * will be due for another within some margin.
   */
  #compare(round: number, margin = 0): Comparison | undefined {
    if (this.#lines.length === 1 || retirementOf(this.chain, round) === Infinity) return undefined;
    // No seal can be verified yet, so an honest server would spend its chance for nothing.
    if (this.chain.lineage.lacksRequired) return undefined;
    const comparison = this.#comparisonOf(this.#blockOf(round));
    comparison.chances.forEach((chance, mirror) => {
      if (!isDue(chance, margin)) return;
      chance.asking ??= new Promise<void>((over) => {
        this.#lines[mirror].waiting.push({ comparison, over });
        this.#advance(mirror);
      }).then(() => void Object.assign(chance, { asking: undefined, endedAt: performance.now() }));
    });
    return comparison;
  }

  /** What is known of a block. */
  #comparisonOf(block: number): Comparison {
    const now = performance.now();
    for (const { block, usedAt } of this.#comparisons.values()) {
      if (now - usedAt <= REMEMBERED) break;
      this.#comparisons.delete(block);
    }
    const chances = this.#lines.map(() => ({ shown: false, endedAt: -Infinity }));
    const blank: Comparison = { block, proved: new Map(), split: false, seals: [], chances, usedAt: now };
    const comparison = this.#comparisons.get(block) ?? blank;
    comparison.usedAt = now;
    this.#comparisons.delete(block);
    this.#comparisons.set(block, comparison);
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
      // The request ends with the wait, so that it keeps no program alive, and no connection of a browser's few.
      this.#hear(mirror, comparison, this.servers.getter(mirror, ended.signal)).finally(() => {
        if (ended.signal.aborted) return;
        cancel();
        line.answered++;
        leave();
      });
    }
  }

  /** Asks a server for its seal. Honest ones cost one check between them. */
  async #hear(mirror: number, comparison: Comparison, get: Get): Promise<void> {
    const first = this.#firstEpoch(comparison.block);
    try {
      const body = await this.seals.download(first, get);
      const [says, held] = [unverified(body), this.seals.held(this.#firstRound(comparison.block))];
      const known = [...comparison.seals, held].find((seal) => seal && isSame(seal, says));
      this.#takeShown(mirror, comparison, known ?? this.seals.checkBlock(first, this.chain.verifySeal(body)));
    } catch (error) {
      if (!(error instanceof TallyglassError)) throw error; // a server without a proved seal has nothing to show
    }
  }

  #takeShown(mirror: number, comparison: Comparison, seal: Seal): void {
    this.#takeSeal(comparison, seal);
    comparison.chances[mirror].shown = true;
  }

  /** Takes a verified seal. */
  #takeSeal(comparison: Comparison, seal: Seal): void {
    if (comparison.seals.some((known) => isSame(known, seal))) return;
    comparison.seals.push(seal);
    this.#prove(comparison, this.#factsOf(comparison.block, seal.epochs));
  }

  #factsOf(block: number, epochs: readonly string[]): Facts {
    const facts: Facts = new Map();
    epochs.forEach((epoch, i) => {
      facts.set(this.#firstEpoch(block) + i, epoch.slice(0, 2 * HEADER_SIZE));
      facts.set("last header", epoch.slice(0, 2 * HEADER_SIZE));
    });
    return facts;
  }

  /** Takes verified facts. If any contradict others, it stops the client once retired keys could have made them. */
  #prove(comparison: Comparison, says: Facts): void {
    const { block, proved } = comparison;
    for (const [key, fact] of says) {
      comparison.split ||= (proved.get(key) ?? fact) !== fact;
      proved.set(key, fact);
    }
    const mayHaveRetired = retirementOf(this.chain, this.#firstRound(block)) !== Infinity;
    if (comparison.split && mayHaveRetired) stopForTwoVersions(this.chain, block);
  }
}

/** Whether a server is owed a chance, now or within some margin. */
const isDue = ({ shown, endedAt }: Chance, margin = 0) => !shown && performance.now() - endedAt + margin >= ASK_AGAIN;

/** The evidence does not count, since it differs between servers. */
function isSame(seal: Seal, other?: Partial<Seal>): boolean {
  return seal.pin === other?.pin && seal.epochs.every((epoch, i) => epoch === other.epochs?.[i]);
}

/** The running hash of certificates, in the header that some hex begins with. */
const runningHashIn = (text: string) => readHeader(fromHex(text.slice(0, 2 * HEADER_SIZE))).certificates;

/** What a seal says before it is verified. */
function unverified(body: Uint8Array): Partial<Seal> | undefined {
  try {
    return JSON.parse(fromUTF8(body) ?? "");
  } catch {
    return undefined;
  }
}
