// The clocks of a client's hearings. Times are in milliseconds.

/** By how much two clocks may differ between two readings, though neither has jumped. */
const JITTER = 10;

/** Counts every pause that either of the machine's clocks has noticed, and never goes back. */
export class ChainClock {
  #at: number;
  #wall: number;
  #steady = performance.now();
  /** By server, how far its clock is ahead of this one. */
  readonly #ahead = new Map<number, number>();

  constructor(
    readonly wall: () => number,
    readonly servers: number,
  ) {
    this.#at = this.#wall = wall();
  }

  now(): number {
    const [wall, steady] = [this.wall(), performance.now()];
    const [passed, jumped] = [steady - this.#steady, wall - this.#wall];
    [this.#wall, this.#steady] = [wall, steady];
    return (this.#at += jumped > passed + JITTER ? jumped : passed);
  }

  /** Takes a server's time, which is in whole seconds. */
  noteDate(mirror: number, date: number): void {
    this.#ahead.set(mirror, date - this.now());
  }

  /**
   * The time by which committees retire. That is this clock's, unless most of the servers have a later one, or all that
   * have named one have an earlier one and are a majority.
   */
  byTheChain(): number {
    const latestFirst = [...this.#ahead.values()].sort((a, b) => b - a);
    const most = latestFirst.at(Math.floor(this.servers / 2));
    return this.now() + (most === undefined ? 0 : Math.min(Math.max(0, most), latestFirst[0] + 1000));
  }
}

const BEAT = 50;

/**
 * Counts only the time for which this process could hear servers. With a plain clock, a caller that keeps the thread for
 * a second would make every server look silent for that second. At rest it is a plain clock, and has no timer.
 */
export class ListeningClock {
  #at = 0;
  #readAt = performance.now();
  #timer?: ReturnType<typeof setTimeout>;

  now(): number {
    const passed = performance.now() - this.#readAt;
    this.#readAt += passed;
    // A browser delays each timer of a hidden page by a second or more.
    return (this.#at += this.#timer && !globalThis.document?.hidden ? Math.min(passed, 2 * BEAT) : passed);
  }

  /** Watches for pauses, and calls back at each beat, until it is told to rest. */
  listen(onBeat: () => void): void {
    this.rest();
    this.#timer = setTimeout(() => {
      this.listen(onBeat);
      onBeat();
    }, BEAT);
  }

  rest(): void {
    this.now();
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }
}
