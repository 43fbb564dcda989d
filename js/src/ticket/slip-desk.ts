// The part of an office that sells postmarked tickets.
import { rm } from "node:fs/promises";
import type { Chain } from "../beacon/chain.js";
import { fromHex } from "../bytes.js";
import type { Client } from "../client/client.js";
import { orAbort, sleep } from "../client/http.js";
import { SlipUsed } from "../client/postmarks.js";
import { check, TallyglassError } from "../errors.js";
import type { Place } from "../registry/code.js";
import { firstAfter } from "../secrecy.js";
import type { Folder } from "./folder.js";
import { busy, type Pulse, SILENCE, stalled } from "./guards.js";
import { NOT_OURS } from "./held.js";
import type { Orders } from "./orders.js";
import { type Entry, makeEntry, Sheet } from "./sheet.js";
import { slipCloses } from "./slip.js";
import * as files from "./slip-files.js";
import type { Ticket, TicketPlan } from "./ticket.js";

/** A slip is cut three seconds before it closes. The last of them is its buyers', however long the postmark takes. */
const [LEAD, BUYER_TIME] = [3000, 1000];
/** How late a cut may be, so that the plans of a slip that has missed catch the very next. */
const LATE_CUT = 250;
/** It bounds the queue, and so the time to save a slip. No office can have a number above round·MOST_ON_SLIP. */
const MOST_ON_SLIP = 1 << 16;

/** A plan on its way to a slip. */
interface Waiting {
  readonly entry: Entry;
  readonly giveUp: number;
  sell(sheet: Sheet, position: number): void;
  refuse(error: unknown): void;
}

class NoPostmark extends TallyglassError {}

/** The first round whose slip can still be cut, and closes after the last one's. */
function nextSlip(chain: Chain, last: number, now: number): number {
  return firstAfter(chain, Math.floor(Math.max(last, now + LEAD - LATE_CUT) / 1000) * 1000 + 999);
}

export class SlipDesk {
  readonly counts = { slips: 0, missed: 0 };
  #queue: Waiting[] = [];
  #wake?: () => void;
  #closed?: unknown;
  /** Where the slips have got to, once the folder has been read. */
  #last?: { closes: number; end: number };
  /** Slips in a row whose numbers were said to be used. */
  #refused = 0;
  /** By the names of their files. */
  readonly #sheets = new Map<string, { sheet: Promise<Sheet>; ready?: Sheet; used: number }>();

  constructor(
    readonly client: Client,
    readonly folder: Folder,
    readonly pulse: Pulse,
    readonly orders: Orders,
  ) {}

  async sell(plan: TicketPlan, order?: string): Promise<Ticket> {
    if (this.#queue.length >= MOST_ON_SLIP) throw busy("too many plans are waiting for a slip");
    const entry = makeEntry(this.client.chain, plan, order);
    const [sheet, position] = await new Promise<[Sheet, number]>((resolve, refuse) => {
      this.#queue.push({ entry, giveUp: Date.now() + SILENCE, sell: (...sold) => resolve(sold), refuse });
      this.#wake?.();
    });
    const ticket = sheet.ticket(position);
    if (Date.now() >= +sheet.place.closes) throw stalled(); // the disk, or the whole process, may stand still for any time
    return ticket;
  }

  /** It has one slip under way at a time, so that members see the numbers rise. */
  async run(signal: AbortSignal): Promise<void> {
    try {
      for (;;) {
        if (this.#queue.length === 0) await orAbort(new Promise<void>((wake) => (this.#wake = wake)), signal);
        await this.#cut(signal);
        signal.throwIfAborted();
      }
    } finally {
      this.#closed = signal.reason;
      for (const { refuse } of this.#queue.splice(0)) refuse(this.#closed);
    }
  }

  async #cut(signal: AbortSignal): Promise<void> {
    let waiting: Waiting[] | undefined;
    try {
      this.#last ??= await this.#readLast();
      const round = await this.#awaitCut(signal);
      await this.pulse.check(); // a slip from a clock that has jumped ahead would bar all rounds until its own
      waiting = this.#queue.splice(0, MOST_ON_SLIP);
      const sheet = await this.#sellSlip(
        round,
        waiting.map(({ entry }) => entry),
        signal,
      );
      waiting.forEach(({ sell }, position) => sell(sheet, position));
    } catch (error) {
      const moved: Waiting[] = [];
      for (const one of waiting ?? this.#queue.splice(0)) {
        // Nobody has its code, or can know its value.
        if (error instanceof NoPostmark && Date.now() < one.giveUp) moved.push(one);
        else one.refuse(error);
      }
      this.#queue = moved.concat(this.#queue);
    }
  }

  /** It goes on from the last slip that an earlier run saved, whether or not that was sent or sold. */
  async #readLast(): Promise<{ closes: number; end: number }> {
    const last = await files.lastSlip(this.folder.dir);
    if (!last) return { closes: 0, end: 0 };
    await files.syncNames(this.folder.dir, last.file); // or a power cut could take it back
    await files.readSheet(this.folder, this.client.chain, last.file).catch((error) => {
      if (error instanceof files.OtherSheet) throw error;
    });
    return last;
  }

