// Where an office keeps its batches. The files are the same as those of the Go package.
import { lstat, mkdir, readdir, readFile, realpath, rename, rm } from "node:fs/promises";
import { toHex, u32 } from "../bytes.js";
import type { Organiser } from "../draw/organiser.js";
import { malformed, TallyglassError, within } from "../errors.js";
import { MINUTE } from "../registry/id.js";
import { Batch } from "./batch.js";
import { sync } from "./file.js";
import { idOf } from "./parts.js";

/** It also fits the names that programs give to a second copy of a file. */
const NAME = /(\d{4})(\d\d)(\d\d)-(\d\d)(\d\d)-([0-9a-f]{40})/;

/** One file of a batch. A folder from a backup may have several, of any age. */
export interface Copy {
  readonly path: string;
  /** The draws that could be read. */
  readonly batch?: Batch;
  /** Why that is not all. */
  readonly error?: Error;
}

/** A crash in a batch's first write leaves such a file. */
export class NoDraws extends TallyglassError {}

/** It puts a longer copy first, and of two as long the sound one. */
const worth = ({ batch, error }: Copy) => (batch ? 2 * batch.size - (error ? 1 : 0) : 0);

const isMissing = (error: unknown) => (error as { code?: string }).code === "ENOENT";

/** A batch's file moves from `waiting` to `done` when its ID has a final stamp. */
export class Folder {
  constructor(
    readonly dir: string,
    readonly organiser: Organiser,
    readonly chain: string,
  ) {}

  /** Any folder above may be new too, and a power cut must not take its name back. */
  async make(): Promise<void> {
    for (const state of ["waiting", "done"]) await mkdir(`${this.dir}/${state}`, { recursive: true, mode: 0o700 });
    for (const state of ["waiting", "done", "."]) await sync(`${this.dir}/${state}`);
    const names = (await realpath(this.dir)).split("/");
    for (let depth = 1; depth < names.length; depth++) {
      await sync(`${names.slice(0, depth).join("/")}/`).catch((error) => {
        if (!["EACCES", "EPERM", "EINVAL", "ENOTSUP", "EROFS"].includes(error.code)) throw error;
      });
    }
  }

  /** The files of each batch that may have no stamp yet. */
  async waiting(): Promise<Map<string, string[]>> {
    const paths = new Map<string, string[]>();
    for (const name of await readdir(`${this.dir}/waiting`)) {
      const [, year, month, day, hour, minute, digest] = NAME.exec(name) ?? [];
      const time = Date.parse(`${year}-${month}-${day}T${hour}:${minute}Z`);
      if (!digest || !(time >= 0)) continue;
      const claim = toHex(u32(time / MINUTE)) + digest;
      paths.set(claim, [...(paths.get(claim) ?? []), `${this.dir}/waiting/${name}`]);
    }
    return paths;
  }

  /** A batch's copies, of which the first has the most draws. It fails if there are only unreadable ones. */
  async read(claim: string): Promise<Copy[]> {
    const [copies, retired]: [Copy[], string] = [[], this.path("done", claim)];
    for (const path of [retired, ...((await this.waiting()).get(claim) ?? [])]) {
      try {
        if (path !== retired) await sync(path); // or a power cut could take back lines that the claim counts
        const file = await readFile(path);
        const batch = within(path, () => Batch.read(this.organiser, this.chain, file));
        if (!batch) throw new NoDraws("malformed", `${path}: the file holds no draw of a batch`);
        if (batch.claim !== claim) throw malformed(`${path}: it holds another batch than its name says`);
        copies.push({ path, batch, error: batch.damage ? malformed(`${path}: ${batch.damage}`) : undefined });
      } catch (error) {
        if (!isMissing(error)) copies.push({ path, error: error as Error });
      }
    }
    for (const { error } of copies) {
      if (error && !(error instanceof NoDraws)) console.warn(`a batch's file cannot be read whole: ${error.message}`);
    }
    copies.sort((a, b) => worth(b) - worth(a));
    if (copies.length > 0 && !copies[0].batch) throw copies[0].error;
    if (!copies[0]?.error) return copies;
    // The damaged one stays as well, since it may have been registered with its losses.
    const batch = copies.flatMap(({ batch }) => batch ?? []).reduce((joined, other) => joined.filledFrom(other));
    return [{ ...copies[0], batch }, ...copies];
  }

  /**
   * It replaces no file, and removes one only if the retired copy begins with all of its bytes. It may fail or be undone
   * by a crash. A file serves as well where it is, and the next run tries again.
   */
  async retire(claim: string, path: string): Promise<void> {
    const retired = this.path("done", claim);
    try {
      if (await lstat(retired).then(() => false, isMissing)) await rename(path, retired);
      for (const other of (await this.waiting()).get(claim) ?? []) {
        const [kept, spare] = [await readFile(retired), await readFile(other)];
        if (!spare.equals(kept.subarray(0, spare.length))) continue;
        for (const path of [retired, `${this.dir}/done`]) await sync(path);
        await rm(other);
      }
    } catch {
      // as said above
    }
  }

  path(state: "waiting" | "done", claim: string): string {
    return `${this.dir}/${state}/${idOf({ claim }).slice(0, 13)}-${claim.slice(8)}.jsonl`;
  }
}
