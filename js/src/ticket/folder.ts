// Where an office keeps its batches. The files are the same as those of the Go package.
import { link, lstat, mkdir, readdir, readFile, realpath, rm } from "node:fs/promises";
import { concat, toHex, u32 } from "../bytes.js";
import type { Organiser } from "../draw/organiser.js";
import { hasCode, malformed, TallyglassError, within } from "../errors.js";
import { MINUTE } from "../registry/id.js";
import { Batch } from "./batch.js";
import { extend, lastTwinOf, sync, twinOf, writeWhole } from "./file.js";
import { type FolderLock, lockFolder } from "./lock.js";
import { idOf } from "./parts.js";

/** It also fits the names that programs give to a second copy of a file. */
const NAME = /(\d{4})(\d\d)(\d\d)-(\d\d)(\d\d)-([0-9a-f]{40})/;

export function claimIn(name: string): string | undefined {
  const [, year, month, day, hour, minute, digest] = NAME.exec(name) ?? [];
  const closes = Date.parse(`${year}-${month}-${day}T${hour}:${minute}Z`);
  return digest && closes >= 0 ? toHex(u32(closes / MINUTE)) + digest : undefined;
}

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

export const isMissing = (error: unknown) => (error as { code?: string }).code === "ENOENT";
export const namesIn = (dir: string) => readdir(dir).catch((error) => (isMissing(error) ? [] : Promise.reject(error)));

/** The files of each batch that may have no stamp yet. */
export async function waitingIn(dir: string): Promise<Map<string, string[]>> {
  const paths = new Map<string, string[]>();
  for (const name of await namesIn(`${dir}/waiting`)) {
    const claim = claimIn(name);
    if (claim) paths.set(claim, [...(paths.get(claim) ?? []), `${dir}/waiting/${name}`]);
  }
  return paths;
}

/** The batches that are waiting, and those of which only the spare is left. */
export async function unretiredIn(dir: string): Promise<Set<string>> {
  const claims = new Set((await waitingIn(dir)).keys());
  const retired = new Set(await namesIn(`${dir}/done`).catch(() => []));
  for (const name of await namesIn(`${dir}/spare`).catch(() => [])) {
    const claim = !retired.has(name.replace(/\.spare$/, "")) && claimIn(name);
    if (claim) claims.add(claim);
  }
  return claims;
}

/** Every registered batch, in the order of their IDs. */
export async function claimsIn(dir: string): Promise<string[]> {
  const names = await Promise.all(["waiting", "done", "spare"].map((state) => namesIn(`${dir}/${state}`)));
  return [...new Set(names.flat().flatMap((name) => claimIn(name) ?? []))].sort();
}

export const isNotOurFolder = (error: unknown) =>
  hasCode(error, "invalid") || (error as { code?: string }).code === "EACCES";

/**
 * A batch is in `waiting` until its ID has a final stamp, and in `done` from then on. A backup that runs meanwhile may
 * find it in neither, so it is also in `spare`, from its first sale and for good.
 */
export class Folder {
  hold?: FolderLock;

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

  async lock(signal?: AbortSignal): Promise<void> {
    this.hold = await lockFolder(this.dir, signal);
  }

  /** Sees that a batch's spare is as long as the file at a path. No sale depends on that. */
  async keepSpare(claim: string, path: string): Promise<void> {
    const spare = this.path("spare", claim);
    try {
      if (await lstat(spare).then(() => false, isMissing)) {
        await mkdir(`${this.dir}/spare`, { recursive: true, mode: 0o700 });
        await link(path, spare).catch(() => {}); // which saves writing twice, where the file system has links
      }
      await extend(spare, path);
    } catch (error) {
      console.warn(`a backup that is made while the office runs may miss a batch: ${(error as Error).message}`);
    }
  }

  /** The first of these copies may be claimed, since neither a power cut nor a restore can take its draws back. */
  async read(claim: string): Promise<Copy[]> {
    const { copies, files } = await this.copiesOf(claim, (await waitingIn(this.dir)).get(claim));
    if (copies.length > 0) await this.#keepTwin(copies[0].batch!, files.get(copies[0].path)!);
    return copies;
  }

