// How a client keeps its chain's lineage up to date: SPEC.md, section 11.
import type { Chain } from "../beacon/chain.js";
import { readHandover } from "../beacon/handover.js";
import type { Lineage } from "../beacon/lineage.js";
import { check, hasCode, invalid, TallyglassError } from "../errors.js";
import { nextTask } from "../steps.js";
import { tooSlow } from "./http.js";
import { type Page, Pager } from "./pager.js";
import type { Get } from "./servers.js";

/** For how many milliseconds a server may go on with handovers that the client has already. */
const NEWS_LIMIT = 10_000;

/** How often a server that names no total is asked. Its URL may stand for several mirrors, which answer in turn. */
const TURNS = 3;

/** How far one server's lineage has been taken. */
export interface Witness {
  /** The newest handover that it has shown in a hearing, or else that the client had from its caller. */
  agreed: number;
  /** How many of its pages are being checked, and when one last taught something. */
  checking: number;
  taughtAt: number;
}

/** What is wanted of a server's lineage. All but the first are for a hearing. */
interface Fetching {
  /** Whether the handovers' changes are wanted too. */
  changes?: boolean;
  witness?: Witness;
  now?: () => number;
  /** The first request asks for their pins. */
  heights?: number[];
  onPins?: (pins: readonly string[]) => void;
}

export class Handovers {
  readonly lineage: Lineage;

  constructor(chain: Chain) {
    this.lineage = chain.lineage;
  }

  /** Takes a server's lineage, and refuses the server if it is catching up, and so may lack the newest handovers. */
  async takeWhole(get: Get): Promise<void> {
    if ((await this.fetch(get, { changes: true })) < Infinity) return;
    throw new TallyglassError("unavailable", "it does not know whether its lineage is complete");
  }

  /** Runs a check of a server's answer. If that needs more of the lineage, the same server must give it. */
  async following<T>(get: Get, verify: () => T, { changes = false } = {}): Promise<T> {
    for (let asked = 0, total = Infinity; ; asked++) {
      try {
        this.lineage.throwIfLacksRequired();
        return verify();
      } catch (error) {
        if (!hasCode(error, "unknown") || total < Infinity || asked === TURNS) throw error;
      }
      total = await this.fetch(get, { changes });
    }
  }

  /** Takes all that a server has and we lack. Returns its total, or Infinity if it names none and so may lack some. */
  async fetch(get: Get, how: Fetching): Promise<number> {
    if (!this.lineage.lacksRequired) return this.#fetchInto(this.lineage, get, how);
    // Nothing is kept from a lineage without that committee. It may be a forgery, and would shut out the true one.
    const trial = this.lineage.copy();
    const total = await this.#fetchInto(trial, get, how).catch((error) => {
      this.lineage.throwIfConflict();
      if (!trial.lacksRequired) throw error;
      throw hasCode(error, "conflict") ? invalid("its lineage contradicts itself") : error;
    });
    await this.#keep(trial);
    return total;
  }

  /** Takes what a trial has learned, if that includes the required committee. */
  async #keep(trial: Lineage): Promise<void> {
    if (trial.lacksRequired) return;
    for (const { brief, full } of trial.handovers) {
      await nextTask();
      this.lineage.take(readHandover(full ?? brief), { checkCertificate: false, trusted: this.lineage.required });
    }
  }

  /**
   * This asks for the last handover that both have too, since a server that
   * disagrees on any handover disagrees on that one. Each step back is taken only once, so no server can make this loop.
   *
   * A hearing goes by the handover on which the server last agreed. The client's newest may be a forger's. Asked for that
   * one, an honest server would have to be asked again, and would have only half its time.
   */
  async #fetchInto(lineage: Lineage, get: Get, how: Fetching): Promise<number> {
    const { committees, rosters } = lineage;
    const from = Math.max(
      1,
      Math.min((how.changes ? rosters : committees).length - 1, how.witness?.agreed ?? Infinity),
    );
    try {
      const { total, has } = await this.#fetchFrom(lineage, from, get, how);
      if (has > 0 && has < from) await this.#fetchFrom(lineage, has, get, how);
      return total;
    } catch (error) {
      if (!hasCode(error, "unknown") || from === 1) throw error;
      return (await this.#fetchFrom(lineage, 1, get, how)).total; // its lineage left ours earlier
    }
  }

  /** `has` is the server's total, or 1 if it names none and has no handover from `first` on. */
  async #fetchFrom(lineage: Lineage, first: number, get: Get, how: Fetching): Promise<{ total: number; has: number }> {
    const { witness = { agreed: 0, checking: 0, taughtAt: 0 }, now = () => 0 } = how;
    const pager = new Pager(get);
    for (let next = first, taught = performance.now(); ;) {
      // Otherwise a server could give each known handover by itself, and slowly.
      if (performance.now() - taught > NEWS_LIMIT) throw tooSlow();
      const held = lineage.committees.length + lineage.rosters.length;
      const wantsPins = Boolean(how.heights?.length);
      const { handovers, total, pins = [] } = await page(pager, next, how);
      const isExport = pins.length > 0 && !wantsPins; // which is never up to date
      witness.checking++;
      try {
        for (const text of handovers) {
          await nextTask();
          // Another server has led to the required committee, and may have hidden what came after. So this one goes on,
          // but with the client's own lineage, since a forger could make a trial last for ever.
          if (lineage !== this.lineage && !this.lineage.lacksRequired) {
            await this.#keep(lineage);
            lineage = this.lineage;
          }
          // Every server sends the whole lineage, with certificates of its own, and one check of each is enough.
          const handover = readHandover(text);
          const known = lineage.committees.length;
          const number = lineage.numberIfKnown(handover) ?? lineage.take(handover, { trusted: lineage.required });
          if (number === 1 && next === first) next = first = 1; // an export's file is the same for every query
          check(number === next, `it sent another handover in place of number ${next}`);
          if (lineage.committees.length > known) witness.taughtAt = now();
          witness.agreed = Math.max(witness.agreed, next++);
        }
      } finally {
        witness.checking--;
      }
      const has = total === Infinity && next === first ? 1 : total;
      if (handovers.length === 0 || next > total) return { total: isExport ? Infinity : total, has };
      if (lineage.committees.length + lineage.rosters.length > held) taught = performance.now();
    }
  }
}

async function page(pager: Pager, from: number, how: Fetching): Promise<Page> {
  const { heights = [] } = how;
  how.heights = [];
  const query = (how.changes ? "&changes=true" : "") + (heights.length > 0 ? `&heights=${heights.join(",")}` : "");
  try {
    const answer = await pager.fetch(from, query);
    if (heights.length > 0) how.onPins?.(answer.pins ?? []);
    return answer;
  } catch (error) {
    // A mirror that has no pins can still show a handover.
    if (heights.length > 0 && (error as TallyglassError).status === 400) return page(pager, from, how);
    throw error;
  }
}
