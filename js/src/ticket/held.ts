// One ID's draws, on their way from the first sale to the stamp.
import type { Client } from "../client/client.js";
import { orAbort, sleep } from "../client/http.js";
import { hasCode, invalid, TallyglassError } from "../errors.js";
import type { Claim } from "../registry/claim.js";
import { codeText, type Place } from "../registry/code.js";
import type { Stamp } from "../registry/stamp.js";
import type { Batch } from "./batch.js";
import type { Checker } from "./checker.js";
import { blockTime } from "./claims.js";
import type { BatchFile } from "./file.js";
import type { Copy, Folder } from "./folder.js";
import type { Ticket } from "./ticket.js";

export const NOT_OURS = "the office did not give this ticket out";
const INCOMPLETE = "the file lacks draws that its batch was registered with; put a whole copy from a backup in waiting";
/** For how many blocks a claim is not sent, once a stamp has been seen that is not confirmed. */
const REST = 32;

const withheld = (why: string) => new TallyglassError("withheld", `the ticket is withheld: its organiser ${why}`);

/** The draws that a stamp's claim holds, from the first copy that has them all. */
export function registeredIn(copies: Copy[], claim: Claim): { path: string; draws: Batch } | Error {
  for (const { path, batch } of copies) {
    const draws = batch?.registered(claim);
    if (draws) return { path, draws };
  }
  return new Error(`${copies[0].path}: ${INCOMPLETE}`);
}

export class Held {
  /** It settles once paths may leave. */
  readonly provable: Promise<void>;
  readonly stamped: Promise<void>;
  /** Whether some mirror has shown a final stamp, which may not be confirmed yet. */
  isSeen = false;
  overdue = Infinity;
  /** When it was last used. A batch with no stamp yet has no such time, and stays. */
  used?: number;
  /** All that have been saved, or are being, whether or not the stamp holds them. */
  draws?: Batch;
  #file?: BatchFile;
  #release!: () => void;
  #stamp!: () => void;
  /** The draws whose paths leave, or why there are none. */
  #draws?: Batch | Error;

  constructor(
    readonly claim: string,
    readonly copies: Copy[] = [],
    /** When its claim may be sent, which in a copy of a folder is never. */
    readonly turn = 0,
  ) {
    this.draws = copies[0]?.batch;
    this.provable = new Promise((resolve) => (this.#release = resolve));
    this.stamped = new Promise((resolve) => (this.#stamp = resolve));
  }

  /** Paths may leave before the stamp only if the file holds exactly these draws. */
  cut(file: BatchFile, batch: Batch, isExact: boolean): void {
    batch.cut();
    this.copies.push({ path: file.path, batch });
    this.#file = file;
    this.#draws = batch;
    if (isExact) this.#release();
  }

  settle(draws: Batch | Error): void {
    [this.#draws, this.used] = [draws, Date.now()];
    this.#release();
    this.#stamp();
  }

  prove(place: Place): Ticket {
    const draws = this.#draws!;
    if (draws instanceof Error) throw draws;
    const ticket = place.part < draws.size ? draws.proved(place.part) : undefined;
    if (ticket?.ticket === codeText(place)) {
      this.used &&= Date.now(); // only now, or a caller who kept asking would keep a mended file from being read
      return ticket;
    }
    if (this.copies.some(({ batch }) => batch?.has(place))) throw withheld("registered a claim that leaves it out");
    throw this.copies.find(({ error }) => error)?.error ?? invalid(NOT_OURS);
  }

  /** Lets the stamp decide which of the copies counts, and how much of it. */
  async register(checker: Checker, folder: Folder, signal: AbortSignal): Promise<void> {
    // With a long lookahead the sender has the stamp first, and with a short one the checker does.
    const found = checker.finalParts(this, signal).then(({ stamp }) => stamp);
    const send = () =>
      this.#send(checker.client, signal).catch((error) => {
        if (hasCode(error, "void") || hasCode(error, "taken")) return found;
        throw error;
      });
    const { claim } = await Promise.race([this.turn === Infinity ? found : send(), found]).finally(() =>
      this.#file?.mend(),
    );
    const [best] = this.copies;
    if (!claim) {
      this.settle(withheld("did not register it in time"));
      return folder.retire(this.claim, best.path);
    }
    const whole = registeredIn(this.copies, claim);
    if (whole instanceof Error) {
      console.warn(`a batch can give no receipts: ${whole.message}`);
      throw whole;
    } else if (claim.count < best.batch!.size) {
      console.warn(`${best.path} was registered without its last draws; see that no copy of the folder has taken over`);
    }
    this.settle(whole.draws);
    return folder.retire(this.claim, whole.path);
  }

  /** It rests while a stamp awaits its confirmations, which may take days. It then sends again, in case that was forged. */
  async #send(client: Client, signal: AbortSignal): Promise<Stamp> {
    if (this.turn > Date.now()) await sleep(this.turn - Date.now(), signal);
    const [signed, block] = [this.copies[0].batch!.cut(), blockTime(client.chain)];
    for (;;) {
      const end = new AbortController();
      let timer: ReturnType<typeof setTimeout> | undefined;
      const onSighted = () => {
        this.isSeen = true;
        timer ??= setTimeout(() => end.abort(), block);
      };
      try {
        return await orAbort(client.register(signed, { signal: end.signal, onSighted }), signal);
      } catch (error) {
        if (!end.signal.aborted) throw error;
      } finally {
        clearTimeout(timer);
        end.abort();
      }
      await sleep(REST * block, signal);
    }
  }
}
