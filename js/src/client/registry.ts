// Looking a draw ID up, and getting a claim registered. Only a verified stamp settles anything: what a server says
// about a claim, whether it accepts or refuses, proves nothing.
import { type Chain, lookaheadOf } from "../beacon/chain.js";
import { HEADER_SIZE } from "../beacon/header.js";
import { fromHex } from "../bytes.js";
import { hasCode, malformed, type ServerFailure, TallyglassError } from "../errors.js";
import { anyHex, parse } from "../json.js";
import { closingTime } from "../registry/id.js";
import { MAX_STAMP, type Stamp } from "../registry/stamp.js";
import type { WaitOptions } from "./client.js";
import type { Handovers } from "./handovers.js";
import { type Hearings, range } from "./hearings.js";
import { orAbort, sleep } from "./http.js";
import { pinIn } from "./pins.js";
import { isServers, type Query } from "./reads.js";
import type { Get, Servers } from "./servers.js";

/** How far a wait for a final stamp has come. */
export interface Waiting {
  /** The newest stamp so far, which proves that the ID has no claim through its block. */
  readonly stamp?: Stamp;
  /** How many times a server has said that it took the claim. */
  readonly accepted: number;
  /** What went wrong at the last try, if anything. It is tried again. */
  readonly failure?: ServerFailure;
}

/** Besides the stamp, an answer has a round and a result, for readers who verify nothing. */
const MAX_ANSWER = 2 * MAX_STAMP + (64 << 10);
const MAX_REPLY = 4 << 10;

/** The pause between tries, in milliseconds: at least, at most, and while the ID's window is still far off. */
const [SHORTEST_PAUSE, LONGEST_PAUSE, EARLY_PAUSE] = [250, 5000, 60_000];

/** A longer list is gone through as soon as one of so many servers, since the only good one may be its last. */
const MOST_PAUSES = 8;

const newer = (a: Stamp | undefined, b: Stamp) => (a && (a.final || (!b.final && a.height >= b.height)) ? a : b);

/** A stamp begins with its block's last header, and the pin. */
const pinOf = ({ bytes }: Stamp) => pinIn(bytes.slice(2 * HEADER_SIZE));

export class Registry {
  readonly #drawn = new Set<number>();

  constructor(
    readonly chain: Chain,
    readonly servers: Servers,
    readonly handovers: Handovers,
    readonly hearings: Hearings,
  ) {}

  /** Whether one of this client's stamps has named a round. */
  isDrawn(round: number): boolean {
    return this.#drawn.has(round);
  }

