// Giving out tickets in batches, in Node.
import type { Chain } from "../beacon/chain.js";
import { equal } from "../bytes.js";
import type { CallOptions, Client } from "../client/client.js";
import { orAbort, sleep } from "../client/http.js";
import type { Organiser } from "../draw/organiser.js";
import type { Draw } from "../draw/plan.js";
import type { Entrants } from "../draw/receipt.js";
import { check, invalid, TallyglassError } from "../errors.js";
import { Batch } from "./batch.js";
import { checkFolder, type Report } from "./check.js";
import { Checker } from "./checker.js";
import { BatchFile } from "./file.js";
import { Folder, isNotOurFolder, NoDraws, unretiredIn } from "./folder.js";
import { checkBacklog, overdueAt, PATIENCE, Pulse, SILENCE, stalled } from "./guards.js";
import { Held, NOT_OURS } from "./held.js";
import { copied, marksIn, occupy, takeOver, turnOf } from "./original.js";
import { codeOn } from "./parts.js";
import { Orders, type Sale, soldIn, type Source, ticketIn, UNSURE } from "./orders.js";
import { SlipDesk } from "./slip-desk.js";
import { makeTicketPlan, partBytes, planOf, type Ticket, type TicketPlan } from "./ticket.js";
import { blockTime, closingGap, lookahead } from "./claims.js";

export type { Report, Sale };

/** What asks for one ticket. */
export type Order = Draw & Terms;

interface Terms {
  /**
   * The seller's own name for the sale, in up to 128 ASCII characters with no space. No ticket shows it. Without one,
   * each call makes a new draw.
   */
  order?: string;
  /**
   * Asks for a ticket that is drawn in seconds and holds its whole proof, and is not registered. It comes within about
   * three seconds, and its buyer then has about two.
   */
  postmarked?: boolean;
  /** A registered ticket's whole second. Otherwise that is as late as costs no time, and in 5 s at the soonest. */
  closes?: Date;
}

/** An office's figures, as a relay serves them. The counts start when it is opened. */
export interface Stats {
  /** Tickets sold, of each kind. */
  registered: number;
  postmarked: number;
  /** Orders that had a ticket already. */
  repeated: number;
  /** Sound orders that got none, because of the office's disk or the beacon. */
  refused: number;
  /** Slips sent, and those of them that got no postmark in time. */
  slips: number;
  missed: number;
  /** Batches that await their stamps, and those of them that should have reached a block by now. */
  unstamped: number;
  overdue: number;
}

const tooLate = () => new TallyglassError("too-late", "the ticket's closing second has passed");
const unsure = () =>
  new TallyglassError(
    "unavailable",
    "the disk failed while it saved this order; repeat it once the office is opened again",
  );

/** How many seconds a ticket has to reach its buyer, unless its closing second is chosen. */
const LEAST_NOTICE = 5;
/** How long before a block is begun its batch is cut. The claim goes to a mirror, and on to a member. */
const TRAVEL = 1000;
/**
 * How many of an office's claims may await their stamps before it cuts less often. A stamp takes two blocks, so that is
 * one claim a block in health. When blocks are full, batches grow and the backlog does not.
 */
const MOST_UNSTAMPED = 2;
/** After how many blocks a batch is cut all the same. */
const LONGEST_OPEN = 16;
/** How long a registered batch stays after it was last used. Its file serves from then on. */
const KEPT_IN_MEMORY = 60_000;

/** When the next batch is to be cut, and the first round of the block that it is for. */
function nextCut(chain: Chain, now: number): { at: number; round: number } {
  const [{ period }, block] = [chain, blockTime(chain)];
  const ahead = Math.max(Math.ceil(lookahead(chain) / period) * period, block + period) + Math.min(TRAVEL, block / 2);
  const rounds = block / period;
  const round = Math.ceil(chain.roundAt(now + ahead) / rounds) * rounds + 1;
  return { at: +chain.due(round) - ahead, round };
}

