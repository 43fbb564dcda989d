// How a client keeps its chain's lineage up to date: SPEC.md, section 11.
//
// A retired quorum's keys can forge rounds for a client that has missed their handover. So no answer leaves unless
// every server has had its chance to show one. Either of two things gives a server that chance:
// - It was asked for its lineage within the notice that a handover gives. A server holds a handover before it serves
//   the first round of the old committee's last block. So if it shows none, the committee has a block still to serve.
// - It has given a round at most one epoch before the answer's. That round's header names the next epoch's committee.
//   This counts only while the client follows the server without a break. In one, that committee may have retired.
import type { Chain } from "../beacon/chain.js";
import { readAnswer, readHandover } from "../beacon/handover.js";
import type { Lineage } from "../beacon/lineage.js";
import { check, hasCode, invalid, TallyglassError } from "../errors.js";
import { nextTask } from "../steps.js";
import { afterListening, between, tooSlow } from "./http.js";
import type { Get, Servers } from "./servers.js";

const MAX_ANSWER = 2 << 20;

// Times are in milliseconds.
/** How often a server is asked though its rounds agree. */
const DAY = 86_400_000;
/**
 * How long calls wait for silent servers to give their lineage, so that those cost a read less than a second. They may
 * answer for longer, and then the client stops if it has been misled meanwhile.
 */
export const GRACE = 800;
const PATIENCE = 5000;
/**
 * The notice is a block. The least keeps a toy chain's clients from doing nothing but compare, and the most has a server
 * that failed asked again soon.
 */
const [LEAST_NOTICE, MOST_NOTICE] = [8000, 60_000];

/** A time by both of the machine's clocks, since one can be set back, and the other stands still while it sleeps. */
interface Moment {
  wall: number;
  steady: number;
}

/** How long before another a moment was. */
const age = (then: Moment | undefined, now: Moment) =>
  then ? Math.max(now.wall - then.wall, now.steady - then.steady) : Infinity;

/** What the client knows of one server's lineage. */
interface Witness {
  /** When the newest request for it began that answers no longer wait for. */
  askedAt?: Moment;
  /** Ends at that point of the survey that is under way, if there is one. */
  survey?: Promise<void>;
  /** The newest round that its stream has given, or 0. */
  gave: number;
  /** Until when its streams have been followed since a survey, with no break as long as the notice. */
  heardAt?: Moment;
  /** The newest handover that it has shown in a survey, or else that the client had from its caller. */
  agreed: number;
}

interface Fetching {
  /** Whether the handovers' changes are wanted too. */
  changes?: boolean;
  /** The server's record, in a survey. */
  witness?: Witness;
}

export class Handovers {
  readonly lineage: Lineage;
  readonly #witnesses: Witness[];
  readonly #notice: number;
  /** How early a survey is renewed. It differs, so that a crowd spreads out. */
  readonly #margin: number;
  readonly #asking = new Map<number, { since: Moment; done: Promise<void> }>();
  /** How many handovers have passed their checks, in the client's lineage or in one that is on trial. */
  #taken = 0;
  /** The newest round that any stream has given. */
  #newest = 0;

  constructor(
    readonly chain: Chain,
    readonly servers: Servers,
  ) {
    this.lineage = chain.lineage;
    this.#witnesses = servers.urls.map(() => ({ gave: 0, agreed: this.lineage.committees.length - 1 }));
    this.#notice = Math.min(Math.max(LEAST_NOTICE, this.lineage.params.roundsPerBlock * chain.period), MOST_NOTICE);
    this.#margin = between(this.#notice / 5, this.#notice / 3);
  }

  /** Hears that a server's stream has given a true round. That spares a client which follows it nearly every survey. */
  noteRound(mirror: number, round: number): void {
    this.#witnesses[mirror].gave = Math.max(this.#witnesses[mirror].gave, round);
    this.#newest = Math.max(this.#newest, round);
    this.#noteHeard(this.#witnesses[mirror]);
  }

