// Gives the machine in follow.ts a clock and a timer, and carries out what it says about streams.
import { type Action, type Config, type Event, Machine, NEVER } from "./follow.js";
import { tooSlow } from "./http.js";

/** A stream that the machine has dialled, until it closes it. */
export interface Stream {
  readonly mirror: number;
  /** If the mirror is to blame, the reason is a TallyglassError. */
  readonly closed: AbortController;
  /** The newest request for events. It is set before the step that calls for it returns. */
  ask?: Action & { kind: "ask" };
}

export class Driver {
  /** Called in the middle of a step, so it must not begin another before it has returned. */
  onDial = (_: Stream) => {};
  readonly #machine: Machine;
  readonly #streams = new Map<number, Stream>();
  #timer?: ReturnType<typeof setTimeout>;

  /** Reads need no period, so it may be filled in once the genesis has been read. */
  constructor(readonly config: Config) {
    this.#machine = new Machine(config);
  }

  /** All mirrors, in the order in which they would be dialled. */
  get queue(): readonly number[] {
    return this.#machine.queue;
  }

  step(event: Event): void {
    const now = Math.floor(performance.now());
    const { actions, wake } = this.#machine.step(now, event);
    clearTimeout(this.#timer);
    if (wake !== NEVER) this.#timer = setTimeout(() => this.step({ kind: "tick" }), wake - now);
    for (const action of actions) {
      if (action.kind === "dial") {
        const stream = { mirror: action.mirror, closed: new AbortController() };
        this.#streams.set(action.mirror, stream);
        this.onDial(stream);
      } else if (action.kind === "ask") {
        this.#streams.get(action.mirror)!.ask = action;
      } else if (action.kind === "close") {
        this.#streams.get(action.mirror)!.closed.abort(action.failed ? tooSlow() : undefined);
        this.#streams.delete(action.mirror);
      }
    }
  }
}
