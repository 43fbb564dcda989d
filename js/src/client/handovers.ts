// How a client keeps its chain's lineage up to date: SPEC.md, section 11.
import { certifier } from "../beacon/certificates.js";
import type { Chain } from "../beacon/chain.js";
import { type Handover, readHandover } from "../beacon/handover.js";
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
  /** Hears that a server's lineage has been taken to its end. */
  onWhole?: () => void;
  /** Batches are taken one at a time, so that only the first server to send a handover pays for its check. */
  #taking: Promise<unknown> = Promise.resolve();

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
    for (let next = first, lessons = 0, taught = performance.now(); ;) {
      // Otherwise a server could give each known handover by itself, and slowly.
      if (performance.now() - taught > NEWS_LIMIT) throw tooSlow();
      const held = lineage.knowledge;
      const wantsPins = Boolean(how.heights?.length);
      const { handovers, total, pins = [] } = await page(pager, next, how);
      const isExport = pins.length > 0 && !wantsPins; // which is never up to date
      witness.checking++;
      try {
        for (let at = 0; at < handovers.length;) {
          await nextTask();
          // Another server has led to the required committee, and may have hidden what came after. So this one goes on,
          // but with the client's own lineage, since a forger could make a trial last for ever.
          if (lineage !== this.lineage && !this.lineage.lacksRequired) {
            await this.#keep(lineage);
            lineage = this.lineage;
          }
          // Batches double, so that a false handover wastes no more work than the true ones before it have taken.
          const texts = handovers.slice(at, at + certifier.most);
          at += await this.#takeBatch(lineage, texts, lessons + 1, (number, isNews, isLesson) => {
            if (isLesson) lessons++;
            if (number === 1 && next === first) next = first = 1; // an export's file is the same for every query
            check(number === next, `it sent another handover in place of number ${next}`);
            if (isNews) witness.taughtAt = now();
            witness.agreed = Math.max(witness.agreed, next++);
          });
        }
        if (next > total || handovers.length === 0) this.onWhole?.();
      } finally {
        witness.checking--;
      }
      const has = total === Infinity && next === first ? 1 : total;
      if (handovers.length === 0 || next > total) return { total: isExport ? Infinity : total, has };
      if (lineage.knowledge > held) taught = performance.now();
    }
  }

  /**
   * Takes some handovers, of which at most so many need a check, and returns how many it has taken. If their batch
   * fails they are checked singly, so that the false one is refused by itself, and those before it are kept.
   */
  #takeBatch(lineage: Lineage, texts: string[], most: number, onTaken: OnTaken): Promise<number> {
    const take = async () => {
      const batch = readBatch(lineage, texts, most);
      const { signed, successors } = lineage.foresee(batch);
      const passed = signed.length > 1 && (await certifier.allSigned(signed));
      for (const handover of batch) {
        // Every server sends the whole lineage, with certificates of its own, and one check of each is enough.
        const known = lineage.numberIfKnown(handover);
        const successor = passed ? successors.get(handover) : undefined;
        if (known === undefined && !successor && handover !== batch[0]) await nextTask();
        const { length } = lineage.committees;
        const number = known ?? lineage.take(handover, { trusted: lineage.required, successor });
        onTaken(number, lineage.committees.length > length, known === undefined);
      }
      return batch.length;
    };
    return (this.#taking = this.#taking.then(take, take));
  }
}

/** isNews says that the committee is new, and isLesson that at least its changes are. */
type OnTaken = (number: number, isNews: boolean, isLesson: boolean) => void;

/** A batch ends before a malformed handover, unless that is its first. */
function readBatch(lineage: Lineage, texts: readonly string[], most: number): Handover[] {
  const batch: Handover[] = [];
  try {
    for (let unknown = 0; batch.length < texts.length && unknown < most;) {
      batch.push(readHandover(texts[batch.length]));
      if (lineage.numberIfKnown(batch.at(-1)!) === undefined) unknown++;
    }
  } catch (error) {
    if (batch.length === 0) throw error;
  }
  return batch;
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
