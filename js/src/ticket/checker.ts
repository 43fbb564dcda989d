// Looking tickets up.
import type { Round } from "../beacon/round.js";
import type { CallOptions, Client } from "../client/client.js";
import { orAbort, sleep } from "../client/http.js";
import { check, hasCode, TallyglassError } from "../errors.js";
import type { Document } from "../json.js";
import type { Place } from "../registry/code.js";
import { earliestRound, idBytes } from "../registry/id.js";
import { codeOn, idOf, Parts, type TicketAnswer, type TicketQuery } from "./parts.js";
import { Slips } from "./slip.js";
import { checkOpen, checkTerms, readTicket, type Ticket } from "./ticket.js";

const MOST_SHARED = 1024;
/** A ticket may close within seconds, and a client may wait for confirmations for ever. */
const LATEST_WAIT = 2000;

const unconfirmed = ({ message }: Error) =>
  new TallyglassError("unavailable", `a postmark needs a current round that most mirrors confirm: ${message}`);

/** Gets each value once, however many callers wait for it, and stops when the last has left. It keeps final values. */
class Shared<K, V> {
  readonly #flights = new Map<K, { value: Promise<V>; end: AbortController; callers: number }>();
  readonly #known = new Map<K, V>();
  #ended?: Error;

  constructor(
    readonly fetch: (key: K, signal: AbortSignal) => Promise<V>,
    readonly isFinal: (value: V) => boolean = () => true,
  ) {}