  /** Hears that a server's stream lacks a round. That says nothing of the present if the round is a distant one. */
  noteHeartbeat(mirror: number, round: number): void {
    if (round <= this.#newest + 1) this.#noteHeard(this.#witnesses[mirror]);
  }

  #noteHeard(witness: Witness): void {
    const now = this.#now();
    if (Math.min(age(witness.heardAt, now), age(witness.askedAt, now)) < this.#notice) witness.heardAt = now;
  }

  /**
   * Asks the servers that will soon cease to cover a round, so that a client in steady use never waits for them. Only a
   * call does this, so an unused client sends nothing.
   */
  survey(round = this.#newest): void {
    this.lineage.throwIfConflict();
    this.#askUncovered(round, this.#now(), this.#margin);
  }

  /** Does that shortly before a round is due, which is so many milliseconds away. It returns what cancels this. */
  surveyBefore(round: number, due: number): () => void {
    const lead = between(this.#notice / 9, this.#notice / 6); // which is within every client's margin
    const timer = setTimeout(() => this.#askUncovered(round, this.#now(), this.#margin), Math.max(0, due - lead));
    return () => clearTimeout(timer);
  }

  /**
   * Waits until every server covers a round. No answer may leave the client before that. One that no round can cover,
   * such as a stamp, gives Infinity.
   */
  async surveyed(round = this.#newest): Promise<void> {
    // It looks again after each survey, since that may have begun before the machine slept.
    for (let survey; (survey = this.#askUncovered(round, this.#now()));) await survey;
    this.lineage.throwIfConflict();
  }

  /** Asks every server now, and returns when all have answered, failed or run out of time. */
  async hearAll(): Promise<void> {
    this.lineage.throwIfConflict();
    await this.#begin(this.servers.inOrder());
  }

  /** Takes a server's lineage for a stream. The request ends with that, so that it cannot keep a program alive. */
  async compareBy(mirror: number, get: Get): Promise<void> {
    await (this.#asking.get(mirror)?.done ?? this.#fetch(get));
  }

  /** Takes a server's lineage, and refuses the server if it is catching up, and so may lack the newest handovers. */
  async takeWhole(get: Get): Promise<void> {
    if (await this.#fetch(get, { changes: true })) return;
    throw new TallyglassError("unavailable", "it does not know whether its lineage is complete");
  }

  #now(): Moment {
    return { wall: this.servers.now(), steady: performance.now() };
  }

  #covers({ askedAt, gave, heardAt }: Witness, round: number, now: Moment, margin: number): boolean {
    const { params } = this.lineage;
    const isFollowed = gave > 0 && age(heardAt, now) + margin < this.#notice;
    const lasts = isFollowed && params.epochOf(round) <= params.epochOf(gave) + 1 ? DAY : this.#notice;
    return age(askedAt, now) + margin < lasts;
  }

  /** Sees to it that every server is being asked which does not cover a round, and returns what to wait for, if any. */
  #askUncovered(round: number, now: Moment, margin = 0): Promise<void> | undefined {
    const uncovered = this.#witnesses.filter((witness) => !this.#covers(witness, round, now, margin));
    if (uncovered.length === 0) return undefined;
    const due = (mirror: number) => uncovered.includes(this.#witnesses[mirror]) && !this.#witnesses[mirror].survey;
    const mirrors = this.servers.inOrder().filter(due);
    if (mirrors.length > 0) this.#begin(mirrors);
    return uncovered[0].survey;
  }

  /**
   * Begins a survey, which ends when all its servers have answered or failed, or the rest have been silent for a while.
   * It returns what ends once the silent ones have run out of time as well.
   */
  #begin(mirrors: number[]): Promise<unknown> {
    const kept = this.servers.inOrder().slice(0, 2);
    const heardAll = Promise.allSettled(mirrors.map((mirror) => this.#ask(mirror, { once: !kept.includes(mirror) })));
    const over = this.#untilIdle(heardAll, GRACE);
    for (const mirror of mirrors) {
      const [witness, { since }] = [this.#witnesses[mirror], this.#asking.get(mirror)!];
      witness.survey ??= over.then(() => void Object.assign(witness, { askedAt: since, survey: undefined }));
    }
    return heardAll;
  }

  #ask(mirror: number, how: { once: boolean }): Promise<void> {
    return this.#compare(mirror, how).catch((error) => this.servers.report(mirror, error));
  }

  /**
   * Takes what a server has, for as long as that teaches something, which with a long lineage is more than any stream
   * would wait. If the server is being asked already, a second request would only open a second connection.
   */
  #compare(mirror: number, { once }: { once: boolean }): Promise<void> {
    if (this.#asking.has(mirror)) return this.#asking.get(mirror)!.done;
    const ended = new AbortController();
    const get = this.servers.getter(mirror, ended.signal, { once });
    const asking = this.#fetch(get, { witness: this.#witnesses[mirror] }).then(
      () => {},
      (error) => {
        if (!ended.signal.aborted) throw error;
      },
    );
    this.#asking.set(mirror, { since: this.#now(), done: asking });
    this.#untilIdle(Promise.allSettled([asking]), PATIENCE).then(() => {
      this.#asking.delete(mirror);
      ended.abort();
    });
    return asking;
  }

  /** Waits until some work has ended, or has taught nothing for a time. */
  #untilIdle(work: Promise<unknown>, time: number): Promise<void> {
    return new Promise((resolve) => {
      let cancel: () => void;
      const look = (before?: number) => {
        const taken = this.#taken;
        if (taken === before) resolve();
        else cancel = afterListening(time, () => look(taken));
      };
      look();
      work.then(() => {
        cancel();
        resolve();
      });
    });
  }

  /** Runs a check of a server's answer. If that needs more of the lineage, the same server must give it. */
  async following<T>(get: Get, verify: () => T, { changes = false } = {}): Promise<T> {
    await this.surveyed();
    const attempt = () => {
      this.lineage.throwIfLacksRequired();
      return verify();
    };
    try {
      return attempt();
    } catch (error) {
      if (!hasCode(error, "unknown")) throw error;
    }
    await this.#fetch(get, { changes });
    return attempt();
  }

  /** Takes all that a server has and we lack. Returns false if it names no total, and so may lack some itself. */
  async #fetch(get: Get, how: Fetching = {}): Promise<boolean> {
    if (!this.lineage.lacksRequired) return this.#fetchInto(this.lineage, get, how);
    // Nothing is kept from a lineage without that committee. It may be a forgery, and would shut out the true one.
    const trial = this.lineage.copy();
    const whole = await this.#fetchInto(trial, get, how).catch((error) => {
      this.lineage.throwIfConflict();
      if (!trial.lacksRequired) throw error;
      throw hasCode(error, "conflict") ? invalid("its lineage contradicts itself") : error;
    });
    await this.#keep(trial);
    return whole;
  }

  /** Takes what a trial has learned, if that includes the required committee. */
  async #keep(trial: Lineage): Promise<void> {
    if (trial.lacksRequired) return;
    for (const { brief, full } of trial.handovers) {
      await nextTask();
      this.lineage.take(readHandover(full ?? brief), { checkCertificate: false, trusted: this.lineage.required });
    }
  }

  /**
   * This asks for the last handover that both have too, since a server that
   * disagrees on any handover disagrees on that one. Each step back is taken only once, so no server can make this loop.
   *
   * A survey goes by the handover on which the server last agreed. The client's newest may be a forger's. Asked for that
   * one, an honest server would have to be asked again, and would have only half its time.
   */
  async #fetchInto(lineage: Lineage, get: Get, how: Fetching): Promise<boolean> {
    const { committees, rosters } = lineage;
    const from = Math.max(
      1,
      Math.min((how.changes ? rosters : committees).length - 1, how.witness?.agreed ?? Infinity),
    );
    try {
      const { total, has } = await this.#fetchFrom(lineage, from, get, how);
      if (has > 0 && has < from) await this.#fetchFrom(lineage, has, get, how);
      return total < Infinity;
    } catch (error) {
      if (!hasCode(error, "unknown") || from === 1) throw error;
      return (await this.#fetchFrom(lineage, 1, get, how)).total < Infinity; // its lineage left ours earlier
    }
  }

  /** `has` is the server's total, or 1 if it names none and has no handover from `first` on. */
  async #fetchFrom(
    lineage: Lineage,
    first: number,
    get: Get,
    { changes, witness }: Fetching,
  ): Promise<{ total: number; has: number }> {
    for (let next = first, taught = performance.now(); ;) {
      // Otherwise a server could give each known handover by itself, and slowly.
      if (performance.now() - taught > 2 * PATIENCE) throw tooSlow();
      const held = lineage.committees.length + lineage.rosters.length;
      const body = await get(`/v1/lineage?from=${next}${changes ? "&changes=true" : ""}`, MAX_ANSWER);
      const { handovers, total } = readAnswer(body);
      for (const text of handovers) {
        await nextTask();
        // Another server has led to the required committee, and may have hidden what came after. So this one goes on,
        // but with the client's own lineage, since a forger could make a trial last for ever.
        if (lineage !== this.lineage && !this.lineage.lacksRequired) {
          await this.#keep(lineage);
          lineage = this.lineage;
        }
        // Every server sends the whole lineage, with certificates of its own, and one check of each handover is enough.
        const handover = readHandover(text);
        const known = lineage.committees.length;
        const number = lineage.numberIfKnown(handover) ?? lineage.take(handover, { trusted: lineage.required });
        check(number === next, `it sent another handover in place of number ${next}`);
        this.#taken += lineage.committees.length - known;
        if (witness) witness.agreed = Math.max(witness.agreed, next);
        next++;
      }
      const has = total === Infinity && next === first ? 1 : total;
      if (handovers.length === 0 || next > total) return { total, has };
      if (lineage.committees.length + lineage.rosters.length > held) taught = performance.now();
    }
  }
}
