// How a client keeps its chain's lineage up to date: SPEC.md, section 11.
import { readAnswer, readHandover } from "../beacon/handover.js";
import type { Lineage } from "../beacon/lineage.js";
import { check, hasCode, invalid, unknown } from "../errors.js";
import { nextTask } from "../steps.js";
import { between, tooSlow } from "./http.js";
import type { Get, Servers } from "./servers.js";

const MAX_ANSWER = 2 << 20;

// Times are in milliseconds.
const [DAY, HOUR] = [86_400_000, 3_600_000];
/**
 * How long the first call waits for silent servers to give their lineage. They may answer for longer, and then
 * the client stops if it has been misled meanwhile.
 */
const GRACE = 200;
const PATIENCE = 5000;
/** After its first two servers, a client compares about one more in this time. */
const PACE = 60_000;

export class Handovers {
  #surveyedAt?: number;
  /** The servers that have not been asked since then, and when the next of them may be. */
  #unasked: number[] = [];
  #askAt = 0;
  /** The servers that were asked and gave no answer, and when. */
  readonly #missed = new Map<number, number>();
  readonly #asking = new Map<number, Promise<void>>();
  /** The highest number of a handover that has passed its checks. */
  #reached = 0;
  #started: Promise<unknown> = Promise.resolve();

  constructor(
    readonly lineage: Lineage,
    readonly servers: Servers,
    /** The hash of a committee that the lineage must hold before any round is accepted. */
    readonly required?: string,
  ) {}

  /**
   * Asks every server for its lineage, beginning at the first call and then once a day. A server that holds a retired
   * committee's keys could otherwise hide the handover for ever. Only a call does this, so an unused client sends nothing.
   *
   * Two are asked at once and the rest slowly, or a crowd of new clients would swamp the mirrors with handshakes. But a
   * client that may be gone after one call must ask `all` first.
   */
  survey({ all = false } = {}): void {
    this.lineage.throwIfConflict();
    const [before, now] = [this.#surveyedAt, this.servers.now()];
    const begins = before === undefined || Math.abs(now - before) >= DAY;
    if (begins) [this.#surveyedAt, this.#unasked] = [now, this.servers.inOrder()];
    for (const [mirror, at] of this.#missed) {
      if (Math.abs(now - at) < HOUR) continue;
      this.#missed.delete(mirror);
      if (!this.#unasked.includes(mirror)) this.#unasked.push(mirror);
    }
    const paced = begins ? 2 : performance.now() >= this.#askAt ? 1 : 0;
    const asked = this.#unasked.slice(0, all ? Infinity : paced);
    if (asked.length === 0) return;
    this.#askAt = performance.now() + between(PACE / 2, (PACE * 3) / 2);
    const ask = (mirror: number, place: number) =>
      this.compare(mirror, { once: !begins || place >= 2 }).catch((error) => this.servers.report(mirror, error));
    const answers = Promise.allSettled(asked.map(ask));
    if (all || before === undefined) this.#started = Promise.all([this.#started, this.#untilIdle(answers, GRACE)]);
  }

  /**
   * Takes what a server has, for as long as that teaches something, which with a long lineage is more than any stream
   * would wait. If the server is being asked already, a second request would only open a second connection.
   */
  compare(mirror: number, { once = false } = {}): Promise<void> {
    if (this.#asking.has(mirror)) return this.#asking.get(mirror)!;
    const ended = new AbortController();
    this.#missed.delete(mirror);
    const asking = this.#fetch(this.servers.getter(mirror, ended.signal, { once })).catch((error) => {
      this.#missed.set(mirror, this.servers.now());
      if (!ended.signal.aborted) throw error;
    });
    this.#asking.set(mirror, asking);
    this.#unasked = this.#unasked.filter((other) => other !== mirror);
    this.#untilIdle(Promise.allSettled([asking]), PATIENCE).then(() => {
      this.#asking.delete(mirror);
      ended.abort();
    });
    return asking;
  }

