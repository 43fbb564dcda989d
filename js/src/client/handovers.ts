// How a client keeps its chain's lineage up to date: SPEC.md, section 11.
import { readAnswer, readHandover } from "../beacon/handover.js";
import type { Lineage } from "../beacon/lineage.js";
import { check, hasCode, invalid } from "../errors.js";
import { nextTask } from "../steps.js";
import { afterListening, between, tooSlow } from "./http.js";
import type { Get, Servers } from "./servers.js";

const MAX_ANSWER = 2 << 20;

// Times are in milliseconds.
const DAY = 86_400_000;
/**
 * How long calls wait for silent servers to give their lineage, so that those cost a read less than a second. They may
 * answer for longer, and then the client stops if it has been misled meanwhile.
 */
const GRACE = 800;
const PATIENCE = 5000;
/** About how long it is before the servers that gave no lineage, or no total, are asked again. */
const AGAIN = 60_000;

export class Handovers {
  #surveyedAt?: number;
  /** The servers whose lineage has not been compared since then, and when they were last asked. */
  #uncompared = new Set<number>();
  #askedAt = 0;
  readonly #again = between(AGAIN / 2, (AGAIN * 3) / 2);
  readonly #asking = new Map<number, Promise<void>>();
  /** The highest number of a handover that has passed its checks. */
  #reached = 0;
  #surveyed: Promise<void> = Promise.resolve();

  constructor(
    readonly lineage: Lineage,
    readonly servers: Servers,
  ) {}

  /**
   * Asks every server for its lineage, at the first call and then once a day. Servers that hold a retired committee's
   * keys could otherwise hide the handover. Only a call does this, so an unused client sends nothing.
   *
   * A server counts as compared only once it has named a total, since the one honest server may be busy or behind.
   */
  survey(): void {
    this.lineage.throwIfConflict();
    const now = this.servers.now();
    const begins = this.#surveyedAt === undefined || Math.abs(now - this.#surveyedAt) >= DAY;
    if (begins) [this.#surveyedAt, this.#uncompared] = [now, new Set(this.servers.urls.keys())];
    else if (this.#uncompared.size === 0 || Math.abs(now - this.#askedAt) < this.#again) return;
    this.#askedAt = now;
    if (begins) this.#surveyed = this.compareAll();
    else for (const mirror of this.#uncompared) this.#ask(mirror, { once: true }).catch(() => {});
  }

  /** Asks every server now, and returns when all have answered or failed, or the rest have been silent for a while. */
  compareAll(): Promise<void> {
    const answers = this.servers.inOrder().map((mirror, place) => this.#ask(mirror, { once: place >= 2 }));
    return this.#untilIdle(Promise.allSettled(answers), GRACE);
  }

  #ask(mirror: number, how: { once: boolean }): Promise<void> {
    return this.compare(mirror, how).catch((error) => this.servers.report(mirror, error));
  }

  /**
   * Takes what a server has, for as long as that teaches something, which with a long lineage is more than any stream
   * would wait. If the server is being asked already, a second request would only open a second connection.
   */
  compare(mirror: number, { once = false } = {}): Promise<void> {
    if (this.#asking.has(mirror)) return this.#asking.get(mirror)!;
    const ended = new AbortController();
    const asking = this.#fetch(this.servers.getter(mirror, ended.signal, { once })).then(
      (whole) => void (whole && this.#uncompared.delete(mirror)),
      (error) => {
        if (!ended.signal.aborted) throw error;
      },
    );
    this.#asking.set(mirror, asking);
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
        const reached = this.#reached;
        if (reached === before) resolve();
        else cancel = afterListening(time, () => look(reached));
      };
      look();
      work.then(() => {
        cancel();
        resolve();
      });
    });
  }

  /** Waits until the newest survey has had its time. No answer may leave the client before that. */
  async surveyed(): Promise<void> {
    await this.#surveyed;
    this.lineage.throwIfConflict();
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
  async #fetch(get: Get, { changes = false } = {}): Promise<boolean> {
    if (!this.lineage.lacksRequired) return this.#fetchInto(this.lineage, get, changes);
    // Nothing is kept from a lineage without that committee. It may be a forgery, and would shut out the true one.
    const trial = this.lineage.copy();
    const whole = await this.#fetchInto(trial, get, changes).catch((error) => {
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
   */
  async #fetchInto(lineage: Lineage, get: Get, changes: boolean): Promise<boolean> {
    const { committees, rosters } = lineage;
    const from = Math.max(1, (changes ? rosters : committees).length - 1);
    try {
      const { total, has } = await this.#fetchFrom(lineage, from, get, changes);
      if (has > 0 && has < from) await this.#fetchFrom(lineage, has, get, changes);
      return total < Infinity;
    } catch (error) {
      if (!hasCode(error, "unknown") || from === 1) throw error;
      return (await this.#fetchFrom(lineage, 1, get, changes)).total < Infinity; // its lineage left ours earlier
    }
  }

  /** `has` is the server's total, or 1 if it names none and has no handover from `first` on. */
  async #fetchFrom(
    lineage: Lineage,
    first: number,
    get: Get,
    changes: boolean,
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
        const number = lineage.numberIfKnown(handover) ?? lineage.take(handover, { trusted: lineage.required });
        check(number === next, `it sent another handover in place of number ${next}`);
        this.#reached = Math.max(this.#reached, number);
        next++;
      }
      const has = total === Infinity && next === first ? 1 : total;
      if (handovers.length === 0 || next > total) return { total, has };
      if (lineage.committees.length + lineage.rosters.length > held) taught = performance.now();
    }
  }
}
