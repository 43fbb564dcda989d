// What time it is, for an organiser. A slow clock, or a mirror that holds rounds back, would close a draw in the past.
import { type Chain, lookaheadOf } from "../../../js/src/beacon/chain.js";
import { sleep } from "../../../js/src/client/http.js";
import * as draw from "../../../js/src/draw/index.js";
import { hasCode } from "../../../js/src/errors.js";
import { Client, type Round, StaleError, type Stamp } from "../../../js/src/index.js";
import { closingTime, earliestAfter, MINUTE } from "../../../js/src/registry/id.js";
import { type Known, mirrorsFailure, restore, tell } from "./rounds.js";

/** How far the clock may be from the beacon's newest round, in milliseconds, for the two to agree. */
const TOLERANCE = 30_000;
/** A closing time that no chain has reached, whose stamp is therefore of the newest block. */
const FAR_OFF = Date.UTC(9000, 0);

/** The members begin a stamp's block when the round one lookahead before its first is out, and so no sooner than this. */
function begunAt(chain: Chain, { through }: Stamp): number {
  const first = through - chain.lineage.params.roundsPerBlock + 1;
  const inOffice = chain.committees.filter(({ firstRound }) => firstRound <= first);
  return +chain.due(first) - lookaheadOf(chain.info, inOffice);
}

/** A time before which a claim was not registered. It is not known until it is known what each committee changed. */
export function registeredAfter(chain: Chain, stamp: Stamp): number | undefined {
  const isKnown = chain.committees.slice(1).every(({ firstRound, changes }) => changes || firstRound > stamp.through);
  return isKnown ? begunAt(chain, stamp) : undefined;
}

/**
 * Whether a claim's block was begun only after the earliest round that its closing time allows. That rests on nobody's
 * clock. A mirror that withholds what the committees changed, which may be the lookahead, cannot make it false.
 */
export async function isLate(
  client: Pick<Client, "chain"> & Partial<Pick<Client, "lookahead">>,
  stamp: Stamp,
  closes = closingTime(stamp.id),
): Promise<boolean> {
  const { chain } = client;
  const earliest = earliestAfter(chain.lineage.params, +closes);
  if (stamp.through - chain.lineage.params.roundsPerBlock < earliest) return false;
  if (registeredAfter(chain, stamp) === undefined) await client.lookahead?.().catch(() => {});
  return (registeredAfter(chain, stamp) ?? Infinity) > +chain.due(earliest);
}

/** A plan that nobody could foresee, and that is of no use but to get a stamp. */
function probe(chain: Chain, organiser: draw.Organiser, closes: number): draw.Plan {
  const name = `clock-${draw.Organiser.generate().key}`;
  const coin = { method: "integers", count: 1, range: { min: 0, max: 1 } } as const;
  return organiser.plan(chain, { ...coin, name, closes: new Date(closes - (closes % MINUTE)) });
}

/** The latest time that anything from the mirror proves. It is asked in three ways, since it may lie in only some. */
async function provedByMirror(client: Client, newestBlock: () => Promise<Stamp>): Promise<number> {
  const dueOf = (round?: Round) => (round ? Date.parse(round.due) : 0);
  const answers = await Promise.allSettled([
    client.latest().then(dueOf, (error) => dueOf(error instanceof StaleError ? error.round : undefined)),
    client.get(client.roundAt(Date.now() + TOLERANCE) + 1).then(dueOf),
    newestBlock().then((stamp) => begunAt(client.chain, stamp)),
  ]);
  return Math.max(0, ...answers.map((answer) => (answer.status === "fulfilled" ? answer.value : 0)));
}

/**
 * Asks the members. A block that holds a new claim was made after the claim, so no mirror can give an old one in its
 * place. The answer errs on the late side, by about three blocks, and allows for members who are a little behind.
 */
async function provedByMembers(client: Client, organiser: draw.Organiser, newestBlock: () => Promise<Stamp>) {
  const { chain } = client;
  for (;;) {
    const [sent, plan] = [performance.now(), probe(chain, organiser, begunAt(chain, await newestBlock()))];
    try {
      const stamp = await client.register(organiser.sign(plan));
      const made = begunAt(chain, stamp) + chain.lineage.params.roundsPerBlock * chain.period + TOLERANCE;
      return made + performance.now() - sent;
    } catch (error) {
      if (!hasCode(error, "void")) throw error; // which means that the mirror's block was an old one
    }
    await sleep(1000);
  }
}

/**
 * The clock's time if the beacon agrees with it. If not, either may be wrong, or both, and the members settle it, which
 * takes two blocks. `shown` is the due time of the newest round that the page has shown.
 */
export async function provenNow(url: string, known: Known, keyFile: string, shown: number): Promise<number> {
  const [chain, organiser] = [restore(known), draw.Organiser.load(keyFile)];
  let slowBy = 0;
  const client = new Client(chain, [url], { committee: known.committee, now: () => Date.now() + slowBy });
  const newestBlock = () => client.stamp(draw.drawId(probe(chain, organiser, FAR_OFF)));
  const [asked, proved] = [Date.now(), Math.max(shown, await provedByMirror(client, newestBlock))];
  if (proved <= asked + TOLERANCE && Date.now() <= proved + chain.period + TOLERANCE)
    return Math.max(Date.now(), proved);
  tell({ clockIsOffBy: proved - Date.now() });
  slowBy = Math.max(0, proved - Date.now()); // or the client would take the claim's time for far off, and dawdle
  const confirmed = await provedByMembers(client, organiser, newestBlock).catch((error) => {
    throw new Error(`the time cannot be checked at this mirror: ${mirrorsFailure(error).message}`);
  });
  return Math.max(proved, confirmed);
}
