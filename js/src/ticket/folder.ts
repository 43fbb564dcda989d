// Where an office keeps its batches. The files are the same as those of the Go package.
import { constants, mkdir, open, readdir, readFile, rename, rm } from "node:fs/promises";
import { utf8 } from "../bytes.js";
import type { Organiser } from "../draw/organiser.js";
import { within } from "../errors.js";
import { Batch } from "./batch.js";
import { idOf } from "./parts.js";

/** Writes bytes at a position, and has all of the file or folder reach the disk. */
async function sync(path: string, bytes: Uint8Array = new Uint8Array(), position = 0): Promise<void> {
  const file = await open(path, bytes.length > 0 ? constants.O_WRONLY | constants.O_CREAT : "r", 0o600);
  try {
    for (let done = 0; done < bytes.length;) {
      done += (await file.write(bytes, done, bytes.length - done, position + done)).bytesWritten;
    }
    await file.sync();
  } finally {
    await file.close();
  }
}

/** A batch's file moves from `waiting` to `done` when its ID has a final stamp. */
export class Folder {
  readonly #written = new WeakMap<Batch, { parts: number; bytes: number; writing?: Promise<void> }>();

  constructor(
    readonly dir: string,
    readonly organiser: Organiser,
    readonly chain: string,
  ) {}

  async make(): Promise<void> {
    for (const state of ["waiting", "done"]) await mkdir(`${this.dir}/${state}`, { recursive: true, mode: 0o700 });
    for (const dir of [this.dir, `${this.dir}/..`]) await sync(dir);
  }

  /** The batches that an earlier run has left with no stamp. */
  async waiting(): Promise<Batch[]> {
    const batches: Batch[] = [];
    const names = await readdir(`${this.dir}/waiting`);
    for (const path of names.filter((name) => name.endsWith(".jsonl")).map((name) => `${this.dir}/waiting/${name}`)) {
      await sync(path); // or a power cut could take back lines that the claim counts
      const batch = await this.#read(path);
      if (batch) batches.push(batch);
      else await rm(path);
    }
    return batches;
  }

  /** Returns once the draws that the batch has now are on the disk. One caller writes for all who wait. */
  async save(batch: Batch): Promise<void> {
    const written = this.#written.get(batch) ?? { parts: 0, bytes: 0 };
    this.#written.set(batch, written);
    // It writes from the end of what is surely saved. So after a failure it writes the same bytes again.
    const write = async () => {
      const [parts, bytes] = [batch.size, utf8(batch.lines(written.parts))];
      await sync(this.#path("waiting", batch.claim), bytes, written.bytes);
      if (written.parts === 0) await sync(`${this.dir}/waiting`);
      [written.parts, written.bytes] = [parts, written.bytes + bytes.length];
    };
    for (const wanted = batch.size; written.parts < wanted;) {
      written.writing ??= write().finally(() => (written.writing = undefined));
      await written.writing;
    }
  }

  /** It may fail or be undone by a crash. The next run then only sends the same claim again. */
  async retire({ claim }: Batch): Promise<void> {
    await rename(this.#path("waiting", claim), this.#path("done", claim)).catch(() => {});
  }

  async retired(claim: string): Promise<Batch | undefined> {
    return this.#read(this.#path("done", claim)).catch((error: { code?: string }) => {
      if (error.code === "ENOENT") return undefined;
      throw error;
    });
  }

  async #read(path: string): Promise<Batch | undefined> {
    const file = await readFile(path, "utf8");
    const batch = within(path, () => Batch.read(this.organiser, this.chain, file));
    if (batch) this.#written.set(batch, { parts: batch.size, bytes: 0 });
    return batch;
  }

  #path(state: string, claim: string): string {
    return `${this.dir}/${state}/${idOf({ claim }).slice(0, 13)}-${claim.slice(8)}.jsonl`;
  }
}
