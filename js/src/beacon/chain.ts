import { fromHex } from "../bytes.js";
import { check, hasCode, invalid, TallyglassError } from "../errors.js";
import { type Document, object, parse } from "../json.js";
import { checkStamp, type Stamp } from "../registry/stamp.js";
import { atOnce, type Steps } from "../steps.js";
import type { Changes } from "./changes.js";
import { type Info, infoShape, Params, trustedHash } from "./genesis.js";
import { readAnswer, readHandover } from "./handover.js";
import { readHeader } from "./header.js";
import { Lineage } from "./lineage.js";
import { checkKeys } from "./member.js";
import { checkOpening, checkRound, expandRound, prepareRound, type Round, roundFields, tryOpenings } from "./round.js";
import { readSaved, writeSaved } from "./saved.js";
import { checkSeal, expandSeal, type Seal, sealShape } from "./seal.js";
import { checkShares, type Shares, sharesShape } from "./shares.js";
import { readTile, type Tile } from "./tile.js";
import { checkTranscript, type Transcript, transcriptShape } from "./transcript.js";

/** The members who make the rounds, from one handover until the next. */
export interface Committee {
  /** The genesis has committee 0. The hash covers all the committees before. */
  readonly number: number;
  readonly hash: string;
  readonly firstRound: number;
  readonly size: number;
  /** How many members deal into a round, certify it, and open it. */
  readonly quorum: number;
  /** The names, by member number, and what its handover changed. A brief handover gives neither. */
  readonly members?: readonly string[];
  readonly changes?: Changes;
}

/** @internal The lookahead in milliseconds that is in force, as far as the committees' changes are known. */
export function lookaheadOf({ genesis }: Info, committees: readonly Committee[]): number {
  const settings = committees.map(({ changes }) => changes?.settings.lookahead_ms);
  return settings.findLast((lookahead) => lookahead !== undefined) ?? genesis.lookahead_ms;
}

/** What a chain has learned since its genesis. */
export interface Progress {
  /** The newest committee's hash. It proves the handovers, so keep it where nobody else can change it. */
  readonly committee: string;
  readonly handovers: readonly string[];
}

/** All of a Chain that a watcher needs. It stands apart so that a bundler can leave out the rest, and Ed25519 with it. */
export class BaseChain {
  /** @internal */
  readonly lineage: Lineage;
  readonly #params: Params;
  /** The genesis file. */
  readonly info: Info;

  /** @internal */
  constructor(params: Params) {
    this.info = params.info;
    this.#params = params;
    this.lineage = new Lineage(params);
  }

  /** It fails as unknown while a required committee is lacking, so that you cannot keep an older one in its place. */
  get progress(): Progress {
    this.lineage.throwIfLacksRequired();
    const { newest, handovers } = this.lineage;
    return { committee: newest.hash, handovers: handovers.map(({ brief, full }) => full ?? brief) };
  }

  /** Checks a body of /v1/lineage, and learns its committees. A Client does this for its chain by itself. */
  extend(document: Document): void {
    for (const handover of readAnswer(document).handovers.map(readHandover)) this.lineage.take(handover);
  }

  get hash(): string {
    return this.info.chain;
  }

