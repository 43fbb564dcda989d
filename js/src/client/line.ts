/** How many reads may be under way at once: at first, and at most. A browser gives a host six connections. */
const [FIRST_PLACES, MOST_PLACES] = [2, 6];
/** How long reads must go on waiting while others are answered, before there is another place, in milliseconds. */
const BACKLOG = 500;

/**
 * Where reads wait for a connection. fetch opens one for any request that finds none free, so a mirror that is slow
 * over a handshake would otherwise be sent another for every read.
 */
export class Line {
  readonly #waiting = new Set<() => void>();
  #places = FIRST_PLACES;
  #busy = 0;
  #backlogSince?: number;

  constructor(readonly mayDial: () => boolean) {}

  async run<T>(read: () => Promise<T>, signal?: AbortSignal): Promise<T> {
    await new Promise<void>((resolve, reject) => {
      signal?.throwIfAborted();
      const leave = () => {
        this.#waiting.delete(start);
        reject(signal?.reason);
      };
      const start = () => {
        signal?.removeEventListener("abort", leave);
        resolve();
      };
      signal?.addEventListener("abort", leave);
      this.#waiting.add(start);
      this.#move();
    });
    try {
      signal?.throwIfAborted();
      return await read();
    } finally {
      this.#busy--;
      this.#growIfNeeded();
      this.#move();
    }
  }

  #growIfNeeded(): void {
    const now = performance.now();
    this.#backlogSince = this.#waiting.size > 0 ? (this.#backlogSince ?? now) : undefined;
    if (now - (this.#backlogSince ?? now) < BACKLOG || this.#places === MOST_PLACES || !this.mayDial()) return;
    this.#places++;
    this.#backlogSince = now;
  }

  #move(): void {
    for (const start of this.#waiting) {
      if (this.#busy === this.#places) return;
      this.#waiting.delete(start);
      this.#busy++;
      start();
    }
  }
}
