// The organiser's side. The one thing that is sent from here is a claim, which holds no name and no title.
import { fromHex, utf8 } from "../../../js/src/bytes.js";
import * as draw from "../../../js/src/draw/index.js";
import { check, hasCode } from "../../../js/src/errors.js";
import { type Chain, Client, type Waiting } from "../../../js/src/index.js";
import { CLAIM_SIZE } from "../../../js/src/registry/claim.js";
import { earliestAfter } from "../../../js/src/registry/id.js";
import { json, writeLink, writeShortLink } from "./link.js";
import { type Failure, failureOf, type Known, restore, tell } from "./rounds.js";

/** Checks a key file, or makes one. */
export function readKey(file?: string): { key: string; file: string } {
  const organiser = file === undefined ? draw.Organiser.generate() : draw.Organiser.load(file);
  return { key: organiser.key, file: organiser.keyFile() };
}

/** How a file was read. The layout and the titles are there even after an error, so that others can be chosen. */
export interface Reading {
  layout: draw.Layout;
  titles: string[];
  list?: Pick<draw.List, "description" | "count" | "weight" | "root" | "otherColumns"> & { first: draw.Entrant[] };
  error?: string;
}

const ROWS_SHOWN = 5;

// What the last reading gave.
let bytes: Uint8Array;
let list: draw.List;

function guessFormat(fileName: string): draw.Format {
  if (/\.[ct]sv$/i.test(fileName)) return "csv";
  try {
    return new draw.List(bytes, draw.guessLayout(bytes, "text")).looksLikeTable ? "csv" : "text";
  } catch (error) {
    return (error as draw.ListError).line === 1 || bytes.includes(0x09) ? "csv" : "text";
  }
}

/** Only a start, which the organiser sees and can change. */
function guessColumns(titles: string[]): Partial<draw.Layout> {
  const like = (pattern: RegExp) => titles.filter((title) => pattern.test(title));
  const [weight_column] = like(/^(weight|(number of )?(tickets|entries|chances))$/i);
  const guesses = [
    like(/^((first|given|last|family|sur|fore)[ _]?)?name$/i).slice(0, 4),
    like(/^((full )?name|entrant|participant|player|team|vorname)$/i).slice(0, 1),
  ];
  return { name_columns: guesses.find((names) => names.length > 0), weight_column };
}

/** Reads a list, and guesses whatever has not been chosen. */
export async function readList(file: File, chosen: Partial<draw.Layout>): Promise<Reading> {
  bytes = new Uint8Array(await file.arrayBuffer());
  const format = (chosen.format as draw.Format) ?? guessFormat(file.name);
  const reading: Reading = { layout: { ...draw.guessLayout(bytes, format), ...chosen }, titles: [] };
  try {
    const isWorkbook = /\.(xlsx?|ods|numbers)$/i.test(file.name);
    check(!isWorkbook, "this is a workbook; in your spreadsheet program, choose Save As, and then “CSV UTF-8”");
    if (format === "csv") {
      reading.titles = draw.readTitles(bytes, reading.layout);
      reading.layout = { ...guessColumns(reading.titles), ...reading.layout };
      // A first row with no known title may be an entrant, who would be left out of the draw.
      const ask =
        "if the first row holds titles, choose a column for the names; if it is an entrant, add titles above it";
      check(reading.layout.name_columns?.length || reading.titles.length === 0, ask);
    }
    list = new draw.List(bytes, reading.layout);
    const { description, count, weight, root, otherColumns } = list;
    const last = list.nameAt(count - 1); // the page does not show it
    check(!/^((grand )?total\W*\d*|\(\d+ rows\))$/i.test(last), `its last row, “${last}”, is a sum; remove it`);
    const entrantAt = (_: unknown, i: number) => ({ name: list.nameAt(i), weight: list.weightAt(i) });
    const first = Array.from({ length: Math.min(count, ROWS_SHOWN) }, entrantAt);
    reading.list = { description, count, weight, root, otherColumns, first };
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
  const closes = order.closes === undefined ? draw.soonestClosing(chain) : new Date(order.closes);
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
  const link = { plan: json(plan), signature: fromHex(signed).subarray(CLAIM_SIZE), private: order.private };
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

/** What a stamp has proved of a plan. `taken` means that another plan has its ID. */
export type Ending = { status: "registered" | "void" | "taken"; due?: number };

export async function register(url: string, known: Known, signed: string): Promise<Ending> {
  const client = new Client(restore(known), [url]);
  const onWait = ({ stamp, accepted, failure }: Waiting) =>
    tell({ wait: { height: stamp?.height, accepted, failure: failure && failureOf(failure.error) } });
  try {
    const { round } = await client.register(signed, { onWait });
    return { status: "registered", due: +client.due(round!) };
  } catch (error) {
    if (hasCode(error, "void")) return { status: "void" };
    if (hasCode(error, "taken")) return { status: "taken" };
    throw error;
  }
}
