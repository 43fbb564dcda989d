// The organiser's side. The one thing of theirs that is sent from here is a claim, which holds no name and no title.
import { fromHex, utf8 } from "../../../js/src/bytes.js";
import * as draw from "../../../js/src/draw/index.js";
import { columnTitle } from "../../../js/src/draw/text.js";
import { check, hasCode } from "../../../js/src/errors.js";
import { type Chain, Client, type Waiting } from "../../../js/src/index.js";
import { CLAIM_SIZE } from "../../../js/src/registry/claim.js";
import { earliestAfter } from "../../../js/src/registry/id.js";
import { registeredAfter } from "./clock.js";
import { type Doubt, doubtsAbout } from "./doubts.js";
import { json, writeLink, writeShortLink } from "./link.js";
import { type Failure, failureOf, type Known, mirrorsFailure, restore, tell } from "./rounds.js";

/** Checks a key file, or makes one. */
export function readKey(file?: string): { key: string; file: string } {
  const organiser = file === undefined ? draw.Organiser.generate() : draw.Organiser.load(file);
  return { key: organiser.key, file: organiser.keyFile() };
}

/** How a file was read. The layout and the titles are there even after an error, so that others can be chosen. */
export interface Reading {
  layout: draw.Layout;
  titles: string[];
  list?: Pick<draw.List, "description" | "count" | "weight" | "root" | "otherColumns"> & {
    /** The two ends, which is where a misreading shows. No entrant is in both. */
    first: draw.Entrant[];
    last: draw.Entrant[];
    doubts: Doubt[];
  };
  error?: string;
}

const [FIRST_SHOWN, LAST_SHOWN] = [5, 2];

// What the last reading gave.
let bytes: Uint8Array;
let list: draw.List;

/** Reads a list just as "tallyglass draw commit" does. `chosen` stands for its flags. */
export async function readList(file: File, chosen: Partial<draw.Layout>): Promise<Reading> {
  bytes = new Uint8Array(await file.arrayBuffer());
  const format = (chosen.format as draw.Format) ?? (/\.[ct]sv$/i.test(file.name) ? "csv" : "text");
  const reading: Reading = { layout: { ...draw.guessLayout(bytes, format), ...chosen }, titles: [] };
  try {
    const isWorkbook = /\.(xlsx?|ods|numbers)$/i.test(file.name);
    check(!isWorkbook, "this is a workbook; in your spreadsheet program, choose Save As, and then “CSV UTF-8”");
    if (format === "csv") reading.titles = draw.readTitles(bytes, reading.layout);
    check(
      !reading.titles.length || chosen.name_columns?.length || reading.titles.some((t) => columnTitle(t) === "name"),
      "if the first row holds titles, tick the columns that make up a name. If it is an entrant, add titles above it",
    );
    list = new draw.List(bytes, reading.layout);
    const { description, count, weight, root, otherColumns } = list;
    const entrants = (from: number, to: number) =>
      Array.from({ length: to - from }, (_, i) => ({ name: list.nameAt(from + i), weight: list.weightAt(from + i) }));
    const first = entrants(0, Math.min(count, FIRST_SHOWN));
    const last = entrants(Math.max(first.length, count - LAST_SHOWN), count);
    const doubts = doubtsAbout(list, bytes, chosen);
    reading.list = { description, count, weight, root, otherColumns, first, last, doubts };
  } catch (error) {
    reading.error = failureOf(error).message;
  }
  return reading;
}

/** A plan binds every column, so checkers need them all. A public list therefore loses those that may be secret. */
function publicList(): [Uint8Array, draw.List] {
  if (list.otherColumns.length === 0) return [bytes, list];
  const weighted = list.weight > list.count;
  const rows = Array.from(list, ({ name, weight }) => `"${name.replaceAll('"', '""')}"${weighted ? `,${weight}` : ""}`);
  const file = utf8(`\ufeff${weighted ? "name,weight" : "name"}\n${rows.join("\n")}\n`); // the mark is for Excel
  return [file, new draw.List(file, "csv")];
}

export interface Order {
  keyFile: string;
  private: boolean;
  /** All of a draw but its entrants and its times. */
  choices: { name: string; title: string; method: string; count?: number; alternates?: number; seeds?: number };
  /** The closing time, by default the soonest. The draw is not before `at`, or else `after` milliseconds after it. */
  closes?: number;
  at?: number;
  after: number;
  /** What provenNow gave. */
  now: number;
}

/** All that an organiser must keep of a draw. */
export interface Planned {
  id: string;
  plan: string;
  signed: string;
  fragment: string;
  private: boolean;
  /** What visitors need: the list, or its proofs. It may be in the link, and a list may have lost some columns. */
  file: Blob;
  inLink: boolean;
  rewritten: boolean;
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

/** Makes a plan of the list that was read last. It sends nothing. */
export async function planDraw(known: Known, order: Order): Promise<Planned> {
  const [chain, organiser] = [restore(known), draw.Organiser.load(order.keyFile)];
  const [listFile, entrants] = order.private ? [bytes, list] : publicList();
  const plan = organiser.plan(chain, { ...order.choices, entrants, ...scheduleOf(chain, order) } as draw.Draw);
  const signed = organiser.sign(plan);
  const file = order.private ? json(draw.hideList(plan, entrants)) : listFile;
  const prompt = Date.parse(plan.registration!.closes) <= +draw.soonestClosing(chain, order.now);
  const link = { plan: json(plan), signature: fromHex(signed).subarray(CLAIM_SIZE), private: order.private, prompt };
  const whole = await writeShortLink({ ...link, file });
  return {
    id: draw.drawId(plan),
    plan: JSON.stringify(plan) + "\n",
    signed,
    fragment: whole ?? (await writeLink(link)),
    private: order.private,
    file: new Blob([file as BlobPart]),
    inLink: !!whole,
    rewritten: entrants !== list,
  };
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
