// An office sells only while it has reason to think that the ticket will be registered.
import type { Chain } from "../beacon/chain.js";
import { fromHex } from "../bytes.js";
import { type Client, StaleError } from "../client/client.js";
import { orAbort } from "../client/http.js";
import { TallyglassError } from "../errors.js";
import { earliestRound } from "../registry/id.js";
import { blockTime } from "./claims.js";
import type { Held } from "./held.js";
import { idOf } from "./parts.js";

/** How old, beyond two periods, the newest round that the office has heard of may be. */
export const SILENCE = 15_000;
/** How long sales wait for the mirrors, when the office has heard nothing for that long. */
const PULSE_WAIT = 5000;
/** For how many blocks, beyond SILENCE, a claim may fail to show in one. */
export const PATIENCE = 8;
/** How many claims may await their stamps before a batch that can take no more stops the sales. */
const MOST_UNSTAMPED_FULL = 6;
/** It bounds the batches that stay in memory while too few mirrors confirm their stamps. */
const MOST_UNCONFIRMED = 256;

export const busy = (why: string) => new TallyglassError("unavailable", `the office sells no tickets for now: ${why}`);
export const stalled = () => busy("saving the plan took too long");

/** What an office has heard of the beacon. */
export class Pulse {
  #round = 0;
  #error?: Error;
  /** It is there while a question is open, and settles when sales have waited enough. */
  #asking?: Promise<void>;

  constructor(
    readonly client: Client,
    readonly life: AbortSignal,
  ) {}

  /**
   * Fails if no mirror answers, if the beacon has halted, or if this machine's clock is far out. It asks again well
   * before the last answer is too old, so that a busy office's sales never wait.
   */
  async check(): Promise<void> {
    if (this.#gap() > SILENCE / 3)
      this.#asking ??= orAbort(this.#ask(), AbortSignal.timeout(PULSE_WAIT)).catch(() => {});
    if (this.#gap() > SILENCE) await this.#asking;
    this.life.throwIfAborted();
    if (this.#gap() <= SILENCE) return;
    if (this.#error) throw busy(`its mirrors give no current round: ${this.#error.message}`);
    const current = this.client.chain.roundAt(Date.now());
    throw busy(`round ${current} is due by this machine's clock, and the last from its mirrors is ${this.#round}`);
  }

  #gap(): number {
    const { chain } = this.client;
    return (Math.abs(chain.roundAt(Date.now()) - this.#round) - 2) * chain.period;
  }

  async #ask(): Promise<void> {
    const end = new AbortController();
    const timer = setTimeout(() => end.abort(new Error("none has answered")), SILENCE);
    try {
      const { round } = await orAbort(this.client.latest({ signal: end.signal }), this.life);
      [this.#round, this.#error] = [round, undefined];
    } catch (error) {
      if (error instanceof StaleError) this.#round = error.round.round;
      this.#error = error as Error;
    }
    this.#asking = undefined;
    // A motion may have changed the lookahead. If this fails, the next pulse asks again.
    if (!this.#error) await orAbort(this.client.lookahead({ signal: end.signal }), this.life).catch(() => {});
    clearTimeout(timer);
    end.abort();
  }
}

/** When sales must stop, unless a claim that is sent now, or at its turn, has shown in a block. */
export const overdueAt = (chain: Chain, { claim, turn }: Held): number =>
  Math.max(Date.now(), turn, +chain.due(earliestRound(chain.lineage.params, fromHex(claim)))) +
  PATIENCE * blockTime(chain) +
  SILENCE;

/** Fails if claims are not getting through, though rounds may be. */
export function checkBacklog(unstamped: Set<Held>, needsCut: boolean): void {
  const late = [...unstamped].find(({ isSeen, overdue }) => !isSeen && Date.now() > overdue);
  if (late) throw busy(`its claim ${idOf(late)} has not reached a block`);
  if ((needsCut && unstamped.size >= MOST_UNSTAMPED_FULL) || unstamped.size >= MOST_UNCONFIRMED) {
    throw busy("too many draws are waiting for a block");
  }
}
