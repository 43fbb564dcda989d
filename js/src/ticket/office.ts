// Giving out tickets in batches, in Node.
import { lock } from "proper-lockfile";
import type { Chain } from "../beacon/chain.js";
import type { CallOptions, Client } from "../client/client.js";
import { orAbort, sleep } from "../client/http.js";
import type { Organiser } from "../draw/organiser.js";
import type { Draw } from "../draw/plan.js";
import type { Entrants } from "../draw/receipt.js";
import { check, hasCode, TallyglassError } from "../errors.js";
import { codeText } from "../registry/code.js";
import { Batch } from "./batch.js";
import { Checker } from "./checker.js";
import { Folder } from "./folder.js";
import { codeOn } from "./parts.js";
import { makeTicketPlan, type Ticket } from "./ticket.js";
import { blockTime, closingGap, lookahead, MAX_BATCH } from "./claims.js";

/** How many seconds a ticket has to reach its buyer, unless its closing second is chosen. */
const LEAST_NOTICE = 5;
/** How long before a block is begun its batch is cut. The claim goes to a mirror, and on to a member. */
const TRAVEL = 1000;
/**
 * How many of an office's claims may await their stamps before it cuts no more. A stamp takes two blocks, so that is one
 * claim a block in health. When blocks are full, batches grow and the backlog does not. Full batches cannot grow.
 */
const [MOST_UNSTAMPED, MOST_UNSTAMPED_FULL] = [2, 6];
/** How long a registered batch stays after it was last used. Its file serves from then on. */
const KEPT_IN_MEMORY = 60_000;

const NOT_OURS = "the office did not give this ticket out";

/** When the next batch is to be cut, and the first round of the block that it is for. */
function nextCut(chain: Chain, now: number): { at: number; round: number } {
  const [{ period }, block] = [chain, blockTime(chain)];
  const ahead = Math.max(Math.ceil(lookahead(chain) / period) * period, block + period) + Math.min(TRAVEL, block / 2);
  const rounds = block / period;
  const round = Math.ceil(chain.roundAt(now + ahead) / rounds) * rounds + 1;
  return { at: +chain.due(round) - ahead, round };
}

interface Held {
  /** It settles once the batch is cut, and its tickets have paths. */
  readonly cut: Promise<Batch | undefined>;
  /** When it was last used. A batch with no stamp yet has no such time, and stays. */
  used?: number;
}

/**
 * Gives out one organiser's tickets, puts their plans in batches, and registers each batch with one claim. A ticket has
 * one result. If that is slow to come, wait: a second ticket would let whoever holds both choose between two results.
 */
export class Office {
  readonly #client: Client;
  readonly #checker: Checker;
  readonly #folder: Folder;
  readonly #key: CryptoKey;
  readonly #held = new Map<string, Held>();
  /** How to end the work for each claim that has no stamp yet. */
  readonly #unstamped = new Map<AbortController, Promise<void>>();
  readonly #life = new AbortController();
  #open?: { batch: Batch; release: (batch?: Batch) => void };
  #unlock?: () => Promise<void>;