  /** Waits until some work has ended, or has taught nothing for a time. */
  #untilIdle(work: Promise<unknown>, time: number): Promise<void> {
    return new Promise((resolve) => {
      let timer: ReturnType<typeof setTimeout>;
      const look = (before?: number) => {
        const reached = this.#reached;
        if (reached === before) resolve();
        else timer = setTimeout(() => look(reached), time);
      };
      look();
      work.then(() => {
        clearTimeout(timer);
        resolve();
      });
    });
  }

  get lacksRequired(): boolean {
    return this.required !== undefined && !this.lineage.named(this.required);
  }

  /** Waits until the first survey has had its time. */
  async started(): Promise<void> {
    await this.#started;
    this.lineage.throwIfConflict();
  }

  /** Runs a check of a server's answer. If that needs more of the lineage, the same server must give it. */
  async following<T>(get: Get, verify: () => T, { changes = false } = {}): Promise<T> {
    await this.started();
    const attempt = () => {
      if (this.lacksRequired) {
        throw unknown(`the lineage lacks committee ${this.required}, which this client was told to require`);
      }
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

  /** Takes all that a server has and we lack. */
  async #fetch(get: Get, { changes = false } = {}): Promise<void> {
    if (!this.lacksRequired) return this.#fetchInto(this.lineage, get, changes);
    // Nothing is kept from a lineage without that committee. It may be a forgery, and would shut out the true one.
    const trial = this.lineage.copy();
    await this.#fetchInto(trial, get, changes).catch((error) => {
      if (trial.named(this.required!)) throw error;
      throw hasCode(error, "conflict") ? invalid("its lineage contradicts itself") : error;
    });
    if (!trial.named(this.required!)) return;
    for (const { brief, full } of trial.handovers) {
      await nextTask();
      this.lineage.take(readHandover(full ?? brief), { checkCertificate: false, trusted: this.required });
    }
  }

  /**
   * This asks for the last handover that both have too, since a server that
   * disagrees on any handover disagrees on that one. Each step back is taken only once, so no server can make this loop.
   */
  async #fetchInto(lineage: Lineage, get: Get, changes: boolean): Promise<void> {
    const { committees, rosters } = lineage;
    const from = Math.max(1, (changes ? rosters : committees).length - 1);
    try {
      const total = await this.#fetchFrom(lineage, from, get, changes);
      if (total > 0 && total < from) await this.#fetchFrom(lineage, total, get, changes);
    } catch (error) {
      if (!hasCode(error, "unknown") || from === 1) throw error;
      await this.#fetchFrom(lineage, 1, get, changes); // its lineage left ours earlier
    }
  }

  /** Returns how many handovers the server says that it has. */
  async #fetchFrom(lineage: Lineage, next: number, get: Get, changes: boolean): Promise<number> {
    for (let taught = performance.now(); ;) {
      // Otherwise a server could give each known handover by itself, and slowly.
      if (performance.now() - taught > 2 * PATIENCE) throw tooSlow();
      const held = lineage.committees.length + lineage.rosters.length;
      const body = await get(`/v1/lineage?from=${next}${changes ? "&changes=true" : ""}`, MAX_ANSWER);
      const { handovers, total } = readAnswer(body);
      for (const text of handovers) {
        await nextTask();
        // Another server has led to the required committee. A forger could make this trial last for ever.
        if (lineage !== this.lineage && !this.lacksRequired) return 0;
        // Every server sends the whole lineage, with certificates of its own, and one check of each handover is enough.
        const handover = readHandover(text);
        const number = lineage.numberIfKnown(handover) ?? lineage.take(handover, { trusted: this.required });
        check(number === next, `it sent another handover in place of number ${next}`);
        this.#reached = Math.max(this.#reached, number);
        next++;
      }
      if (handovers.length === 0 || next > total) return total;
      if (lineage.committees.length + lineage.rosters.length > held) taught = performance.now();
    }
  }
}