  async #awaitCut(signal: AbortSignal): Promise<number> {
    for (const { chain } = this.client; ;) {
      signal.throwIfAborted();
      const round = nextSlip(chain, this.#last!.closes, Date.now());
      const left = slipCloses(chain, round) - LEAD - Date.now();
      if (left <= 0) return round;
      await sleep(left, signal);
    }
  }

  /**
   * Saves a slip before it leaves, so that its numbers are never used again. It saves the postmark before a ticket
   * leaves. So a crash between the two has sold nothing, and one after both has sold all.
   */
  async #sellSlip(round: number, entries: Entry[], signal: AbortSignal): Promise<Sheet> {
    const { folder } = this;
    let first = this.#last!.end;
    // Once is no sign, since a crashed run may have used the round.
    if (this.#refused >= 2) {
      [first, this.#refused] = [Math.max(first, round * MOST_ON_SLIP), 0];
      console.warn(
        "the key has used numbers that the folder lacks, so the office leaves a gap; see that no other has it",
      );
    }
    const sheet = new Sheet(this.client.chain, { organiser: folder.organiser.key, round, first }, entries);
    const [unsold, sold] = [files.UNSOLD, files.SOLD].map((suffix) => files.stemOf(sheet) + suffix);
    await files.saveSheet(folder, unsold, sheet);
    this.#last = { closes: +sheet.place.closes, end: first + sheet.size };
    sheet.postmark = await this.#postmark(sheet, signal);
    await files.saveSheet(folder, sold, sheet);
    await rm(files.slipPath(folder.dir, unsold)).catch(() => {}); // readers pass over it
    this.#sheets.set(sold, { sheet: Promise.resolve(sheet), ready: sheet, used: Date.now() });
    const source = { slip: sold };
    entries.forEach(({ order }, line) => this.orders.note(order, source, line));
    return sheet;
  }

  async #postmark({ slip, place }: Sheet, signal: AbortSignal): Promise<string> {
    const [by, end] = [+place.closes - BUYER_TIME, new AbortController()];
    const timer = setTimeout(() => end.abort(), by - Date.now());
    this.counts.slips++;
    try {
      const signature = this.folder.organiser.signHash(fromHex(place.slip!));
      const postmark = await orAbort(this.client.postmark(slip, signature, end.signal), signal);
      if (Date.now() > by) throw new Error("it came too late");
      this.#refused = 0;
      return postmark;
    } catch (error) {
      signal.throwIfAborted();
      this.#refused = error instanceof SlipUsed ? this.#refused + 1 : 0;
      this.counts.missed++;
      throw new NoPostmark("unavailable", busy(`its slips get no postmark: ${(error as Error).message}`).message);
    } finally {
      clearTimeout(timer);
      end.abort();
    }
  }

  /** Reads a sold slip from the folder, unless it is in memory. */
  sheetIn(file: string): Promise<Sheet> {
    const read = async (): Promise<Sheet> => {
      const sheet = await files.readSheet(this.folder, this.client.chain, file);
      await files.syncNames(this.folder.dir, file); // its writer may have been killed before the name was on the disk
      return (held.ready = sheet);
    };
    const held = this.#sheets.get(file) ?? { sheet: read(), ready: undefined as Sheet | undefined, used: 0 };
    this.#sheets.set(file, Object.assign(held, { used: Date.now() }));
    held.sheet.catch(() => this.#sheets.delete(file));
    return held.sheet;
  }

  /** The ticket that was sold under a code. */
  async ticketAt(place: Place): Promise<Ticket> {
    if (this.#closed) throw this.#closed;
    const { closes, part } = place;
    const fits = (name: files.SlipName) =>
      name.isSold && name.closes === +closes && name.first <= part && part < name.end;
    const file =
      [...this.#sheets].find(([, { ready }]) => ready?.has(place))?.[0] ??
      (await files.slipsOf(this.folder.dir, files.hourOf(+closes))).find(fits)?.file;
    const sheet = file === undefined ? undefined : await this.sheetIn(file);
    check(sheet?.has(place), NOT_OURS);
    return sheet!.ticket(part - sheet!.slip.first);
  }

  /** Drops from memory the sheets that have not been used since a time. */
  forget(since: number): void {
    for (const [file, { used }] of this.#sheets) if (used < since) this.#sheets.delete(file);
  }
}
