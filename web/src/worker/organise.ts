// The organiser's side. The one thing of theirs that is sent from here is a claim, which holds no name and no title.
import { fromHex } from "../../../js/src/bytes.js";
import * as draw from "../../../js/src/draw/index.js";
import { check, hasCode } from "../../../js/src/errors.js";
import { type Chain, Client, type Waiting } from "../../../js/src/index.js";
import { CLAIM_SIZE } from "../../../js/src/registry/claim.js";
import { earliestAfter } from "../../../js/src/registry/id.js";
import { makeSeries, signSeries, type Timetable } from "../../../js/src/ticket/index.js";
import { registeredAfter } from "./clock.js";
import { plain } from "./importing.js";
import { json, writeLink, writeShortLink } from "./link.js";
import { type Failure, type Known, mirrorsFailure, restore, tell } from "./rounds.js";

/** Checks a key file, or makes one. */
export function readKey(file?: string): { key: string; file: string } {
  const organiser = file === undefined ? draw.Organiser.generate() : draw.Organiser.load(file);
  return { key: organiser.key, file: organiser.keyFile() };
}

export interface Order {
  keyFile: string;
  private: boolean;
  /** All of a draw but its entrants and its times. */
  choices: {
    name: string;
    title: string;
    method: string;
    count?: number;
    alternates?: number;
    seeds?: number;
    drums?: readonly draw.Drum[];
  };
  /** The closing time, by default the soonest. The draw is not before `at`, or else `after` milliseconds after it. */
  closes?: number;
  at?: number;
  after: number;
  /** What provenNow gave. */
  now: number;
  /** The plan of a lotto whose ID is on tickets already. It then fixes all but the bets. */
  announced?: draw.Plan;
  series?: Timetable;
}

/** All that an organiser must keep of a draw. */
export interface Planned {
  /** A series has its first ticket's code and file in place of these two. */
  id: string;
  plan: string;
  signed: string;
  fragment: string;
  private: boolean;
  /** What visitors need: the plain list, or its proofs. It may be in the link. A lotto has none. */
  file?: Blob;
  inLink: boolean;
  /** Its ID was on tickets already, so the plan is meant to come after its closing time. Older pages did not say. */
  announced?: boolean;
  /** The plain list of a private draw or a lotto, without which its winners cannot be named. Older pages kept none. */
  list?: Blob;
}

function scheduleOf(chain: Chain, order: Order): draw.Schedule {
  const closes = order.closes === undefined ? draw.soonestClosing(chain, order.now) : new Date(order.closes);
  check(
    +closes > order.now,
    "that closing time has passed, or is about to, so no entrant could have the ID in time; choose a later one",
  );
  const at = order.at ?? +closes + order.after;
  check(at >= +closes, "the draw cannot be before its closing time");
  return { closes, wait: Math.max(0, chain.roundAt(at - 1) + 1 - earliestAfter(chain.lineage.params, +closes)) };
}

/** A lotto's plan with no bets, which has the ID that it will have with any. Only its announcement is signed. */
export function announce(known: Known, order: Order): Announced {
  const [chain, organiser] = [restore(known), draw.Organiser.load(order.keyFile)];
  const schedule = scheduleOf(chain, order);
  const ahead = draw.minutesAhead(chain, schedule.closes!, order.now);
  const plan = organiser.plan(chain, { ...order.choices, ...schedule, ahead } as draw.Draw);
  return { id: draw.drawId(plan), plan, ...(ahead > 0 && { unsent: organiser.announce(plan) }) };
}

/** `unsent` is the signed announcement until the chain has answered, and `dated` says whether that was in time. */
export type Announced = { id: string; plan: draw.Plan; unsent?: string; dated?: boolean };

export function readAnnounced(file: string): Announced {
  const plan = draw.parsePlan(file);
  check(
    plan.registration && plan.drums && !plan.entrants,
    "it is not the plan of a lotto whose bets are still to come",
  );
  return { id: draw.drawId(plan), plan };
}