  /** Waits until a verified stamp may leave. The round that it names will need as much. */
  async #confirm(stamp: Stamp, signal?: AbortSignal, onWait?: (why: TallyglassError) => void): Promise<Stamp> {
    await this.hearings.verdict({ height: stamp.height, strict: true }, pinOf(stamp).last, signal, onWait);
    if (stamp.round) this.#drawn.add(stamp.round);
    return stamp;
  }

  /** Only a stamp says which block it rests on, but most are near their closing time. */
  #expect(id: string): void {
    const near = this.hearings.heightOf(this.chain.roundAt(closingTime(id)));
    this.hearings.expect({}, range(near, near + 4));
  }

  async #verify(id: string, body: Uint8Array, get: Get): Promise<Stamp> {
    const fields = parse(body);
    if (!(fields instanceof Map)) throw malformed("the answer must be an object");
    const stamp = anyHex(fields.get("stamp") ?? null, "the stamp");
    await this.hearings.heard();
    const verified = await this.handovers.following(get, () => this.chain.verifyStamp(id, fromHex(stamp)));
    this.hearings.pins.noteProved(get.mirror, verified.height, pinOf(verified));
    this.hearings.wake();
    return verified;
  }

  /** The first final stamp, or else the newest. One server's "none yet" is not enough, since it may be hiding a claim. */
  async lookUp(id: string, signal?: AbortSignal): Promise<Stamp> {
    this.#expect(id);
    let newest: Stamp | undefined;
    const query: Query<void> = {
      what: `the draw ${id}`,
      path: `/v1/draws/${id}`,
      limit: MAX_ANSWER,
      screen: async (body, get) => {
        const stamp = await this.#verify(id, body, get);
        newest = newer(newest, stamp);
        if (!stamp.final) throw new TallyglassError("stale", `its stamp ends at round ${stamp.through}`);
      },
      verify: () => {},
      // While the stamp's last round is still to come, the draw cannot be over, so that is no server's fault.
      plausible: ({ code }) => code === "stale" && this.servers.now() < +this.chain.due(newest!.through),
      opinions: "all",
    };
    await this.servers.ask(query, signal).catch((error) => {
      if (!hasCode(error, "stale")) throw error;
    });
    return this.#confirm(newest!, signal);
  }

  /**
   * Asks the servers in turn until one gives a final stamp. Meanwhile it sends the claim, if there is one, once a block
   * to every server, since any of them could say that it has taken the claim and then drop it. No request waits for one
   * at another server, which could draw it out for as long as the ID's window lasts.
   */
  async settle(id: string, claim: string | undefined, { signal, onWait, onSighted }: WaitOptions): Promise<Stamp> {
    const { chain, servers } = this;
    const block = chain.lineage.params.roundsPerBlock * chain.period;
    const nearsAt = +closingTime(id) - 2 * (lookaheadOf(chain.info, chain.committees) + block + EARLY_PAUSE);
    const share = Math.min(1, MOST_PAUSES / servers.urls.length);
    const pause = share * Math.min(Math.max(block / 2, SHORTEST_PAUSE), LONGEST_PAUSE);
    const rest = (time: number, signal: AbortSignal) => sleep(servers.now() < nearsAt ? EARLY_PAUSE : time, signal);
    let stamp: Stamp | undefined;
    let refusal: ServerFailure | undefined;
    let accepted = 0;

    /** Does some work at a server, and returns how it failed, if that is the server's fault. */
    const attempt = async (mirror: number, ended: AbortSignal, work: () => Promise<unknown>) => {
      try {
        await work();
        return undefined;
      } catch (error) {
        ended.throwIfAborted();
        if (!isServers(error)) throw error;
        servers.report(mirror, error);
        return { url: servers.urls[mirror], error };
      }
    };
    const send = async (mirror: number, ended: AbortSignal): Promise<never> => {
      const post = servers.getter(mirror, ended, { method: "POST" });
      for (;;) {
        const failure = await attempt(mirror, ended, () => post(`/v1/draws?claim=${claim}`, MAX_REPLY));
        [accepted, refusal] = [accepted + (failure ? 0 : 1), failure];
        await rest(failure ? Math.min(block, pause * servers.urls.length) : block, ended);
      }
    };
    const lookUp = async (mirror: number, place: number, ended: AbortSignal) => {
      const get = servers.getter(mirror, ended);
      if (place > 0) await sleep(place * pause, ended);
      for (;;) {
        const failure = await attempt(mirror, ended, async () => {
          const given = await this.#verify(id, await get(`/v1/draws/${id}`, MAX_ANSWER), get);
          if (given.final) onSighted?.();
          else if (onSighted) return; // a wait for this one's confirmations would hide the final one
          await this.#confirm(given, ended, (error) =>
            onWait?.({ stamp, accepted, failure: { url: servers.urls[mirror], error } }),
          );
          stamp = newer(stamp, given);
        });
        if (stamp?.final) return stamp;
        ended.throwIfAborted();
        onWait?.({ stamp, accepted, failure: failure ?? refusal });
        await rest(pause * servers.urls.length, ended);
      }
    };

    signal?.throwIfAborted();
    this.#expect(id);
    const loops = servers.inOrder().flatMap((mirror, place) => {
      const looking = (ended: AbortSignal) => lookUp(mirror, place, ended);
      return claim ? [(ended: AbortSignal) => send(mirror, ended), looking] : [looking];
    });
    // Each loop has a signal of its own, since Node warns of more than ten listeners on one.
    const ends = loops.map(() => new AbortController());
    const first = Promise.race(loops.map((loop, i) => loop(ends[i].signal)));
    return orAbort(first, signal).finally(() => ends.forEach((end) => end.abort()));
  }
}
