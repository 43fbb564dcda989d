// Saving the draws of an open batch.
import { constants, lstat, open, rename, rm, truncate } from "node:fs/promises";
import { utf8 } from "../bytes.js";
import { orAbort } from "../client/http.js";
import type { Batch } from "./batch.js";
import { MAX_BATCH } from "./claims.js";
import type { Folder } from "./folder.js";
import { stalled } from "./guards.js";

/** Has all of a file or a folder reach the disk. */
export async function sync(path: string): Promise<void> {
  const file = await open(path, "r");
  await file.sync().finally(() => file.close());
}

const syncName = (path: string) => sync(path.slice(0, path.lastIndexOf("/")));
const sizeOf = async (path: string) => (await lstat(path).catch(() => ({ size: 0 }))).size;

/** Adds to a file that has so many bytes. */
async function append(path: string, bytes: Uint8Array, at: number, mode = 0o600): Promise<void> {
  const file = await open(path, constants.O_WRONLY | (at === 0 ? constants.O_CREAT : 0), mode);
  try {
    if ((await file.stat()).size !== at) throw new Error(`another program has changed ${path}`);
    for (let done = 0; done < bytes.length;) {
      done += (await file.write(bytes, done, bytes.length - done, at + done)).bytesWritten;
    }
    await file.sync();
  } finally {
    await file.close();
  }
}

/** Adds to a copy the bytes that its original has beyond it. */
export async function extend(path: string, original: string): Promise<void> {
  const [size, whole] = await Promise.all([path, original].map(sizeOf));
  if (whole <= size) return;
  const [rest, file] = [new Uint8Array(whole - size), await open(original, "r")];
  const { bytesRead } = await file.read(rest, 0, rest.length, size).finally(() => file.close());
  await append(path, rest.subarray(0, bytesRead), size);
  if (size === 0) await syncName(path);
}

/** The file gets its name only once all of it is on the disk. */
export async function writeWhole(path: string, bytes: Uint8Array, mode?: number): Promise<void> {
  const temporary = `${path}.tmp`;
  try {
    await rm(temporary, { force: true });
    await append(temporary, bytes, 0, mode);
    await rename(temporary, path);
    await syncName(path);
  } finally {
    await rm(temporary).catch(() => {});
  }
}

export const twinOf = (path: string, draws: number) => `${path}.${draws}`;
export const lastTwinOf = (path: string, draws: number) => `${twinOf(path, draws)}.last`;

async function shorten(path: string, size: number): Promise<void> {
  if ((await lstat(path)).size <= size) return;
  await truncate(path, size);
  await sync(path);
}

/** It ends a batch of long plans early. An office in either language must be able to hold all of it in memory. */
const FULL_SIZE = 256 << 20;

/**
 * Its first failed write is its last: the batch ends at what was saved.
 *
 * A restored backup sets back every file whose name it has. So each write also goes to a twin beside the file, which
 * then gets a name that no earlier backup can have. Readers take that for one more copy of the batch.
 */
export class BatchFile {
  /** How many draws are on the disk, and in how many bytes. */
  #saved = 0;
  #size = 0;
  #writing?: Promise<void>;
  #failure?: unknown;
  /** Whether the disk may hold more than was saved. */
  #isLong = false;
  #twin: string;

  constructor(
    readonly batch: Batch,
    readonly folder: Folder,
  ) {
    this.#twin = twinOf(this.path, 0);
  }

  get path(): string {
    return this.folder.path("waiting", this.batch.claim);
  }

  get hasRoom(): boolean {
    return !this.#failure && this.batch.size < MAX_BATCH && this.#size < FULL_SIZE;
  }

  /** Whether a write that has failed could not be taken back. */
  get mayHoldMore(): boolean {
    return this.#isLong;
  }

  /** Returns once the draws that the batch has now are on the disk. One caller writes for all who wait. */
  async save(): Promise<void> {
    for (const wanted = this.batch.size; this.#saved < wanted;) {
      if (this.#failure && !this.#writing) throw this.#failure;
      this.#writing ??= this.#write().finally(() => (this.#writing = undefined));
      await this.#writing;
    }
  }

  /** Waits for the last writes, but not for a disk that hangs. No ticket leaves for a draw that it does not count. */
  async end(wait: number): Promise<{ saved: number; isExact: boolean }> {
    await orAbort(this.save(), AbortSignal.timeout(wait)).catch(() => (this.#failure ??= stalled()));
    await this.mend();
    return { saved: this.#saved, isExact: !this.#failure || (!this.#writing && !this.#isLong) };
  }

  /**
   * Writes the saved draws again if the file, its twin or its spare has been shortened or removed, as by a restore. The
   * batch has ended by then, and the twin's last name says so.
   */
  async mend(): Promise<void> {
    if (this.#writing) return;
    const last = lastTwinOf(this.path, this.#saved);
    await rename(this.#twin, last).catch(() => {}); // or it is written below
    this.#twin = last;
    for (const path of [this.path, this.#twin]) {
      const size = await sizeOf(path);
      if (size >= this.#size) continue;
      try {
        await this.folder.make();
        await append(path, utf8(this.batch.first(this.#saved).lines(0)).subarray(size), size);
        await syncName(path);
      } catch (error) {
        console.warn(`a batch's file has been shortened, and cannot be written again: ${(error as Error).message}`);
      }
    }
    await this.folder.keepSpare(this.batch.claim, this.path);
  }

  async #write(): Promise<void> {
    const [count, bytes] = [this.batch.size, utf8(this.batch.lines(this.#saved))];
    try {
      await this.folder.hold?.check();
      await this.#append(bytes, count);
    } catch (error) {
      this.#failure ??= error;
    }
    if (this.#failure) await this.#takeBack();
    else [this.#saved, this.#size] = [count, this.#size + bytes.length];
  }

  async #append(bytes: Uint8Array, count: number): Promise<void> {
    for (const path of [this.path, this.#twin]) await append(path, bytes, this.#size);
    const next = twinOf(this.path, count);
    await rename(this.#twin, next);
    this.#twin = next;
    await syncName(next);
    await this.folder.keepSpare(this.batch.claim, this.path);
  }

  /** Removes what a failed write has left, which needs no room on the disk. */
  async #takeBack(): Promise<void> {
    const spare = this.folder.path("spare", this.batch.claim); // which has it too, if the write was only too slow
    for (const path of [spare, this.#twin, this.path]) {
      await (this.#size === 0 ? rm(path) : shorten(path, this.#size)).catch(({ code }) => {
        this.#isLong ||= code !== "ENOENT" && code !== "ENOTDIR";
      });
    }
  }
}