  private constructor(client: Client, folder: Folder, key: CryptoKey) {
    [this.#client, this.#checker, this.#folder, this.#key] = [client, new Checker(client), folder, key];
  }

  /**
   * Starts an office that keeps its batches in a folder, which no other may use meanwhile. It registers those that an
   * earlier run has left. Keep the folder for as long as you owe receipts: only it can give their paths.
   */
  static async open(client: Client, organiser: Organiser, dir: string, options: CallOptions = {}): Promise<Office> {
    if (!dir) throw new TypeError("an office needs a folder for its batches");
    await client.lookahead(options); // a motion may have changed it, and with it the time to cut
    const folder = new Folder(dir, organiser, client.chain.hash);
    const office = new Office(client, folder, await organiser.platformKey());
    await folder.make();
    office.#unlock = await lock(dir, {
      lockfilePath: `${dir}/lock`,
      retries: { retries: 12, factor: 1 }, // the lock of a run that has crashed lapses in 10 s
      onCompromised: () => void office.close(),
    });
    try {
      for (const batch of await folder.waiting()) {
        office.#begin(batch);
        office.#cut();
      }
    } catch (error) {
      await office.close();
      throw error;
    }
    office.#keepTime().catch(() => {}); // it ends only when the office is closed
    return office;
  }

  /** Stops the office at once. Tickets whose batch is not registered yet need the folder to be opened again. */
  async close(): Promise<void> {
    const closed = new TallyglassError("unavailable", "the office is closed");
    for (const end of [this.#life, ...this.#unstamped.keys()]) end.abort(closed);
    this.#checker.abort(closed);
    this.#open?.release();
    await Promise.allSettled([...this.#unstamped.values(), this.#open && this.#folder.save(this.#open.batch)]);
    await this.#unlock?.().catch(() => {}); // it may be released or lost already
  }

  /**
   * Gives the signed ticket for a plan, once that is on the disk. Calls at the same time share one write. Unless
   * `closes` names a whole second, the ticket closes as late as costs no time, and in 5 s at the soonest.
   */
  async submit({ closes, ...draw }: Draw & { closes?: Date }): Promise<Ticket> {
    this.#life.signal.throwIfAborted();
    const [{ chain }, now] = [this.#client, Date.now()];
    const free = +chain.due(nextCut(chain, now).round) - closingGap(chain);
    const second = closes ? +closes / 1000 : Math.floor(Math.max(free / 1000, now / 1000 + LEAST_NOTICE + 1));
    check(Number.isInteger(second) && 1000 * second < Date.UTC(10000), "a ticket closes at a whole second");
    if (1000 * second <= now) throw new TallyglassError("too-late", "the ticket's closing second has passed");
    const plan = makeTicketPlan(chain, draw);
    if (this.#open?.batch.size === MAX_BATCH) {
      const isBusy = this.#unstamped.size >= MOST_UNSTAMPED_FULL;
      if (isBusy) throw new TallyglassError("unavailable", "too many draws are waiting for a block");
      this.#cut();
    }
    const batch = this.#open?.batch ?? this.#begin(Batch.start(this.#folder.organiser, chain, now));
    const part = batch.add(plan, second);
    await this.#folder.save(batch);
    this.#life.signal.throwIfAborted(); // an office that has taken the folder over may have cut the batch sooner
    return batch.signed(part, this.#key);
  }

  /**
   * Waits until a ticket's batch is cut, and gives the ticket with its path. Whoever has that needs nothing more from
   * the organiser, so send it to the player before the round.
   */
  async prove(code: string, { signal }: CallOptions = {}): Promise<Ticket> {
    const place = codeOn(this.#client.chain.hash, code);
    const held = this.#held.get(place.claim) ?? this.#recall(place.claim);
    held.used &&= Date.now();
    const batch = await orAbort(held.cut, signal);
    this.#life.signal.throwIfAborted();
    check(batch && place.part < batch.size, NOT_OURS);
    const ticket = batch.proved(place.part);
    check(ticket.ticket === codeText(place), NOT_OURS);
    return ticket;
  }

  /**
   * Waits for the round of a ticket that this folder has given out, and gives its receipt: the ticket with its path and
   * its verified result. Any call gives the same result. It fails as `withheld` if there will never be one.
   */
  async result(code: string, { entrants, signal }: CallOptions & { entrants?: Entrants } = {}): Promise<Ticket> {
    const ticket = await this.prove(code, { signal });
    const { result, why } = await this.#checker.wait({ code, ticket, entrants }, { signal });
    if (!result) throw new TallyglassError("withheld", `the ticket is withheld: ${why}`);
    return { ...ticket, result };
  }

  #recall(claim: string): Held {
    const held = { cut: this.#folder.retired(claim), used: Date.now() };
    this.#held.set(claim, held);
    held.cut.then((batch) => batch?.cut()).catch(() => this.#held.delete(claim));
    return held;
  }

  #begin(batch: Batch): Batch {
    this.#held.set(batch.claim, { cut: new Promise((release) => (this.#open = { batch, release })) });
    return batch;
  }

  /** Cuts a batch just before each block is begun. An earlier cut would get its draws no sooner a round. */
  async #keepTime(): Promise<never> {
    for (;;) {
      await sleep(nextCut(this.#client.chain, Date.now()).at + 1 - Date.now(), this.#life.signal);
      if (this.#unstamped.size < MOST_UNSTAMPED) this.#cut();
      for (const [claim, { used }] of this.#held) {
        if (used && Date.now() - used > KEPT_IN_MEMORY) this.#held.delete(claim);
      }
    }
  }

  /** However late a batch is registered, its draws never move to another, where they would have a second result. */
  #cut(): void {
    if (!this.#open) return;
    const [{ batch, release }, end] = [this.#open, new AbortController()];
    this.#open = undefined;
    const work = this.#register(batch, release, end.signal)
      .catch(() => release()) // the office is closed, or its client has met a conflict, which `result` reports
      .finally(() => {
        end.abort();
        this.#unstamped.delete(end);
      });
    this.#unstamped.set(end, work);
  }

  async #register(batch: Batch, release: (batch: Batch) => void, signal: AbortSignal): Promise<void> {
    // After a crash the file must give the same tree, so no claim leaves before all of its plans are saved.
    const save = (): Promise<void> => this.#folder.save(batch).catch(() => sleep(1000, signal).then(save));
    await save();
    const claim = batch.cut();
    release(batch);
    const registered = this.#client.register(claim, { signal }).catch((error) => {
      if (!hasCode(error, "void") && !hasCode(error, "taken")) throw error;
    });
    // With a long lookahead `register` has the stamp first, and with a short one the checker does.
    await Promise.race([registered, this.#checker.finalParts(batch, signal)]);
    await this.#folder.retire(batch);
    this.#held.get(batch.claim)!.used = Date.now();
  }
}
