// An office's hold on its folder. It is the system's lock, as in Go, and so lasts just as long as its process, however
// long that is paused. journal/keeping-every-ticket.md has the other ways that were weighed.
import { spawnSync } from "node:child_process";
import { closeSync, openSync } from "node:fs";
import { constants, rmdir, stat } from "node:fs/promises";
import { platform } from "node:process";
import { sleep } from "../client/http.js";
import { TallyglassError } from "../errors.js";

/** It lets the last owner's process finish ending. */
const WAIT = 2000;
/** O_EXLOCK, which Node does not name. Linux has no such flag. */
const LOCKING = /darwin|bsd/.test(platform) ? 0x20 | constants.O_NONBLOCK : 0;

/** The lock belongs to the open file, which this process keeps after the command has ended. */
function flock(descriptor: number): boolean {
  const stdio = [descriptor, "ignore", "pipe"];
  const { status, stderr, error } = spawnSync("flock", ["-n", "0"], { stdio, encoding: "utf8" });
  if (status === 0 || (status === 1 && !stderr)) return status === 0;
  throw new Error(`an office needs the command flock, from util-linux or BusyBox: ${error?.message ?? stderr}`);
}

function tryLock(path: string, flags: number): number | undefined {
  let descriptor: number | undefined;
  let isHeld = false;
  try {
    descriptor = openSync(path, flags | LOCKING, 0o600);
    isHeld = LOCKING !== 0 || flock(descriptor);
  } catch (error) {
    if ((error as { code?: string }).code !== "EAGAIN") throw error;
  } finally {
    if (!isHeld && descriptor !== undefined) closeSync(descriptor);
  }
  return isHeld ? descriptor : undefined;
}

export interface FolderLock {
  /** Fails if the path no longer leads to the folder that is locked, so that another office may be there. */
  check(): Promise<void>;
  release(): void;
}

/**
 * Locks the folder itself, since a restore may replace any file, and also the file "lock", which is what earlier
 * releases and other machines see.
 */
export async function lockFolder(dir: string, signal?: AbortSignal): Promise<FolderLock> {
  const [path, taken] = [`${dir}/lock`, new TallyglassError("unavailable", `another office is using ${dir}`)];
  await rmdir(path).catch(() => {}); // a killed office of the first release left its lock as a folder
  const identity = () => stat(dir, { bigint: true }).then(({ dev, ino }) => `${dev} ${ino}`);
  const [held, deadline] = [await identity(), Date.now() + WAIT];
  const descriptors: number[] = [];
  const release = () => descriptors.splice(0).forEach((descriptor) => closeSync(descriptor));
  const take = async (path: string, flags: number) => {
    for (;;) {
      const descriptor = tryLock(path, flags);
      if (descriptor !== undefined) return descriptors.push(descriptor);
      if (Date.now() > deadline) throw taken;
      await sleep(WAIT / 20, signal);
    }
  };
  try {
    await take(dir, constants.O_RDONLY);
    await take(path, constants.O_RDWR | constants.O_CREAT);
  } catch (error) {
    release();
    throw error;
  }
  const check = async () => {
    if ((await identity()) !== held) throw new Error(`another program has replaced ${dir}; open the office again`);
  };
  return { check, release };
}
