// Any quorum's signatures make a valid certificate for a round, and anybody who holds a second one can put it in the
// proof. The value stays the same, but the bytes do not. A block's seal says which certificates the members decided
// on, so the client holds every round to its seal.
import type { Chain } from "../beacon/chain.js";
import { HEADER_SIZE, readHeader } from "../beacon/header.js";
import { builderOf, type Round, splitEpoch } from "../beacon/round.js";
import type { Seal } from "../beacon/seal.js";
import { fromHex, fromUTF8, toHex, utf8 } from "../bytes.js";
import { check, hasCode, malformed, TallyglassError } from "../errors.js";
import type { Copy } from "./events.js";
import type { Handovers } from "./handovers.js";
import type { Hearings } from "./hearings.js";
import { MAX_ROUND } from "./http.js";
import { pinIn, type SealText } from "./pins.js";
import { isServers, type Query } from "./reads.js";
import type { Get, Servers } from "./servers.js";

/** How many blocks' seals are remembered. */
const KEPT_BLOCKS = 64;
/** For how long a seal is taken to be what its server holds, in milliseconds. */
const SEAL_LASTS = 3000;
/** The ways in which an honest mirror can fail to give a seal. */
const EXCUSED = ["not-yet", "overdue", "unavailable", "unknown"] as const;

/** Verified seals. */
export class Seals {
  /** Each block's, by its first epoch. */
  readonly #held = new Map<number, Seal>();
  readonly #texts = new WeakMap<Seal, SealText>();
  readonly #cameAt = new WeakMap<Seal, number>();
  /** Those from which a round has been built. */
  readonly #used = new WeakSet<Seal>();
  /** Those whose next some mirrors have lacked, with those mirrors. Only the newest can be replaced by a resume. */
  readonly #newest = new WeakMap<Seal, Set<number>>();

  constructor(
    readonly chain: Chain,
    readonly servers: Servers,
    readonly handovers: Handovers,
    readonly hearings: Hearings,
  ) {}

