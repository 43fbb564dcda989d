// How a client keeps its chain's lineage up to date: SPEC.md, section 11.
import { readAnswer, readHandover } from "../beacon/handover.js";
import type { Lineage } from "../beacon/lineage.js";
import { check, hasCode, invalid, unknown } from "../errors.js";
import { nextTask } from "../steps.js";
import type { Get, Servers } from "./servers.js";

const MAX_ANSWER = 2 << 20;

// Times are in milliseconds.
const DAY = 86_400_000;
/**
 * How long the first call waits for silent servers to give their lineage. They may answer for longer, and then
 * the client stops if it has been misled meanwhile.
 */
const GRACE = 200;
const PATIENCE = 5000;

export class Handovers {
  #surveyedAt?: number;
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
   * Asks every server for its lineage, at the first call and then once a day. A server that holds a retired committee's
   * keys could otherwise hide the handover for ever. Only a call starts this, so an unused client sends nothing.
   */
  survey(): void {
    this.lineage.throwIfConflict();
    const [before, now] = [this.#surveyedAt, this.servers.now()];
    if (before !== undefined && Math.abs(now - before) < DAY) return;
    this.#surveyedAt = now;
    const ended = new AbortController();
    const all = this.servers.askEach((get) => this.fetch(get), ended.signal);
    this.#untilIdle(all, PATIENCE).then(() => ended.abort());
    if (before === undefined) this.#started = this.#untilIdle(all, GRACE);
  }

  /** Waits until some work has ended, or has taught nothing for a time. */
  #untilIdle(work: Promise<void>, time: number): Promise<void> {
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

  get #lacksRequired(): boolean {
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
      if (this.#lacksRequired) {
        throw unknown(`the lineage lacks committee ${this.required}, which this client was told to require`);
      }
      return verify();
    };
    try {
      return attempt();
    } catch (error) {
      if (!hasCode(error, "unknown")) throw error;
    }
    await this.fetch(get, { changes });
    return attempt();
  }

  /** Takes all that a server has and we lack. */
  async fetch(get: Get, { changes = false } = {}): Promise<void> {
    if (!this.#lacksRequired) return this.#fetchInto(this.lineage, get, changes);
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
    for (;;) {
      const body = await get(`/v1/lineage?from=${next}${changes ? "&changes=true" : ""}`, MAX_ANSWER);
      const { handovers, total } = readAnswer(body);
      for (const text of handovers) {
        await nextTask();
        // Every server sends the whole lineage, with certificates of its own, and one check of each handover is enough.
        const handover = readHandover(text);
        const number = lineage.numberIfKnown(handover) ?? lineage.take(handover, { trusted: this.required });
        check(number === next, `it sent another handover in place of number ${next}`);
        this.#reached = Math.max(this.#reached, number);
        next++;
      }
      if (handovers.length === 0 || next > total) return total;
    }
  }
}