function withBets(chain: Chain, organiser: draw.Organiser, announced: draw.Plan): draw.Plan {
  const [{ title, drums = [], lotto }, { name, closes, wait, ahead }] = [announced, announced.registration!];
  const plan = organiser.plan(chain, {
    method: "drums",
    title,
    drums,
    lotto,
    name,
    closes: new Date(closes),
    wait,
    ahead,
    bets: plain.list,
  });
  check(
    draw.drawId(plan) === draw.drawId(announced),
    "another key announced this lotto; load the one that was saved with it",
  );
  return plan;
}

/** Older checkers void a raffle that has more places than entrants. */
function fitted(choices: Order["choices"], list?: draw.List): Order["choices"] {
  if (choices.method !== "winners" || !list) return choices;
  const count = Math.min(choices.count!, list.count);
  return { ...choices, count, alternates: Math.min(choices.alternates ?? 0, list.count - count) };
}

/** Makes a plan of the list that was read last, if any. It sends nothing. */
export async function planDraw(known: Known, order: Order): Promise<Planned> {
  const [chain, organiser] = [restore(known), draw.Organiser.load(order.keyFile)];
  const { file: listFile, list: entrants } = plain;
  const plan = order.announced
    ? withBets(chain, organiser, order.announced)
    : organiser.plan(chain, { ...fitted(order.choices, entrants), entrants, ...scheduleOf(chain, order) } as draw.Draw);
  const signed = organiser.sign(plan);
  const file = plan.drums ? undefined : order.private ? json(draw.hideList(plan, entrants!)) : listFile;
  const link = { plan: json(plan), signature: fromHex(signed).subarray(CLAIM_SIZE), private: order.private };
  const whole = await writeShortLink({ ...link, file });
  return {
    id: draw.drawId(plan),
    plan: JSON.stringify(plan) + "\n",
    signed,
    fragment: whole ?? (await writeLink(link)),
    private: order.private,
    file: file && new Blob([file as BlobPart]),
    inLink: !!whole,
    announced: !!order.announced,
    ...(file !== listFile && { list: new Blob([listFile as BlobPart]) }),
  };
}

export async function planSeries(known: Known, { keyFile, choices, series, closes, now }: Order): Promise<Planned> {
  const [organiser, { name, title, drums = [] }] = [draw.Organiser.load(keyFile), choices];
  const terms = { ...series!, name, title, drums, first: closes === undefined ? undefined : new Date(closes) };
  const first = makeSeries(organiser, restore(known), { ...terms, method: "drums" }, now);
  const signed = signSeries(organiser, first);
  const fragment = await writeLink({
    plan: json(first),
    signature: fromHex(signed).subarray(CLAIM_SIZE),
    private: false,
  });
  return { id: first.ticket, plan: JSON.stringify(first) + "\n", signed, fragment, private: false, inLink: true };
}

/** A registration that is under way. No block up to `height` has a claim for the ID. */
export type Wait = { height?: number; accepted: number; failure?: Failure };

/** What a stamp has proved of a plan. `taken` means that another plan has its ID. It was not registered before `after`. */
export type Ending = { status: "registered" | "void" | "taken"; due?: number; after?: number };

export async function register(url: string, known: Known, signed: string): Promise<Ending> {
  const client = new Client(restore(known), [url], { committee: known.committee });
  const onWait = ({ stamp, accepted, failure }: Waiting) =>
    tell({ wait: { height: stamp?.height, accepted, failure: failure && mirrorsFailure(failure.error) } });
  try {
    const stamp = await client.register(signed, { onWait });
    return { status: "registered", due: +client.due(stamp.round!), after: registeredAfter(client.chain, stamp) };
  } catch (error) {
    if (hasCode(error, "void")) return { status: "void" };
    if (hasCode(error, "taken")) return { status: "taken" };
    throw error;
  }
}
