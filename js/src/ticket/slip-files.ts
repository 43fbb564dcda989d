// Each slip has one file, in a folder for its hour. It is written before the slip leaves, as UNSOLD, and again with its
// postmark before a ticket does. No file ever changes, so a restored backup sets nothing back.
import { mkdir, readFile, rm } from "node:fs/promises";
import type { Chain } from "../beacon/chain.js";
import { check, TallyglassError, within } from "../errors.js";
import { sync, writeWhole } from "./file.js";
import { type Folder, namesIn } from "./folder.js";
import { Sheet } from "./sheet.js";

export const [SOLD, UNSOLD] = [".jsonl", ".unsold"];
const NAME = /^(\d{4})(\d\d)(\d\d)-(\d\d)(\d\d)(\d\d)-(\d{16})-(\d{1,7})(\.jsonl|\.unsold)$/;
const HOUR_LENGTH = "20300131-19".length;

/** It holds the numbers, so that no damage to a file can have them used again. */
export interface SlipName {
  readonly file: string;
  readonly closes: number;
  readonly first: number;
  readonly end: number;
  readonly isSold: boolean;
}

function parseName(file: string): SlipName | undefined {
  const [, year, month, day, hour, minute, second, first, count, suffix] = NAME.exec(file) ?? [];
  const closes = Date.parse(`${year}-${month}-${day}T${hour}:${minute}:${second}Z`);
  return closes >= 0 ? { file, closes, first: +first, end: +first + +count, isSold: suffix === SOLD } : undefined;
}

const secondText = (time: number) => new Date(time).toISOString().slice(0, 19).replace(/[-:]/g, "").replace("T", "-");
export const hourOf = (time: number) => secondText(Math.max(0, time)).slice(0, HOUR_LENGTH);

/** The name of a sheet's file without its suffix. */
export const stemOf = ({ place, slip }: Sheet) =>
  `${secondText(+place.closes)}-${String(slip.first).padStart(16, "0")}-${slip.count}`;

const folderOf = (dir: string, file: string) => `${dir}/slips/${file.slice(0, HOUR_LENGTH)}`;
export const slipPath = (dir: string, file: string) => `${folderOf(dir, file)}/${file}`;

const hoursIn = async (dir: string) =>
  (await namesIn(`${dir}/slips`)).filter((name) => /^\d{8}-\d\d$/.test(name)).sort();

/** An hour's slips in order. A crash or a restore may leave both files of one, and the sold one counts. */
export async function slipsOf(dir: string, hour: string): Promise<SlipName[]> {
  const files = new Set((await namesIn(`${dir}/slips/${hour}`)).sort());
  const counts = (file: string) =>
    file.startsWith(hour) && !(file.endsWith(UNSOLD) && files.has(file.replace(UNSOLD, SOLD)));
  return [...files].filter(counts).flatMap((file) => parseName(file) ?? []);
}

/** Those of a time's hour, and of all later ones. */
export async function slipsIn(dir: string, since = 0): Promise<SlipName[]> {
  const all: SlipName[][] = [];
  for (const hour of await hoursIn(dir)) if (hour >= hourOf(since)) all.push(await slipsOf(dir, hour));
  return all.flat();
}

export async function lastSlip(
  dir: string,
  fits: (name: SlipName) => boolean = () => true,
): Promise<SlipName | undefined> {
  for (const hour of (await hoursIn(dir)).reverse()) {
    const last = (await slipsOf(dir, hour)).findLast(fits);
    if (last) return last;
  }
}

/** A sound sheet of another organiser, so that the folder is not this office's to use. */
export class OtherSheet extends TallyglassError {}

export async function readSheet({ dir, organiser }: Folder, chain: Chain, file: string): Promise<Sheet> {
  const path = slipPath(dir, file);
  const bytes = await readFile(path);
  return within(path, () => {
    const sheet = Sheet.read(chain, bytes);
    check(file.startsWith(`${stemOf(sheet)}.`), "it holds another slip than its name says");
    check(sheet.postmark || !file.endsWith(SOLD), "it has no postmark");
    if (sheet.slip.organiser === organiser.key) return sheet;
    throw new OtherSheet("invalid", `the batch needs the key of the organiser ${sheet.slip.organiser}`);
  });
}

/** Has a file's name reach the disk, with those of the folders above it. */
export async function syncNames(dir: string, file: string): Promise<void> {
  for (const path of [folderOf(dir, file), `${dir}/slips`, dir]) await sync(path);
}

/** It leaves no file if it fails, or a ticket that never left would count as sold. */
export async function saveSheet({ dir, hold }: Folder, file: string, sheet: Sheet): Promise<void> {
  await hold?.check();
  try {
    if (await mkdir(folderOf(dir, file), { recursive: true, mode: 0o700 })) await syncNames(dir, file);
    await writeWhole(slipPath(dir, file), sheet.file());
  } catch (error) {
    await rm(slipPath(dir, file)).catch(() => {});
    throw error;
  }
}
