// What an office has sold, and for which orders.
import { readFile } from "node:fs/promises";
import type { Chain } from "../beacon/chain.js";
import { MINUTE } from "../registry/id.js";
import { type Batch, linesOf } from "./batch.js";
import { blockTime, lookahead } from "./claims.js";
import { claimsIn, type Folder, isMissing, NoDraws, waitingIn } from "./folder.js";
import { codeOn } from "./query.js";
import { Sheet } from "./sheet.js";
import { lastSlip, readSheet, slipPath, slipsIn } from "./slip-files.js";
import type { Ticket } from "./ticket.js";

/** An office knows the orders of the last day on which it sold, but only those among so many of its newest sales. */
const [ORDERS_LIFE, MOST_ORDERS] = [24 * 60 * MINUTE, 1_000_000];
/** It cannot match within a string, where a quotation mark has a backslash before it. */
const ORDER_FIELD = /,"order":("(?:[^"\\]|\\.)*")/;

/** The file of some sales: a registered batch, or the name of a slip's. */
export interface Source {
  readonly claim?: string;
  readonly slip?: string;
}

/** A line of a file, counted from its first sale. */
export interface Line {
  readonly source: Source;
  readonly line: number;
}

/**
 * The line of a failed write that could not be taken back. The next office will find it or not, so only that one can
 * tell whether the order has a ticket.
 */
export const UNSURE = -1;

/** A ticket that an office has saved for a buyer, who may not have got or accepted it. */
export interface Sale {
  readonly order?: string;
  readonly ticket: Ticket;
}

export const ticketIn = async (draws: Batch | Sheet, part: number, key: CryptoKey): Promise<Ticket> =>
  draws instanceof Sheet ? draws.ticket(part) : draws.signed(part, key);

/** About when a batch's first ticket was sold, and by how much that may be out, or its last sale later. */
const begunAt = (chain: Chain, claim: string) => parseInt(claim.slice(0, 8), 16) * MINUTE - lookahead(chain);
const slack = (chain: Chain) => 2 * MINUTE + 64 * blockTime(chain);

/** The files that may have sales from a time on: the registered batches, and then the slips. */
async function sourcesIn(dir: string, chain: Chain, since: number): Promise<(Source & { begun: number })[]> {
  const batches = (await claimsIn(dir)).map((claim) => ({ claim, begun: begunAt(chain, claim) }));
  const slips = (await slipsIn(dir, since)).filter(({ isSold, closes }) => isSold && closes >= since);
  return [
    ...batches.filter(({ begun }) => begun >= since - slack(chain)),
    ...slips.map(({ file, closes }) => ({ slip: file, begun: closes })),
  ];
}

export async function* soldIn(folder: Folder, chain: Chain, key: CryptoKey, since: number): AsyncGenerator<Sale> {
  if (Number.isNaN(since)) throw new TypeError("a time is a Date");
  let fault: unknown;
  const read = async ({ claim, slip }: Source) => {
    if (slip) return readSheet(folder, chain, slip);
    const [best] = (await folder.copiesOf(claim!, (await waitingIn(folder.dir)).get(claim!))).copies;
    fault ??= best?.error;
    return best?.batch;
  };
  for (const source of await sourcesIn(folder.dir, chain, since)) {
    const draws = await read(source).catch((error) => void (fault ??= error instanceof NoDraws ? undefined : error));
    for (let part = 0; draws && part < draws.size; part++) {
      if (!(draws instanceof Sheet) && draws.isLost(part)) continue;
      const [order, ticket] = [draws.order(part), await ticketIn(draws, part, key)];
      if (+codeOn(chain.hash, ticket.ticket).closes >= since) yield { ...(order && { order }), ticket };
    }
  }
  if (fault) throw fault;
}

/** Knows which file has each order's ticket. The files are the record, so it can always be made again. */
export class Orders {
  /** From the oldest. */
  readonly #where = new Map<string, Line>();
  /** One iterator serves for good, since a new one would pass over all that has been deleted. */
  readonly #oldest = this.#where.keys();
  #reading?: Promise<void>;

  constructor(
    readonly folder: Folder,
    readonly chain: Chain,
  ) {}

  /** It first reads the folder. A file that cannot be read may hold any order, so it fails until that can. */
  async find(order: string): Promise<Line | undefined> {
    this.#reading ??= this.#recall().catch((error) => {
      this.#reading = undefined;
      throw error;
    });
    await this.#reading;
    return this.#where.get(order);
  }

  note(order: string | undefined, source: Source, line: number): void {
    if (order) this.#where.set(order, { source, line });
    if (this.#where.size > MOST_ORDERS) this.#where.delete(this.#oldest.next().value!);
  }

  async #recall(): Promise<void> {
    const [{ dir }, { chain }] = [this.folder, this];
    const [claim, slip] = [(await claimsIn(dir)).at(-1), await lastSlip(dir, ({ isSold }) => isSold)];
    const newest = Math.max(claim ? begunAt(chain, claim) : 0, slip?.closes ?? 0);
    const sources = (await sourcesIn(dir, chain, newest - ORDERS_LIFE - slack(chain))).sort(
      (a, b) => b.begun - a.begun,
    );
    const [found, waiting] = [[] as string[][], await waitingIn(dir)];
    for (let count = 0; found.length < sources.length && count < MOST_ORDERS; count += found.at(-1)!.length) {
      found.push(await this.#ordersIn(sources[found.length], waiting));
    }
    while (found.length > 0) found.pop()!.forEach((order, line) => this.note(order, sources[found.length], line));
  }

  /** Each line's order, which may be empty. It checks no plan, so damage to one hides no order. */
  async #ordersIn({ claim, slip }: Source, waiting: Map<string, string[]>): Promise<string[]> {
    const { folder } = this;
    const paths = claim
      ? [...(waiting.get(claim) ?? []), folder.path("done", claim), folder.path("spare", claim)]
      : [slipPath(folder.dir, slip!)];
    let whole: Uint8Array = new Uint8Array(); // the longest copy
    for (const path of paths) {
      const file = await readFile(path).catch((error) => (isMissing(error) ? whole : Promise.reject(error)));
      if (file.length > whole.length) whole = file;
    }
    // A line that a crash has cut short was never sold.
    return [...linesOf(whole)].slice(1).map((line) => {
      try {
        return line.endsWith("\n") ? (JSON.parse(ORDER_FIELD.exec(line)?.[1] ?? '""') as string) : "";
      } catch {
        return ""; // the damage is in the order itself
      }
    });
  }
}
