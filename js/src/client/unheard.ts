// An answer covers later calls, but a failure or a silence does not: its server may be back, and able to refute
// a forgery. This file says when a server that has not been heard has had its time. Times are of the listening clock.
import { PATIENCE, WAIT } from "./hearing.js";

/** The ages of a question at which a server that has failed gets it again, in time for both of a hearing's waits. */
export const ASK_AGAIN_AT = [WAIT - 250, PATIENCE / 2, PATIENCE - 250];
/** The time for an answer, if a question is put again as the wait for it ends. */
const LAST_WORD = 200;
/** For how long a failure stands at most. Without that, a busy reader would do nothing but dial a dead server. */
const STANDS = 250;

/** The requests for one question that one server has not answered. A limit is WAIT with K, and PATIENCE without. */
export class Attempts {
  underWay = true;
  #againAt: number[];
  #putAt: number;
  #failedAt = -Infinity;
  /** When a request last went out beside one that hangs. */
  #doubledAt = -Infinity;
  /** Calls that have begun by then do not wait for that one. */
  #standsUntil = -Infinity;

  constructor(
    readonly began: number,
    ages: number[],
    /** Whether their connections are closed. */
    readonly once: boolean,
  ) {
    this.#putAt = began;
    this.#againAt = ages.map((age) => began + age);
  }

  /** When the next is due, though no call may be waiting. */
  get nextAt(): number | undefined {
    return this.#againAt[0];
  }

  /** Any request takes the place of the next that is due. */
  notePut(now: number): void {
    [this.underWay, this.#putAt] = [true, now];
    this.#againAt.shift();
  }

  noteFailed(now: number): void {
    [this.underWay, this.#failedAt] = [false, now];
    this.#againAt = this.#againAt.filter((at) => at > now);
  }

  /** When the last has had its time. No call spends the whole limit twice. */
  deadline(limit: number, calledAt: number): number {
    const [over, most] = [this.began + limit, this.#putAt + limit];
    return Math.min(this.#putAt, calledAt) < over + LAST_WORD
      ? Math.min(most, Math.max(over, this.#putAt) + LAST_WORD)
      : most;
  }

  /** Whether they were given up well before a call that lacks K. */
  isStale(calledAt: number): boolean {
    return Math.min(this.deadline(PATIENCE, calledAt), this.underWay ? Infinity : this.#failedAt) + STANDS < calledAt;
  }

  haveHadTheirTime(limit: number, calledAt: number, since: number, now: number): boolean {
    if (this.underWay) return now >= this.deadline(limit, calledAt);
    const stands = limit === WAIT ? STANDS : Math.min(STANDS, this.#failedAt - this.#putAt);
    return this.#failedAt >= Math.min(this.began, since) + limit && this.#failedAt + stands >= since;
  }

  /**
   * Doubles a request that has hung for all its time, since it may be lost though its server is back. A call waits for
   * that unless the server has been asked without a break, or a busy reader would do little but wait. This returns
   * when to look again, which is never if the call may go on.
   */
  outwait(calledAt: number, since: number, now: number, double: () => void): number {
    if (!this.underWay && this.#failedAt <= this.#putAt + WAIT) return Infinity;
    let over = Math.max(this.deadline(WAIT, calledAt), this.#doubledAt + WAIT);
    if (over < since) {
      this.#standsUntil = now <= over + STANDS ? now + WAIT : over + STANDS;
      [this.#doubledAt, over] = [now, now + WAIT];
      double();
    }
    return now >= over || calledAt <= this.#standsUntil ? Infinity : over - now;
  }
}
