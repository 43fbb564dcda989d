// Gives the machine in feeds.ts a clock, and carries out what it says about streams.
import { ListeningClock } from "./clock.js";
import { type Action, type Config, type Event, Machine, NEVER } from "./feeds.js";
import { orAbort, tooSlow } from "./http.js";

type Ask = Action & { kind: "ask" };

/** A stream that the machine has dialled, until it closes it. */
export class Stream {
  /** If the mirror is to blame, the reason is a TallyglassError. */
  readonly closed = new AbortController();
  /** Passes on the machine's next request for events. */
  ask!: (ask: Ask) => void;
  #asked = new Promise<Ask>((resolve) => (this.ask = resolve));

  constructor(readonly mirror: number) {}

  async nextAsk(): Promise<Ask> {
    const ask = await orAbort(this.#asked, this.closed.signal);
    this.#asked = new Promise((resolve) => (this.ask = resolve));
    return ask;
  }
}

export class Driver {
  // These two are called in the middle of a step, so they must not begin another before they have returned.
  onDial = (_: Stream) => {};
  onFetch = (_: Stream, _round: number) => {};
  readonly #machine: Machine;
  readonly #streams = new Map<number, Stream>();
  readonly #clock = new ListeningClock();
  #wake = NEVER;

  /** Reads need no period, so it may be filled in once the genesis has been read. */
  constructor(readonly config: Config) {
    this.#machine = new Machine(config);
  }

  /** All mirrors, by rank. */
  get ranked(): number[] {
    return this.#machine.ranked;
  }

  step(event: Event): void {
    const { actions, wake } = this.#machine.step(Math.floor(this.#clock.now()), event);
    if (wake === NEVER) this.#clock.rest();
    else if (this.#wake === NEVER) this.#clock.listen(() => this.#tickIfDue());
    this.#wake = wake;
    for (const action of actions) this.#carryOut(action);
  }

  #tickIfDue(): void {
    if (this.#clock.now() >= this.#wake) this.step({ kind: "tick" });
  }

  #carryOut(action: Action): void {
    if (action.kind === "dial") this.#streams.set(action.mirror, new Stream(action.mirror));
    const stream = this.#streams.get(action.mirror)!;
    if (action.kind === "dial") this.onDial(stream);
    else if (action.kind === "ask") stream.ask(action);
    else if (action.kind === "fetch") this.onFetch(stream, action.from);
    else stream.closed.abort(action.failed ? tooSlow() : undefined);
  }
}