/**
 * Gives out one organiser's tickets, and puts their plans in batches. It has each batch postmarked, or registers it with
 * one claim. A ticket has one result. If that is slow to come, wait: a second ticket would let whoever holds both choose
 * between two results.
 */
export class Office {
  readonly #client: Client;
  readonly #checker: Checker;
  readonly #folder: Folder;
  readonly #key: CryptoKey;
  readonly #life = new AbortController();
  readonly #pulse: Pulse;
  readonly #orders: Orders;
  readonly #desk: SlipDesk;
  readonly #counts = { registered: 0, postmarked: 0, repeated: 0, refused: 0 };
  /** The orders with a name that are under way. */
  readonly #selling = new Map<string, Promise<Ticket>>();
  readonly #held = new Map<string, Held>();
  readonly #reads = new Map<string, Promise<Held | undefined>>();
  readonly #unstamped = new Set<Held>();
  /** All that may still touch the folder, with how to end it. */
  readonly #work = new Map<AbortController, Promise<unknown>>();
  #open?: { held: Held; file: BatchFile; begun: number };
  /** As in the folder's mark. A copy has none. */
  #since?: number;

  private constructor(client: Client, folder: Folder, key: CryptoKey) {
    [this.#client, this.#checker, this.#folder, this.#key] = [client, new Checker(client), folder, key];
    this.#pulse = new Pulse(client, this.#life.signal);
    this.#orders = new Orders(folder, client.chain);
    this.#desk = new SlipDesk(client, folder, this.#pulse, this.#orders);
  }

  /**
   * Starts an office that keeps its batches in a folder, which no other may use until this one is closed or its process
   * has ended. It registers those that an earlier run has left, and warns on the console of a damaged file. Keep the
   * folder for as long as you owe receipts: only it can give their paths.
   *
   * In a copy of a folder, an office gives receipts, but sells and registers nothing. See `takeOver`.
   */
  static async open(client: Client, organiser: Organiser, dir: string, options: CallOptions = {}): Promise<Office> {
    if (!dir) throw new TypeError("an office needs a folder for its batches");
    await client.lookahead(options); // a motion may have changed it, and with it the time to cut
    const folder = new Folder(dir, organiser, client.chain.hash);
    await folder.make();
    const office = new Office(client, folder, await organiser.platformKey());
    await folder.lock(options.signal);
    try {
      office.#since = await occupy(dir);
      if (office.isCopy) console.warn(copied(dir).message);
      for (const claim of await unretiredIn(dir)) await office.#inherit(claim);
    } catch (error) {
      await office.close();
      throw error;
    }
    office.#run((signal) => office.#keepTime(signal));
    office.#run((signal) => office.#desk.run(signal));
    return office;
  }

  /**
   * Makes a copy of an office's folder the original, so that the next office in it sells and registers. Stop the
   * original's office first: if the copy lacks the last sales of a batch that nobody has registered,
   * those will be withheld. Call it once, by hand, and never at each start.
   */
  static takeOver(dir: string, { signal }: CallOptions = {}): Promise<void> {
    return takeOver(dir, signal);
  }

  /**
   * Compares each batch in an office's folder, or in a backup of one, with its stamp. It sends no claim, writes nothing
   * and takes no lock, so it is safe at any time. It cannot tell of a batch that the folder lacks altogether.
   */
  static check(client: Client, organiser: Organiser, dir: string, options: CallOptions = {}): Promise<Report> {
    return checkFolder(client, new Folder(dir, organiser, client.chain.hash), options);
  }

  /** Whether the folder is a copy, so that each sale fails as `unavailable`. */
  get isCopy(): boolean {
    return this.#since === undefined;
  }

  get stats(): Stats {
    const overdue = [...this.#unstamped].filter(({ isSeen, overdue }) => !isSeen && Date.now() > overdue).length;
    return { ...this.#counts, ...this.#desk.counts, unstamped: this.#unstamped.size, overdue };
  }

  /**
   * The tickets that were sold from a time on, and perhaps some that were open then. The registered ones come first, and
   * then the postmarked ones by number. If a file cannot be read whole, it fails after the last sale that can.
   */
  sold({ since = new Date(0) }: { since?: Date } = {}): AsyncIterable<Sale> {
    return soldIn(this.#folder, this.#client.chain, this.#key, +since);
  }

  /** Stops the office at once. Tickets whose batch is not registered yet need the folder to be opened again. */
  async close(): Promise<void> {
    const closed = new TallyglassError("unavailable", "the office is closed");
    for (const end of [this.#life, ...this.#work.keys()]) end.abort(closed);
    this.#checker.abort(closed);
    this.#open?.held.settle(closed);
    await Promise.allSettled([...this.#work.values(), this.#open?.file.save()]);
    await this.#open?.file.mend();
    this.#open = undefined;
    this.#folder.hold?.release();
  }

  /**
   * Gives the ticket for a plan, once that is on the disk. Calls at the same time share one write. It fails as
   * `unavailable` while the mirrors give no current round, the office's claims are not reaching the chain, or its slips
   * get no postmark.
   *
   * A call with an `order` is safe to repeat after any failure, and after a crash. If that has a ticket it gets the same
   * one, which may have closed, or fails as `taken` if it asked for another. That holds for the last day on which the
   * folder sold, up to its newest million sales.
   */
  async submit({ closes, order, postmarked = false, ...draw }: Order): Promise<Ticket> {
    this.#life.signal.throwIfAborted();
    if (this.isCopy) throw copied(this.#folder.dir);
    const { chain } = this.#client;
    const plan = makeTicketPlan(chain, draw);
    if (order !== undefined && (typeof order !== "string" || !/^[!-~]{0,128}$/.test(order)))
      throw new TypeError("an order has up to 128 ASCII letters, digits and signs, and no space");
    if (postmarked && closes)
      throw new TypeError("a postmarked ticket closes seconds after its sale, so no other time can be chosen");
    const sell = () => this.#sellNew(plan, { closes, order: order || undefined, postmarked });
    if (!order) return sell();
    if (!this.#selling.has(order)) {
      this.#selling.set(
        order,
        this.#sellOnce(order, sell).finally(() => this.#selling.delete(order)),
      );
    }
    const ticket = await this.#selling.get(order)!;
    const isAlike = equal(partBytes(plan, chain.hash, ticket.salt), partBytes(planOf(ticket), chain.hash, ticket.salt));
    if (isAlike && !!ticket.slip === !!postmarked && (!closes || +closes === +codeOn(chain.hash, ticket.ticket).closes))
      return structuredClone(ticket);
    throw new TallyglassError("taken", `the order has been used for another ticket, ${ticket.ticket}`);
  }

  async #sellOnce(order: string, sell: () => Promise<Ticket>): Promise<Ticket> {
    const at = await this.#orders.find(order);
    this.#life.signal.throwIfAborted();
    if (!at) return sell();
    if (at.line === UNSURE) throw unsure();
    this.#counts.repeated++;
    const draws = await this.#drawsIn(at.source);
    for (let k = 0; draws && k < draws.size; k++) {
      const part = (at.line + k) % draws.size; // damage may have joined or split earlier lines
      if (draws.order(part) === order) return ticketIn(draws, part, this.#key);
    }
    throw new TallyglassError("withheld", "the ticket is withheld: the order's line in its batch is lost");
  }

  async #drawsIn({ claim, slip }: Source) {
    return slip ? this.#desk.sheetIn(slip) : (await this.#heldOf(claim!))?.draws;
  }

  async #sellNew(plan: TicketPlan, { closes, order, postmarked }: Terms): Promise<Ticket> {
    try {
      await this.#pulse.check();
      this.#life.signal.throwIfAborted();
      const ticket = await (postmarked ? this.#desk.sell(plan, order) : this.#sellInBatch(plan, closes, order));
      this.#counts[postmarked ? "postmarked" : "registered"]++;
      return ticket;
    } catch (error) {
      if (!(error instanceof TallyglassError) || error.code === "unavailable") this.#counts.refused++;
      throw error;
    }
  }

  async #sellInBatch(plan: TicketPlan, closes?: Date, order?: string): Promise<Ticket> {
    const [{ chain }, now] = [this.#client, Date.now()];
    const free = +chain.due(nextCut(chain, now).round) - closingGap(chain);
    const second = closes ? +closes / 1000 : Math.floor(Math.max(free / 1000, now / 1000 + LEAST_NOTICE + 1));
    check(Number.isInteger(second) && 1000 * second < Date.UTC(10000), "a ticket closes at a whole second");
    if (1000 * second <= now) throw tooLate();
    const needsCut = this.#open?.file.hasRoom === false;
    checkBacklog(this.#unstamped, needsCut);
    if (needsCut || this.#isOpenTooLong()) this.#cut();
    const { file, begun } = this.#open ?? this.#begin(now);
    const part = file.batch.add(plan, second, order);
    await file.save().catch((error) => {
      if (file.mayHoldMore) this.#orders.note(order, { claim: file.batch.claim }, UNSURE);
      throw error;
    });
    this.#orders.note(order, { claim: file.batch.claim }, part);
    const ticket = await file.batch.signed(part, this.#key);
    // The disk, or the whole process, may stand still for any time.
    if (Date.now() - begun > 4 * LONGEST_OPEN * blockTime(chain)) throw stalled();
    if (1000 * second <= Date.now()) throw closes ? tooLate() : stalled();
    return ticket;
  }

  /**
   * Waits until a ticket's batch is cut, and gives the ticket with its path. Whoever has that needs nothing more from
   * the organiser, so send it to the player before the round. For a batch that is read from the folder it waits for the
   * stamp, since the file may be an old copy. A postmarked ticket had its path when it was sold.
   */
  async prove(code: string, { signal }: CallOptions = {}): Promise<Ticket> {
    return this.#prove(code, "provable", signal);
  }

  /**
   * Waits for the round of a ticket that this folder has given out, and gives its receipt: the ticket with its path and
   * its verified result. Any call gives the same result. It fails as `withheld` if there will never be one.
   */
  async result(code: string, { entrants, signal }: CallOptions & { entrants?: Entrants } = {}): Promise<Ticket> {
    const ticket = await this.#prove(code, "stamped", signal);
    const { result, why } = await this.#checker.wait({ code, ticket, entrants }, { signal });
    if (!result) throw new TallyglassError("withheld", `the ticket is withheld: ${why}`);
    return { ...ticket, result };
  }

  async #prove(code: string, stage: "provable" | "stamped", signal?: AbortSignal): Promise<Ticket> {
    const place = codeOn(this.#client.chain.hash, code);
    if (place.slip) return this.#desk.ticketAt(place);
    const held = await this.#heldOf(place.claim);
    check(held, NOT_OURS);
    await orAbort(held[stage], signal);
    this.#life.signal.throwIfAborted();
    return held.prove(place);
  }

  /** The work may fail only because the office is closed. */
  #run(work: (signal: AbortSignal) => Promise<unknown>): void {
    const end = new AbortController();
    const done = work(end.signal).catch(() => {});
    this.#work.set(end, done);
    void done.then(() => {
      end.abort();
      this.#work.delete(end);
    });
  }

  /** Takes up a batch that an earlier run has left. It fails only if the folder is not this office's to use. */
  async #inherit(claim: string): Promise<void> {
    const read = () => this.#heldOf(claim).then(() => true);
    await read().catch((error) => {
      if (isNotOurFolder(error)) throw error;
      if (error instanceof NoDraws) return;
      this.#run(async (signal) => {
        do await sleep(PATIENCE * blockTime(this.#client.chain), signal);
        while (!(await read().catch(() => false)));
      });
    });
  }

  /** Reads a batch from the folder, unless it is in memory. */
  async #heldOf(claim: string): Promise<Held | undefined> {
    const known = this.#held.get(claim) ?? this.#reads.get(claim);
    if (known) return known;
    const read = this.#recall(claim).finally(() => this.#reads.delete(claim));
    this.#reads.set(claim, read);
    return read;
  }

  async #recall(claim: string): Promise<Held | undefined> {
    const copies = await this.#folder.read(claim);
    // Another office's files may have come since the folder was opened.
    const since = (await marksIn(this.#folder.dir)).others.length > 0 ? undefined : this.#since;
    if (copies.length === 0) return undefined;
    const hasEnded = await this.#folder.hasEnded(claim, copies[0].batch!.size);
    this.#life.signal.throwIfAborted();
    const turn = since === undefined ? Infinity : turnOf(this.#client.chain, hasEnded ? 0 : since, claim);
    const held = new Held(claim, copies, turn);
    this.#held.set(claim, held);
    if (copies[0].path !== this.#folder.path("done", claim)) {
      if (since !== undefined) this.#await(held);
      this.#run(() => this.#folder.keepSpare(claim, copies[0].path));
    }
    this.#run((signal) => this.#register(held, signal));
    return held;
  }

  #begin(begun: number): { file: BatchFile; begun: number } {
    const batch = Batch.start(this.#folder.organiser, this.#client.chain, begun);
    const [held, file] = [new Held(batch.claim), new BatchFile(batch, this.#folder)];
    held.draws = batch;
    this.#held.set(batch.claim, held);
    this.#open = { held, file, begun };
    return this.#open;
  }

  #isOpenTooLong(): boolean {
    return !!this.#open && Date.now() - this.#open.begun > LONGEST_OPEN * blockTime(this.#client.chain);
  }

  /** Cuts a batch just before each block is begun. An earlier cut would get its draws no sooner a round. */
  async #keepTime(signal: AbortSignal): Promise<never> {
    for (;;) {
      await sleep(nextCut(this.#client.chain, Date.now()).at + 1 - Date.now(), signal);
      signal.throwIfAborted();
      // A claim that awaits its turn must not hold later sales back.
      const sent = [...this.#unstamped].filter(({ turn }) => turn <= Date.now());
      if (sent.length < MOST_UNSTAMPED || this.#isOpenTooLong()) this.#cut();
      for (const [claim, { used }] of this.#held) {
        if (used && Date.now() - used > KEPT_IN_MEMORY) this.#held.delete(claim);
      }
      this.#desk.forget(Date.now() - KEPT_IN_MEMORY);
    }
  }

  /** However late a batch is registered, its draws never move to another, where they would have a second result. */
  #cut(): void {
    if (!this.#open) return;
    const { held, file } = this.#open;
    this.#open = undefined;
    this.#await(held);
    this.#run(() => file.save()); // the folder stays locked while a write hangs
    this.#run(async (signal) => {
      // After a crash the file must give the same tree, so the claim counts only what is saved.
      const { saved, isExact } = await file.end(SILENCE);
      if (saved === 0) {
        this.#held.delete(held.claim);
        return held.settle(invalid(NOT_OURS));
      }
      held.cut(file, file.batch.first(saved), isExact);
      await this.#register(held, signal);
    });
  }

  #await(held: Held): void {
    held.overdue = overdueAt(this.#client.chain, held);
    this.#unstamped.add(held);
    void held.stamped.then(() => this.#unstamped.delete(held));
  }

  #register(held: Held, signal: AbortSignal): Promise<void> {
    return held.register(this.#checker, this.#folder, signal).catch((error) => held.settle(error));
  }
}
