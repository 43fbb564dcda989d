import { MAX_HANDOVER, readAnswer, readHandover } from "../beacon/handover.js";
import { toHex } from "../bytes.js";
import type { TallyglassError } from "../errors.js";
import { int, object, parse } from "../json.js";
import type { Get } from "./servers.js";

const [MAX_ANSWER, MAX_INDEX] = [2 << 20, 128];
const FILES_AT_ONCE = 4;

const indexShape = object<Record<string, number>>({ first_tile: int, last_tile: int, handovers: int });

export type Page = ReturnType<typeof readAnswer>;

/**
 * Reads one server's lineage. An export gives all of that whatever is asked, which can be too long for one answer.
 * Its pages are then made from the files of single handovers.
 */
export class Pager {
  /** How many handovers such an export has. */
  #total?: number;

  constructor(readonly get: Get) {}

  async fetch(from: number, query: string): Promise<Page> {
    if (this.#total !== undefined) return this.#fromFiles(from, this.#total);
    try {
      return readAnswer(await this.get(`/v1/lineage?from=${from}${query}`, MAX_ANSWER));
    } catch (error) {
      if (!(error as TallyglassError).isTooLong) throw error;
      this.#total = await this.#count().catch<never>(() => Promise.reject(error));
      return this.#fromFiles(from, this.#total);
    }
  }

  async #count(): Promise<number> {
    return indexShape(parse(await this.get("/v1/export", MAX_INDEX)), "index").handovers;
  }

  /** The empty pin says that it confirms nothing, like the whole. */
  async #fromFiles(from: number, total: number): Promise<Page> {
    const files = Array.from({ length: Math.min(FILES_AT_ONCE, total - from + 1) }, (_, i) =>
      this.get(`/v1/handovers/${from + i}`, MAX_HANDOVER),
    );
    return { handovers: (await Promise.all(files)).map((file) => readHandover(toHex(file)).brief), total, pins: [""] };
  }
}
