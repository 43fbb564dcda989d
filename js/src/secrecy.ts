// GAMES.md, section 4.
import type { Chain } from "./beacon/chain.js";
import type { CallOptions, Client } from "./client/client.js";
import { TallyglassError } from "./errors.js";

/** By how many milliseconds the user's clock may be slow. */
const SLOW_CLOCK = 2000;

/** The time from which somebody may know a round's value: a period and 2 s before it is due. */
export const deadline = (chain: Chain, round: number): Date => new Date(+chain.due(round) - chain.period - SLOW_CLOCK);

/** The first round that is still secret at a time. */
export const firstAfter = (chain: Chain, time: number): number => chain.roundAt(time + chain.period + SLOW_CLOCK) + 1;

export function checkClock(chain: Chain, round: number, time: number, hint = ""): void {
  if (time < +deadline(chain, round)) return;
  const [due, margin] = [chain.due(round).toISOString(), (chain.period + SLOW_CLOCK) / 1000];
  const why = `round ${round} is due at ${due}, and counts as secret only until ${margin} s before that`;
  throw new TallyglassError("too-late", `too late: ${why}${hint}`);
}

/**
 * Refuses a round that may have been known when it was called. The clock decides, since in a halt colluders may know
 * rounds that no server has. The latest round can only show that the clock is slow.
 */
export async function checkSecret(client: Client, round: number, options?: CallOptions) {
  const { chain } = client;
  if (!Number.isInteger(round) || round < 1 || round > chain.lastRound) {
    throw new TallyglassError("no-such-round", `rounds run from 1 to ${chain.lastRound}, not ${JSON.stringify(round)}`);
  }
  const [called, now] = [performance.now(), Date.now()];
  checkClock(chain, round, now);
  const latest = await client.latest(options);
  // The wait for the answer is not taken off in full, or a server could hide a slow clock by answering late.
  const proven = +chain.due(latest.round) - Math.min(performance.now() - called, SLOW_CLOCK);
  checkClock(chain, round, proven, `; round ${latest.round} is out already, so check this machine's clock`);
  const lag = await client.clockLag(options);
  checkClock(chain, round, now + lag, `; this machine's clock is at least ${lag / 1000} s slow`);
}