  /** The committees that are known, oldest first. The newest may not have begun yet. */
  get committees(): Committee[] {
    return this.lineage.committees.map(({ number, hash, since, n, q }) => {
      const roster = this.lineage.rosters.at(number);
      const names = roster && { members: roster.members.map(({ name }) => name), changes: roster.changes };
      return { number, hash, firstRound: since * this.#params.B + 1, size: n, quorum: q, ...names };
    });
  }

  /** The committee of a round. For one that has not been verified, it is only the best that is known. */
  committeeOf(round: number): Committee {
    return this.committees[this.lineage.holder(this.#params.epochOf(round)).number];
  }

  /** The time between rounds, in milliseconds. */
  get period(): number {
    return this.info.genesis.period_ms;
  }

  /** The last round that is due before the year 10000. */
  get lastRound(): number {
    return this.#params.lastRound;
  }

  due(round: number): Date {
    return new Date(this.#params.due(round));
  }

  /** The newest round that is due at a time, or 0 if none is. The first round after it is therefore roundAt + 1. */
  roundAt(time: Date | number): number {
    if (Number.isNaN(+time)) throw new TypeError("a time is a Date, or milliseconds of Unix time");
    return Math.max(0, Math.floor((+time - this.info.genesis.genesis_unix_ms) / this.period));
  }

  /** Checks that a document is some round of this chain. See for yourself that it is the one you wanted. */
  verifyRound(document: Document): Round {
    return this.#verifyRound(document, this.lineage);
  }

  #verifyRound(document: Document, lineage: Lineage): Round {
    const round = object<Round>(roundFields(this.#params))(parse(document), "round");
    checkRound(lineage, round);
    return round;
  }

  /** @internal The brief handovers that a verified round and stamp need: those up to the end of the later epoch. */
  handoversFor({ proof }: Round, stamp?: Stamp, lineage = this.lineage): string[] {
    const epoch = Math.max(proof.epoch, stamp?.epoch ?? 0);
    return lineage.handovers.slice(0, lineage.holder(epoch + 1).number).map(({ brief }) => brief);
  }

  /**
   * @internal Checks a round and any stamp, which come with exactly the handovers that they need. Those are held to what
   * this chain knows, so that a committee which has retired can forge nothing. But this chain learns nothing from them.
   */
  verifyRoundWith(
    document: Document,
    handovers: readonly string[],
    stamped?: { id: string; bytes: Uint8Array },
    earlier?: typeof stamped,
  ) {
    this.lineage.throwIfLacksRequired();
    const lineage = this.lineage.copy();
    try {
      handovers.map(readHandover).forEach((handover, i) => {
        check(!handover.requests, "a handover is not brief");
        check(lineage.take(handover) === i + 1, "a handover is repeated or out of order");
      });
      const round = this.#verifyRound(document, lineage);
      const stamp = stamped && checkStamp(lineage, stamped.id, stamped.bytes);
      const needed = this.handoversFor(round, stamp, lineage).length;
      check(handovers.length === needed, `it needs ${needed} handovers, and comes with ${handovers.length}`);
      return { round, stamp, earlier: earlier && checkStamp(lineage, earlier.id, earlier.bytes) };
    } catch (error) {
      throw hasCode(error, "unknown") ? invalid("a handover that it needs is missing") : error;
    }
  }

  /**
   * Does ahead of time all of a round's check that needs no opening, given the seal of its block. It only saves
   * time: whatever the seal is, verifyRound accepts the same documents afterwards.
   */
  prepareRound(round: number, seal: Seal): void {
    const { rounds_per_epoch, cap } = this.info.genesis;
    prepareRound(this.lineage, round, seal.epochs[Math.floor((round - 1) / rounds_per_epoch) % cap]);
  }

  verifyBinaryRound(bytes: Uint8Array): Round {
    const round = expandRound(this.#params, bytes);
    checkRound(this.lineage, round);
    return round;
  }

  /** The number of the tile that holds a round. Tiles count from 0. */
  tileOf(round: number): number {
    return Math.floor((round - 1) / this.#params.roundsPerTile);
  }

  /** Checks a body of /v1/tiles/N, which is far quicker than its rounds one by one. See for yourself that it is tile N. */
  verifyTile(bytes: Uint8Array): Tile {
    const { number, seals, round } = readTile(this.lineage, bytes);
    const { roundsPerTile } = this.#params;
    const rounds = Array.from({ length: roundsPerTile }, (_, i) => round(number * roundsPerTile + i + 1));
    if (!atOnce(tryOpenings(this.#params, rounds))) for (const round of rounds) checkOpening(this.#params, round);
    return Object.freeze({ number, rounds: Object.freeze(rounds), seals });
  }

  /** Checks a stamp against the draw ID that your user gave, and says what it proves. */
  verifyStamp(id: string, bytes: Uint8Array): Stamp {
    return checkStamp(this.lineage, id, bytes);
  }

  verifySeal(document: Document): Seal {
    const seal = sealShape(this.#params)(parse(document), "seal");
    checkSeal(this.lineage, seal);
    return seal;
  }

  verifyBinarySeal(bytes: Uint8Array): Seal {
    const seal = expandSeal(this.lineage, bytes);
    checkSeal(this.lineage, seal);
    return seal;
  }
}

/**
 * A verified genesis with the handovers that it has been given, and the verifier of everything else on its chain. It
 * uses no network and no clock. Each verify method returns the document, parsed and frozen, or throws a TallyglassError.
 */
export class Chain extends BaseChain {
  private constructor(info: Document, hash: string) {
    const trusted = trustedHash(hash);
    super(new Params(infoShape(parse(info), "info"), trusted));
  }

  /** Checks a genesis file, or the body of /v1/info, against the hash that you trust. It takes seconds at 120 members. */
  static verify(info: Document, hash: string): Chain;
  /** @internal The same, but all that follows the check of the hash is left to run, which may pause between steps. */
  static verify<T>(info: Document, hash: string, run: (steps: Steps<void>, chain: Chain) => T): T;
  static verify(info: Document, hash: string, run?: (steps: Steps<void>, chain: Chain) => unknown) {
    const chain = new Chain(info, hash);
    const steps = checkFounders(chain.lineage.params);
    if (run) return run(steps, chain);
    atOnce(steps);
    return chain;
  }

  /**
   * The same by hashing alone, for a hash that has passed Chain.verify before, and the progress of that chain. The
   * hashes still bind every key; only the proofs of the keys, and the handovers' certificates, are not checked again.
   */
  static restore(info: Document, verifiedHash: string, progress?: Progress): Chain {
    const chain = new Chain(info, verifiedHash);
    if (!progress) return chain;
    const { lineage } = chain;
    for (const text of progress.handovers) lineage.take(readHandover(text), { checkCertificate: false });
    const committee = trustedHash(progress.committee, "committee");
    check(lineage.newest.hash === committee, "the handovers do not lead to the committee that was verified");
    return chain;
  }

  /**
   * All that this chain has checked, for Chain.load. It stands in for those checks, so keep it where nobody else can write.
   * It fails after a conflict, and wherever progress does.
   */
  save(): string {
    this.lineage.throwIfConflict();
    return writeSaved(JSON.stringify(this.info), this.progress.handovers);
  }

  /**
   * The chain that was saved, with no curve arithmetic. It is undefined if the text is missing, damaged or of another
   * chain. An old text does no harm, since a client asks its servers for what has come since.
   */
  static load(saved: string | null | undefined, hash: string): Chain | undefined {
    const [trusted, found] = [trustedHash(hash), readSaved(saved)];
    if (!found) return undefined;
    try {
      const chain = new Chain(found.info, trusted);
      for (const text of found.handovers) chain.lineage.take(readHandover(text), { checkCertificate: false });
      return chain;
    } catch (error) {
      if (error instanceof TallyglassError) return undefined;
      throw error;
    }
  }

  verifyTranscript(document: Document): Transcript {
    const transcript = transcriptShape(this.lineage.params)(parse(document), "transcript");
    checkTranscript(this.lineage, transcript);
    return transcript;
  }

  /** Repeats the members' check of every share of an epoch. The header is proof.header of a verified round. */
  verifyShares(document: Document, header: string): Shares {
    const shares = sharesShape(parse(document), "shares");
    checkShares(this.lineage, readHeader(fromHex(header)), shares);
    return shares;
  }
}

/** @internal The proofs of a genesis's keys, which are nearly all the cost of checking it. */
export const checkFounders = ({ founders }: Params) => checkKeys(founders, new Uint8Array(32));
