// The first claim for a batch is final, and one from a copy may leave out later sales. So only the original folder
// registers, and it lets the seller go first unless that has surely ended. The marks are the same as the Go package's.
import { readFile, rm, stat } from "node:fs/promises";
import type { Chain } from "../beacon/chain.js";
import { utf8 } from "../bytes.js";
import { MINUTE, WINDOW } from "../registry/id.js";
import { blockTime, closingGap, lookahead } from "./claims.js";
import { sync, writeWhole } from "./file.js";
import { namesIn, unretiredIn } from "./folder.js";
import { busy, SILENCE } from "./guards.js";
import { lockFolder } from "./lock.js";

const BOOT = "/proc/sys/kernel/random/boot_id";
/** A mark is named after the original's inode and birth, which a rename or a reboot keeps, and no copy of files does. */
const MARK = /^original-(\d+)-(\d+)$/;

const textOf = async (path: string) => new TextDecoder().decode(await readFile(path));

interface Marks {
  /** The boot and the device, or empty. Within one, the folder's lock proves that the last seller has ended. */
  mount: string;
  /** The path of the folder's own mark, which may not be there yet, and those of other folders. */
  own: string;
  others: string[];
}

export async function marksIn(dir: string): Promise<Marks> {
  const { dev, ino, birthtimeNs } = await stat(dir, { bigint: true });
  const boot = (await textOf(BOOT).catch(() => "")).trim();
  // Where Linux refuses statx, Node gives the time of the last change for that of birth, even in /proc, which has none.
  const born = boot && (await stat(BOOT, { bigint: true })).birthtimeNs === 0n ? `${birthtimeNs}` : "0";
  const marks: Marks = { mount: boot && `${boot} ${dev}`, own: `${dir}/original-${ino}-${born}`, others: [] };
  for (const name of await namesIn(dir)) {
    const [, inode, birth] = MARK.exec(name) ?? [];
    if (inode === `${ino}` && (birth === born || birth === "0" || born === "0")) marks.own = `${dir}/${name}`;
    else if (inode) marks.others.push(`${dir}/${name}`);
  }
  return marks;
}

/** It is the time, if batches are found whose seller may be running elsewhere. */
const sinceIn = async (dir: string) => ((await unretiredIn(dir)).size > 0 ? Date.now() : 0);

/** Root may write it for an office. */
const writeMark = ({ own, mount }: Marks, since_ms: number) =>
  writeWhole(own, utf8(JSON.stringify({ mount, since_ms })), 0o644);

/** The time in the folder's mark, which it writes if there is none of this mount. A copy has no such time. */
export async function occupy(dir: string): Promise<number | undefined> {
  const marks = await marksIn(dir);
  if (marks.others.length > 0) return undefined;
  const saved = await textOf(marks.own)
    .then(JSON.parse)
    .catch(() => null); // without it, the office only waits longer
  if (marks.mount && saved?.mount === marks.mount && Number.isInteger(saved.since_ms)) return saved.since_ms;
  const since = await sinceIn(dir);
  // A full disk must not keep sold tickets from their claim.
  await writeMark(marks, since).catch(({ message }) => console.warn(`a copy could pass for the original: ${message}`));
  return since;
}

export const copied = (dir: string) =>
  busy(
    "its folder is a copy; to go on from it, stop this office and the original's, " +
      `and run "tallyglass ticket take-over ${dir}" or Office.takeOver`,
  );

/**
 * When a batch that was read from the folder may be claimed. An old one, by its ID, need not wait. A healthy seller
 * needs four blocks to cut a batch and get it into one, with one to spare.
 */
export function turnOf(chain: Chain, since: number, claim: string): number {
  const [closes, block] = [parseInt(claim.slice(0, 8), 16) * MINUTE, blockTime(chain)];
  const begun = closes + Math.min(MINUTE, (WINDOW / 2) * block) + closingGap(chain) - lookahead(chain);
  return Math.min(since, begun, Date.now()) + Math.min(Math.max(4 * block, SILENCE), (WINDOW / 4) * block);
}

/** Keeps a mistyped name from passing for an office that has sold nothing. */
export async function checkExists(dir: string): Promise<void> {
  const isKnown = (name: string) => ["waiting", "done", "spare", "slips"].includes(name);
  if (!(await namesIn(dir)).some(isKnown)) throw new TypeError(`${dir} is no office's folder`);
}

export async function takeOver(dir: string, signal?: AbortSignal): Promise<void> {
  await checkExists(dir);
  const hold = await lockFolder(dir, signal);
  try {
    const marks = await marksIn(dir);
    await writeMark(marks, await sinceIn(dir));
    for (const path of marks.others) await rm(path);
    await sync(dir);
  } finally {
    hold.release();
  }
}