  /** Ends every wait, and refuses new ones. */
  abort(reason: Error): void {
    this.#ended = reason;
    for (const { end } of this.#flights.values()) end.abort(reason);
  }

  async get(key: K, signal?: AbortSignal): Promise<V> {
    if (this.#ended) throw this.#ended;
    if (this.#known.has(key)) return this.#known.get(key)!;
    let flight = this.#flights.get(key);
    if (!flight) {
      const end = new AbortController();
      flight = { value: this.fetch(key, end.signal), end, callers: 0 };
      this.#flights.set(key, flight);
    }
    flight.callers++;
    try {
      const value = await orAbort(flight.value, signal);
      if (this.isFinal(value)) this.#known.set(key, value);
      if (this.#known.size > MOST_SHARED) this.#known.delete(this.#known.keys().next().value!);
      return value;
    } finally {
      flight.callers--;
      if (flight.callers === 0) {
        this.#flights.delete(key);
        flight.end.abort();
      }
    }
  }
}

/**
 * Looks tickets up on a client's chain, and fails one of another chain as `wrong-chain`. It fetches and verifies each
 * stamp, postmark and round once, however many tickets need them.
 */
export class Checker {
  // A caller who does not wait must not join one who does, so each kind has its own.
  readonly #foundParts = new Shared<string, Parts>(
    async (claim, signal) => new Parts(this.client.chain, await this.client.stamp(idOf({ claim }), { signal })),
    ({ stamp }) => stamp.final,
  );
  readonly #awaitedParts = new Shared<string, Parts>((claim, signal) => this.#awaitParts(idOf({ claim }), signal));
  readonly #foundRounds = new Shared((round: number, signal) => this.#findRound(round, signal), Boolean);
  readonly #awaitedRounds = new Shared(async (round: number, signal) =>
    this.client.confirm(await this.client.wait(round, { signal }), { signal }),
  );

  readonly #slips: Slips;
  /** One question for the latest round serves all the tickets that come together, and need it confirmed or not. */
  readonly #newest = new Map<boolean, Promise<{ lag: number; unheard?: Error }>>();

  constructor(readonly client: Client) {
    this.#slips = new Slips(client.chain);
  }

  /**
   * For a buyer, who pays only if it succeeds. It refuses a ticket whose closing second has passed, by this machine's
   * clock or by any server's latest round. It also refuses one of a batch that is not signed, and one of a series that
   * is not registered in time for it. A ticket that it has accepted can never be void. See that its organiser and plan
   * are those that you agreed to. For a postmarked ticket it needs a true postmark and a current, confirmed round.
   */
  async accept(offered: Document | Ticket, { signal }: CallOptions = {}): Promise<Ticket> {
    const { chain } = this.client;
    const ticket = checkTerms(offered, chain, Date.now());
    if (ticket.slip) await this.onSlip({ code: ticket.ticket, ticket }, signal);
    if (ticket.series) {
      const code = codeOn(chain.hash, ticket.ticket);
      const parts = await this.#foundParts.get(code.claim, signal);
      check(parts.place(code).status === "registered", "the ticket's series is not registered for it");
    }
    const { lag, unheard } = await this.#clockLag(!!ticket.slip, signal);
    if (ticket.slip) this.#slips.answer({ code: ticket.ticket, ticket }); // with the lineage that the round has brought
    checkOpen(readTicket(ticket).place, Date.now(), lag); // a server may have drawn its answer out
    if (ticket.slip && unheard) throw unconfirmed(unheard);
    return ticket;
  }

  /** What has become of a ticket so far. Until a postmarked one's round, it needs a current, confirmed one. */
  async find(query: TicketQuery, { signal }: CallOptions = {}): Promise<TicketAnswer> {
    return this.#answer(query, this.#foundParts, (round) => this.#foundRounds.get(round, signal), signal);
  }

  /** The same, but it waits for as long as the ticket is pending, registered or postmarked. */
  async wait(query: TicketQuery, { signal }: CallOptions = {}): Promise<TicketAnswer> {
    return this.#answer(query, this.#awaitedParts, (round) => this.#awaitedRounds.get(round, signal), signal);
  }

  /** @internal */
  abort(reason: Error): void {
    this.#awaitedParts.abort(reason);
    this.#awaitedRounds.abort(reason);
  }

  /** @internal */
  finalParts({ claim }: Pick<Place, "claim">, signal: AbortSignal): Promise<Parts> {
    return this.#awaitedParts.get(claim, signal);
  }

  /**
   * Also asks for the latest round, since the client's survey may be ten seconds old.
   * A beacon that has halted, or has not begun, proves nothing about the clock.
   */
  async #clockLag(isStrict: boolean, signal?: AbortSignal): Promise<{ lag: number; unheard?: Error }> {
    const [latest, surveyed] = await Promise.all([this.#latest(isStrict, signal), this.client.clockLag({ signal })]);
    return { ...latest, lag: Math.max(latest.lag, surveyed) };
  }

  /** If it is strict, a server with retired keys cannot give the round while the others are down. */
  #latest(isStrict: boolean, signal?: AbortSignal): Promise<{ lag: number; unheard?: Error }> {
    const ask = async (options: CallOptions) => {
      const latest = await this.client.latest(options);
      if (isStrict) await this.client.confirm(latest, options);
      return { lag: +this.client.chain.due(latest.round) - Date.now() };
    };
    const asked =
      this.#newest.get(isStrict) ??
      ask({ signal: AbortSignal.timeout(LATEST_WAIT) })
        .catch((unheard: Error) => ({ lag: 0, unheard }))
        .finally(() => this.#newest.delete(isStrict));
    this.#newest.set(isStrict, asked);
    return orAbort(asked, signal);
  }

  /** @internal The answer before a postmarked ticket's round, whose seal brings the lineage if that is lacking. */
  async onSlip(query: TicketQuery, signal?: AbortSignal): Promise<TicketAnswer> {
    for (let hasSeal = false; ; hasSeal = true) {
      try {
        return this.#slips.answer(query);
      } catch (error) {
        if (!hasCode(error, "unknown")) throw error;
        check(!hasSeal, "the postmark is not of the committee that holds its round");
      }
      await this.client.seal(readTicket(query.ticket!).ticket.slip!.round, { signal });
    }
  }

  async #answer(
    query: TicketQuery,
    stamps: Shared<string, Parts>,
    getRound: (round: number) => Promise<Round | undefined>,
    signal?: AbortSignal,
  ): Promise<TicketAnswer> {
    const code = codeOn(this.client.chain.hash, query.code);
    if (code.slip) {
      if (query.ticket !== undefined) query = { ...query, ticket: readTicket(query.ticket).ticket }; // to read it once
      const value = await getRound((await this.onSlip(query, signal)).round!);
      const latest = value ? undefined : await this.#latest(true, signal); // for the lineage that its own round would bring
      if (latest?.unheard) throw unconfirmed(latest.unheard);
      return this.#slips.answer(query, value);
    }
    const parts = await stamps.get(code.claim, signal);
    const { round } = parts.place(code);
    return parts.answer(query, round ? await getRound(round) : undefined);
  }

  async #findRound(round: number, signal: AbortSignal): Promise<Round | undefined> {
    const found = await this.client.get(round, { signal }).catch((error) => {
      if (hasCode(error, "not-yet") || hasCode(error, "overdue")) return undefined;
      throw error;
    });
    return found && this.client.confirm(found, { signal });
  }

  /**
   * Looks an ID up whenever a block's first round comes. No round of a block comes before the block is sealed, and no
   * draw of a block before its first round, so that is neither too soon nor too late.
   */
  async #awaitParts(id: string, signal: AbortSignal): Promise<Parts> {
    const { client } = this;
    for (let awaited = 0; ;) {
      const stamp = await client.stamp(id, { signal }).catch((error) => {
        if (!(error instanceof TallyglassError) || error.code === "conflict") throw error;
      });
      if (stamp?.final) return new Parts(client.chain, stamp);
      if (stamp && stamp.through >= awaited) {
        awaited = Math.max(stamp.through + 1, earliestRound(client.chain.lineage.params, idBytes(id)));
        await client.wait(awaited, { signal });
      } else {
        await sleep(Math.min(1000, client.chain.period), signal); // the servers are behind, or have failed
      }
    }
  }
}