  /**
   * Refuses a round or transcript that has not the wanted number, or not the pinned certificate. It reads them
   * before they are verified. Verification accepts no repeated key, so it sees the same fields.
   */
  async screen(body: Uint8Array, get: Get, wanted?: number): Promise<void> {
    const { round, certificate } = claimOf(body);
    if (!Number.isInteger(round) || round < 1 || round > this.chain.lastRound) throw malformed("it is not a round");
    check(round === (wanted ?? round), `it is round ${round}, not ${wanted}`);
    const first = this.#blockOf(round);
    const pins = (seal: Seal) => certificate === this.#texts.get(seal)!.pinned[this.#epochOf(round) - first];
    if (!this.#held.has(first)) await this.hearings.heard(); // or every server that is hedged to would send its seal
    const seal = await this.of(round, get);
    if (pins(seal)) return;
    // A resume can give a block a second seal, and the one in memory must not keep all its rounds out.
    const theirs = (await this.compare(round, get)) ?? seal;
    check(pins(theirs), "its certificate is not the one that the seal pins");
    if (this.#held.has(first)) this.#held.set(first, theirs);
  }

  /** One server's own seal of a round's block, if it has one. If that has other values, the client stops. */
  async compare(round: number, get: Get): Promise<Seal | undefined> {
    const first = this.#blockOf(round);
    const theirs = await this.#download(first, get)
      .then((body) => this.#verify(first, body, get))
      .catch(() => undefined);
    this.chain.lineage.throwIfConflict();
    return theirs;
  }

  /**
   * The document of a copy's round, which has passed the screen. A copy does not say what certificate its mirror
   * serves, so the whole round is read if the block has two seals, or a resume may have given it another.
   */
  async complete({ round, opening }: Copy, get: Get): Promise<Uint8Array> {
    const { params } = this.chain.lineage;
    const seal = await this.of(round, get);
    const versions = this.hearings.pins.versions(this.hearings.heightOf(round));
    if (!this.#mayBeReplaced(get.mirror, seal, round) && versions.size <= 1) {
      this.#used.add(seal);
      const build = builderOf(params, seal.epochs[this.#epochOf(round) - this.#blockOf(round)]);
      return utf8(JSON.stringify(build(round, fromHex(opening))));
    }
    const body = await get(`/v1/rounds/${round}`, MAX_ROUND);
    await this.screen(body, get, round);
    this.#used.add(this.held(round) ?? seal);
    return body;
  }

  /**
   * Takes the binary seal that a stream has brought. One that is held already costs only a comparison, and shows its
   * server's pin. Any other is verified, so a second block of that height stops the client.
   */
  async take(height: number, bytes: Uint8Array, get: Get): Promise<void> {
    await this.hearings.heard();
    const first = (height - 1) * this.chain.info.genesis.cap;
    const [held, text] = [this.#held.get(first), toHex(bytes)];
    const epochs = held?.epochs.join("") ?? "";
    if (held && text.startsWith(epochs + held.pin)) {
      this.hearings.pins.note(get.mirror, height, text.slice(epochs.length));
      this.hearings.wake();
      return this.chain.lineage.throwIfConflict();
    }
    const seal = await this.#verify(first, bytes, get, true);
    if (!this.#held.has(first)) this.#keep(first, seal);
  }

  /** The most bytes in a seal, in any form. */
  get limit(): number {
    const { rounds_per_epoch, cap } = this.chain.info.genesis;
    return (cap + 1) * (2048 + 256 * rounds_per_epoch);
  }

  /** Takes a server's word that it has sealed no block after a height. */
  noteNewest(mirror: number, height: number): void {
    const seal = this.#held.get((height - 1) * this.chain.info.genesis.cap);
    if (seal) this.#newest.set(seal, new Set(this.#newest.get(seal)).add(mirror));
  }

  /**
   * Whether a resume may have given a seal's block other certificates since it came. The next block's seal settles that.
   * Without it, the sign is that the seal's first round comes late. If the seal was the newest, it is enough that a
   * round is its first, or is late. Of the seals that a mirror has given, only its own word counts, or any other could
   * have its rounds wait for a request.
   */
  #mayBeReplaced(mirror: number, seal: Seal, round: number): boolean {
    const next = this.#texts.get(this.held(round + this.chain.lineage.params.roundsPerBlock)!);
    if (next) return next.before !== this.#texts.get(seal)!.certificates;
    if (Math.abs(Date.now() - this.#cameAt.get(seal)!) <= SEAL_LASTS) return false;
    const [isFirst, isLate] = [!this.#used.has(seal), this.hearings.overdue(round) > SEAL_LASTS];
    const wasNewest = this.#isFrom(mirror, seal) ? this.#newest.get(seal)?.has(mirror) : this.#newest.has(seal);
    return wasNewest ? isFirst || isLate : isFirst && isLate;
  }

  #isFrom(mirror: number, seal: Seal): boolean {
    return this.#texts.get(seal)!.mirror === mirror;
  }

  /** The seal of a round's block. Whoever serves a round has its seal too, and the handovers that both need. */
  async of(round: number, get: Get): Promise<Seal> {
    const first = this.#blockOf(round);
    return this.#held.get(first) ?? this.#hold(first, await this.#download(first, get), get);
  }

  /**
   * Fetches the seals of a round's block and of the next, and returns how many rounds from that one on they cover.
   * Seals usually exist minutes ahead, but it is no fault if a mirror lacks one until it has the round. They then count
   * for that round alone, since a resume may be about to give its block other certificates. For the same reason, the
   * next block does not count while its seal is the newest. If the wanted rounds reach into that block, and another
   * mirror has given its seal, the third seal must show that. The other may hide a resume, or feign a stall later.
   */
  async ahead(round: number, get: Get, wanted = 1): Promise<number> {
    const { roundsPerBlock } = this.chain.lineage.params;
    let covered = 0;
    try {
      await this.of(round, get);
      const next = await this.of(round + roundsPerBlock, get);
      covered = roundsPerBlock - ((round - 1) % roundsPerBlock);
      const isHearsay = wanted > covered && !this.#isFrom(get.mirror, next);
      if (isHearsay || this.#newest.has(next)) await this.of(round + 2 * roundsPerBlock, get);
      return covered + roundsPerBlock;
    } catch (error) {
      if (!EXCUSED.some((code) => hasCode(error, code))) throw error;
      if (covered === 0) this.noteNewest(get.mirror, this.hearings.heightOf(round));
      return Math.max(covered, 1);
    }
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

  /** Asks any server for a seal of a round's block that fits. It has had no hearing. */
  query(round: number, fits = (_: SealText) => true): Query<Seal> {
    const first = this.#blockOf(round);
    let found: Seal;
    const screen = async (body: Uint8Array, get: Get) => {
      const seal = await this.#verify(first, body, get);
      if (!fits(this.#texts.get(seal)!)) throw new TallyglassError("unavailable", "its seal pins other certificates");
      found = seal;
    };
    return { what: `the seal of round ${round}`, ...this.#request(first), screen, verify: () => found };
  }

  /**
   * Waits until a verified round may leave, and returns it with the certificate that the chain has kept.
   *
   * Retired keys may have pinned other certificates of the same headers. That is no conflict, since a resume can do the
   * same. The next block's first header says which the chain has kept, once that is confirmed.
   */
  async confirm(round: Round, calledAt: number, strict: boolean, signal?: AbortSignal): Promise<Round> {
    const { hearings } = this;
    const [height, place] = [hearings.heightOf(round.round), this.#epochOf(round.round) - this.#blockOf(round.round)];
    const seal = await this.#find(height, ({ pinned }) => pinned[place] === round.proof.certificate, signal);
    await hearings.verdict({ height, strict, calledAt }, seal.last, signal);
    if (!this.#isDisputed(height, seal.certificates)) return round;
    hearings.expect({ height: height + 1, strict });
    const next = await this.#find(height + 1, () => true, signal);
    await hearings.verdict({ height: height + 1, strict, calledAt }, next.last, signal);
    const { pinned } = await this.#find(height, ({ certificates }) => certificates === next.before, signal);
    return this.chain.verifyRound(JSON.stringify({ ...round, proof: { ...round.proof, certificate: pinned[place] } }));
  }

  /** Whether the next block names other certificates than these, as after a resume, or retired keys may have chosen them. */
  #isDisputed(height: number, certificates: string): boolean {
    const { pins } = this.hearings;
    const held = this.#texts.get(this.held((height + 1) * this.chain.lineage.params.roundsPerBlock)!);
    if ([held, ...pins.versions(height + 1).values()].some((next) => next && next.before !== certificates)) return true;
    return pins.versions(height).size > 1 && this.hearings.hasSuccessor(height);
  }

  /** A verified seal of a height that fits. It is fetched only if the client has had none. */
  async #find(height: number, fits: (seal: SealText) => boolean, signal?: AbortSignal): Promise<SealText> {
    const { pins } = this.hearings;
    const round = height * this.chain.lineage.params.roundsPerBlock;
    const held = this.#texts.get(this.held(round)!);
    if (held) pins.noteProved(held.mirror, height, held, held);
    const known = [...pins.versions(height).values()].find((seal) => seal && fits(seal));
    if (known) return known;
    const seal = await this.servers.ask(this.query(round, fits), signal).catch((error) => {
      throw isServers(error) ? new TallyglassError("unavailable", `a seal is needed, and ${error.message}`) : error;
    });
    return this.#texts.get(seal)!;
  }

  #request(first: number): { path: string; limit: number } {
    return { path: `/v1/epochs/${first}/seal`, limit: this.limit };
  }

  #download(first: number, get: Get): Promise<Uint8Array> {
    const { path, limit } = this.#request(first);
    return get(path, limit);
  }

  #epochOf(round: number): number {
    return this.chain.lineage.params.epochOf(round);
  }

  #blockOf(round: number): number {
    return this.#epochOf(round) - (this.#epochOf(round) % this.chain.info.genesis.cap);
  }

  /** Checks what a server says is sealed, once prompt servers have shown their lineages. */
  async afterHearing<T>(get: Get, verify: () => T): Promise<T> {
    await this.hearings.heard();
    return this.handovers.following(get, verify);
  }

  /** Holds a server's verified seal against all that others have shown of its block. */
  note(seal: Seal, mirror: number): void {
    const { rounds_per_epoch, cap } = this.chain.info.genesis;
    const pinned = seal.epochs.map((epoch) => splitEpoch(epoch, rounds_per_epoch).certificate);
    const text = { ...pinIn(seal.pin), mirror, before: pinIn(seal.epochs[0]).certificates, pinned };
    this.#texts.set(seal, text);
    this.#cameAt.set(seal, Date.now());
    this.hearings.pins.noteProved(mirror, firstEpochOf(seal) / cap + 1, text, text);
    this.hearings.wake();
    this.chain.lineage.throwIfConflict();
  }

  async #verify(first: number, body: Uint8Array, get: Get, isBinary = false): Promise<Seal> {
    const { chain } = this;
    const seal = await this.afterHearing(get, () => (isBinary ? chain.verifyBinarySeal(body) : chain.verifySeal(body)));
    check(firstEpochOf(seal) === first, "the seal is another block's");
    this.note(seal, get.mirror);
    return seal;
  }

  async #hold(first: number, body: Uint8Array, get: Get): Promise<Seal> {
    await this.hearings.heard();
    if (this.#held.has(first)) return this.#held.get(first)!; // many reads or streams may have asked for it at once
    return this.#keep(first, await this.#verify(first, body, get));
  }

  #keep(first: number, seal: Seal): Seal {
    this.#held.set(first, seal);
    // The three newest stay, so that reads of the past cannot take away what the streams need.
    const needed = [...this.#held.keys()].sort((a, b) => b - a).slice(0, 3);
    if (this.#held.size > KEPT_BLOCKS) this.#held.delete([...this.#held.keys()].find((key) => !needed.includes(key))!);
    return seal;
  }
}

const firstEpochOf = ({ epochs }: Seal) => readHeader(fromHex(epochs[0].slice(0, 2 * HEADER_SIZE))).epoch;

function claimOf(body: Uint8Array): { round: number; certificate: unknown } {
  try {
    const { round, proof } = JSON.parse(fromUTF8(body) ?? "");
    return { round, certificate: proof.certificate };
  } catch {
    throw malformed("it is not a round");
  }
}