  /** A batch's copies, of which the first has the most draws. It fails if there are only unreadable ones. */
  async copiesOf(claim: string, waiting: string[] = []): Promise<{ copies: Copy[]; files: Map<string, Uint8Array> }> {
    const { copies, files } = await this.#readCopies(claim, waiting);
    for (const { error } of copies) {
      if (error && !(error instanceof NoDraws)) console.warn(`a batch's file cannot be read whole: ${error.message}`);
    }
    copies.sort((a, b) => worth(b) - worth(a));
    if (!copies[0]?.error) return { copies, files };
    if (!copies[0].batch) throw copies[0].error;
    // The damaged one stays as well, since it may have been registered with its losses.
    const batch = copies.flatMap(({ batch }) => batch ?? []).reduce((joined, other) => joined.filledFrom(other));
    return { copies: [{ ...copies[0], batch }, ...copies], files };
  }

  /**
   * Gives a file the twin that a kill during its last write has denied it. A batch that is retired needs none, and one
   * that can get none is still claimed, or it would be void.
   */
  async #keepTwin({ claim, size }: Batch, file: Uint8Array): Promise<void> {
    const twin = twinOf(this.path("waiting", claim), size);
    for (const path of [this.path("done", claim), twin]) if (await lstat(path).catch(() => false)) return;
    if (await this.hasEnded(claim, size)) return;
    try {
      await this.make();
      await writeWhole(twin, file);
    } catch (error) {
      console.warn(`a restore before its stamp could destroy a batch: ${(error as Error).message}`);
    }
  }

  /** Whether its seller has ended a batch at so many draws. */
  async hasEnded(claim: string, size: number): Promise<boolean> {
    return !!(await lstat(lastTwinOf(this.path("waiting", claim), size)).catch(() => false));
  }

  /** It passes over files that are missing, or the same as an earlier one. */
  async #readCopies(claim: string, waiting: string[]): Promise<{ copies: Copy[]; files: Map<string, Uint8Array> }> {
    const [copies, retired]: [Copy[], string] = [[], this.path("done", claim)];
    const files = new Map<string, Uint8Array>();
    for (const path of [retired, ...waiting, this.path("spare", claim)]) {
      try {
        if (path !== retired) await sync(path); // or a power cut could take back lines that the claim counts
        const file = await readFile(path);
        if (![...files.values()].some((other) => file.equals(other))) files.set(path, file);
      } catch (error) {
        if (!isMissing(error)) copies.push({ path, error: error as Error });
      }
    }
    const heads = [...files.values()].map((file) => file.subarray(0, file.indexOf(10) + 1));
    for (const [path, file] of files) {
      const copy = this.#parse(claim, path, file);
      let { batch } = copy;
      // Its head may be damaged, and each draw's check shows whether another is the right one.
      for (const head of heads) batch ??= this.#parse(claim, path, concat(head, file.subarray(head.length))).batch;
      copies.push({ ...copy, batch });
    }
    return { copies, files };
  }

  #parse(claim: string, path: string, file: Uint8Array): Copy {
    try {
      const batch = within(path, () => Batch.read(this.organiser, this.chain, file));
      if (!batch) throw new NoDraws("malformed", `${path}: the file holds no draw of a batch`);
      if (batch.claim !== claim) throw malformed(`${path}: it holds another batch than its name says`);
      return { path, batch, error: batch.damage ? malformed(`${path}: ${batch.damage}`) : undefined };
    } catch (error) {
      return { path, error: error as Error };
    }
  }

  /**
   * It replaces no file. It makes a copy, since a restore that writes over the spare must not reach the retired one. It
   * may fail or be undone by a crash. A file serves as well where it is, and the next run tries again.
   */
  async retire(claim: string, path: string): Promise<void> {
    const retired = this.path("done", claim);
    try {
      if (await lstat(retired).then(() => false, isMissing)) {
        await this.keepSpare(claim, path);
        await writeWhole(retired, await readFile(path));
      }
      for (const other of (await waitingIn(this.dir)).get(claim) ?? []) await this.#drop(claim, other);
    } catch {
      // It stays where it is.
    }
  }

  /** Removes a file only if the retired copy begins with all of its bytes. */
  async #drop(claim: string, path: string): Promise<void> {
    const retired = this.path("done", claim);
    const [kept, file] = [await readFile(retired), await readFile(path)];
    if (!file.equals(kept.subarray(0, file.length))) return;
    for (const path of [retired, `${this.dir}/done`]) await sync(path);
    await rm(path);
  }

  path(state: "waiting" | "done" | "spare", claim: string): string {
    const end = state === "spare" ? ".spare" : ""; // so that a program which reads every .jsonl counts no sale twice
    return `${this.dir}/${state}/${idOf({ claim }).slice(0, 13)}-${claim.slice(8)}.jsonl${end}`;
  }
}
