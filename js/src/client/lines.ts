// Which server a read goes to first, and how many reads each server is sent at once.
//
// fetch opens a connection for any request that finds none free. So each server has a line, and one that is silent, or
// slow over a handshake, is not sent another connection for every read. No place is shared between servers, since
// requests to a silent one could then keep a read from a good one.

/** A server has this many places until it shows that it answers. */
const FEWEST = 2;
/**
 * It never has more than this. A browser has six connections to a host, of which the stream and the lineage may need
 * two. A further request would wait inside the browser, while its time ran out.
 */
export const most = () => ("document" in globalThis || "importScripts" in globalThis ? 4 : 64);
/**
 * A server searches for old draws one at a time, and refuses those that would wait long. A client that crowded itself
 * out of the good server would be left with a liar's word. So it is sent only this many look-ups at a time.
 */
const MOST_LOOK_UPS = 8;

/** How a request ended. It is `dropped` if its read had no more use for it, and `silent` if its time ran out. */
export type Outcome = "answered" | "dropped" | "silent";

/** A read that waits for a place at a server. */
export interface Turn {
  isLookUp: boolean;
  /** Sends the request. */
  start(mirror: number): Promise<Outcome>;
  /** Hears that the server has let another request run out of time. Returns whether the turn is over. */
  givesUp(mirror: number): boolean;
}

interface Line {
  running: number;
  /** How many of the running requests are look-ups of draws. */
  lookUps: number;
  places: number;
  waiting: Turn[];
}

export class Lines {
  /** All servers. The one that won the last read is in front, and those that lost it are at the back. */
  #order: number[];
  readonly #lines: Line[];
  /** The reads that have been sent nowhere, oldest first. They wait for whichever server is in front. */
  readonly #unsent = new Set<Turn>();

  constructor(order: readonly number[]) {
    this.#order = [...order];
    this.#lines = this.#order.map(() => ({ running: 0, lookUps: 0, places: FEWEST, waiting: [] }));
  }

  get order(): readonly number[] {
    return this.#order;
  }

  joinFront(turn: Turn): void {
    this.#unsent.add(turn);
    this.#advance(this.#order[0]);
  }

  join(mirror: number, turn: Turn): void {
    this.#unsent.delete(turn);
    this.#lines[mirror].waiting.push(turn);
    this.#advance(mirror);
  }

  /** Takes a read out of every line in which it still waits. */
  withdraw(turn: Turn): void {
    this.#unsent.delete(turn);
    for (const { waiting } of this.#lines) if (waiting.includes(turn)) waiting.splice(waiting.indexOf(turn), 1);
  }

  /** Gives the server in front more places, though it has not answered. Long downloads may be holding those it has. */
  widenFront(): void {
    this.#widen(this.#order[0]);
  }

  noteWinner(winner: number, asked: readonly number[]): void {
    const losers = asked.filter((mirror) => mirror !== winner);
    this.#order = [winner, ...this.#order.filter((mirror) => !asked.includes(mirror)), ...losers];
  }

  /** Whether any read waits for a place at a server. */
  isAwaited(mirror: number): boolean {
    return this.#lines[mirror].waiting.length > 0 || (mirror === this.#order[0] && this.#unsent.size > 0);
  }

  #widen(mirror: number): void {
    const line = this.#lines[mirror];
    if (this.isAwaited(mirror)) line.places = Math.min(2 * line.places, most());
    this.#advance(mirror);
  }

  #advance(mirror: number): void {
    const line = this.#lines[mirror];
    for (let turn; line.running < line.places && (turn = this.#takeNext(mirror));) this.#start(mirror, turn);
    if (line.running === 0) line.places = FEWEST;
  }

  /** Takes the next read that a server may be sent. Look-ups that must wait do not hold up the others. */
  #takeNext(mirror: number): Turn | undefined {
    const { waiting, lookUps } = this.#lines[mirror];
    const mayStart = ({ isLookUp }: Turn) => !isLookUp || lookUps < MOST_LOOK_UPS;
    const ready = waiting.filter(mayStart);
    // The pick is random, so that servers which share a burst do not all work on the same reads. Nor can a liar then
    // know which reads a good server has been sent, and keep it at two places by answering only those.
    if (ready.length > 0) return waiting.splice(waiting.indexOf(ready[below(ready.length)]), 1)[0];
    if (mirror === this.#order[0]) for (const turn of this.#unsent) if (mayStart(turn)) return turn;
    return undefined;
  }

  #start(mirror: number, turn: Turn): void {
    const line = this.#lines[mirror];
    this.#unsent.delete(turn);
    line.running++;
    if (turn.isLookUp) line.lookUps++;
    turn.start(mirror).then((outcome) => this.#leave(mirror, turn, outcome));
  }

  #leave(mirror: number, { isLookUp }: Turn, outcome: Outcome): void {
    const line = this.#lines[mirror];
    line.running--;
    if (isLookUp) line.lookUps--;
    if (outcome === "answered") return this.#widen(mirror);
    line.places = FEWEST;
    // Reads that need every server's word would otherwise wait for a silent one two at a time, without end.
    if (outcome === "silent") {
      for (const turn of line.waiting.splice(0)) if (!turn.givesUp(mirror)) line.waiting.push(turn);
    }
    this.#advance(mirror);
  }
}

const below = (limit: number) => Math.floor(Math.random() * limit);
