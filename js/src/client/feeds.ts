// The rules by which a client waits for rounds at mirrors that it does not trust.
//
// This is a line-by-line port of the Go package internal/feeds, whose comments give the reason for each rule. It leaves
// out leases, since it sends no datagrams, and reads, which are in reads.ts. docs/vectors/clients/feeds.json holds the two
// to the same behaviour. Times are whole milliseconds, on a clock that never goes back.

/** The time to wake a machine that waits for nothing. */
export const NEVER = Number.MAX_SAFE_INTEGER;

const LAST_RANK = 255;
const GRACE = 500;
const SPREAD = 100;

const MOST_EVENTS = 30;
const FEW_EVENTS = 2;
const MUTE_LIMIT = 1000;
const MOST_SLACK = 2000;

const KEPT = 2;
const QUICK_DIAL = 2500;
const SLOW_DIAL = 10_000;
const MOST_STRETCH = 12;
const TURN = 1000;
const LEISURE = 10_000;
const LEAST_PAUSE = 2000;
const MOST_PAUSE = 16_000;
const MOST_FULL_PAUSE = 300_000;
const PATIENCE = 1500;
const SEARCH_EVERY = 3500;

export interface Config {
  /** How many there are. They are numbered from 0. */
  mirrors: number;
  period: number;
  /** 32 bits. Each client needs its own, or a crowd would move as one. */
  seed: number;
  /** The user trusts mirror 0, so it has rank 0. */
  pinned?: boolean;
}

/** Something that the driver tells a machine. internal/feeds/events.go says when. */
export type Event =
  | { kind: "want"; round: number }
  | { kind: "tick" }
  | { kind: "spare" | "connected" | "spoke" | "repeat" | "failed"; mirror: number }
  | { kind: "round" | "fetched"; mirror: number; round: number };

/** Something that a machine has its driver do. */
export type Action =
  | { kind: "dial"; mirror: number }
  | { kind: "ask"; mirror: number; from: number; count: number; rank: number }
  | { kind: "close"; mirror: number; failed: boolean }
  | { kind: "fetch"; mirror: number; from: number; count: number };

/** All that the client knows of one mirror. */
class Feed {
  rank = 0;
  stream?: Stream;
  slack = 0;
  dialledAt = 0;
  dialLimit = SLOW_DIAL;
  pause = 0;
  hurryAt = 0;
  pausedAt = 0;
  joinAt = 0;

  constructor(readonly mirror: number) {}
}

/** A connection to a mirror, and the requests for events that follow one another on it. */
interface Stream {
  deadline: number;
  askedAt: number;
  spokeAt: number;
  have: number;
  left: number;
  polls: boolean;
  gave?: boolean;
  level?: boolean;
  works?: boolean;
  doubted?: boolean;
}

const isDialling = (s: Stream) => s.askedAt === NEVER;
const isMute = (s: Stream) => !isDialling(s) && !s.works && !s.polls && s.spokeAt === NEVER;
const works = ({ stream }: Feed) => stream?.works === true;
const hasSpoken = ({ stream }: Feed) => !!stream && !isDialling(stream) && !isMute(stream);
const divide = (a: number, b: number) => Math.floor(a / b);

/** One client's state. It does nothing until it gets a "want". */
export class Machine {
  readonly #config: Config;
  #random: number;
  #now = 0;
  #actions: Action[] = [];

  readonly #feeds: Feed[] = [];
  readonly #ranked: Feed[] = [];

  #wanted = false;
  #newest = 0;
  #newestAt = 0;
  #dueAt = 0;
  #starvedAt = 0;
  #polling = false;

  #turnAt = 0;
  #last?: Feed;
  #timeouts = 0;

  constructor(config: Config) {
    this.#config = config;
    this.#random = config.seed;
    for (let mirror = 0; mirror < config.mirrors; mirror++) {
      const [f, least] = [new Feed(mirror), config.pinned && mirror > 0 ? 1 : 0];
      this.#feeds.push(f);
      this.#ranked.splice(least + this.#below(mirror + 1 - least), 0, f);
    }
    this.#ranked.forEach((f, rank) => (f.rank = Math.min(rank, LAST_RANK)));
  }

  /** All mirrors, by rank. */
  get ranked(): number[] {
    return this.#ranked.map(({ mirror }) => mirror);
  }

  /** Takes an event, and returns what to do, in order, and when to send a "tick" if nothing else happens. */
  step(now: number, event: Event): { actions: Action[]; wake: number } {
    [this.#now, this.#actions] = [now, []];
    if (event.kind === "want") this.#want(event.round);
    else if (event.kind === "spare") this.#feeds[event.mirror].joinAt = now;
    else if (event.kind === "fetched") this.#takeFetched(this.#feeds[event.mirror], event.round);
    else if (event.kind !== "tick") this.#hearStream(this.#feeds[event.mirror], event);
    if (!this.#wanted) return { actions: this.#actions, wake: NEVER };
    this.#dropSilent();
    const wake = Math.min(this.#dialAllDue(), ...this.#ranked.map(({ stream }) => stream?.deadline ?? NEVER));
    return { actions: this.#actions, wake };
  }

  #want(round: number): void {
    if (this.#wanted && round === this.#newest + 1) return;
    for (const f of this.#ranked) if (f.stream) this.#close(f, false);
    this.#wanted = round > 0;
    if (!this.#wanted) return;
    [this.#newest, this.#newestAt, this.#dueAt, this.#turnAt] = [round - 1, NEVER, NEVER, this.#now];
    this.#starvedAt = this.#now + this.#config.period + GRACE + this.#below(SPREAD);
    this.#putOffJoining();
  }

  #advance(round: number): void {
    if (round <= this.#newest) return;
    const { period } = this.#config;
    const skipped = (round - this.#newest - 1) * period;
    [this.#newest, this.#newestAt] = [round, this.#now];
    this.#dueAt = Math.min(this.#dueAt, this.#now - skipped) + skipped + period + divide(period, 2000) + 1;
    this.#starvedAt = Math.max(this.#dueAt, this.#now) + GRACE + this.#below(SPREAD);
  }

  #silenceLimit(f: Feed): number {
    return Math.min(divide(this.#config.period * 9, 8), 15_000) + GRACE + 2 * f.slack;
  }

  #count(counts: (f: Feed) => boolean): number {
    return this.#ranked.filter(counts).length;
  }

  #about(duration: number): number {
    return divide(duration, 2) + this.#below(duration);
  }

  #below(limit: number): number {
    let x = (this.#random = (this.#random + 0x9e3779b9) >>> 0);
    x = Math.imul(x ^ (x >>> 16), 0x85ebca6b);
    x = Math.imul(x ^ (x >>> 13), 0xc2b2ae35);
    return ((x ^ (x >>> 16)) >>> 0) % limit;
  }

  // dial.go

  #putOffJoining(): void {
    for (const f of this.#ranked) if (!this.#isPinned(f)) f.joinAt = this.#now + this.#about(LEISURE);
  }

  #isPinned(f: Feed): boolean {
    return !!this.#config.pinned && f.mirror === 0;
  }

  #dialAllDue(): number {
    for (;;) {
      const [working, spoken] = [this.#count(works), this.#count(hasSpoken)];
      let [next, at] = [this.#ranked[0], NEVER];
      for (const f of this.#ranked) {
        if (f.stream) continue;
        const ready = Math.max(this.#now, this.#dialTime(f, working, spoken));
        if (ready < at || (ready === at && f.pause < next.pause)) [next, at] = [f, ready];
      }
      if (at > this.#now) return at;
      this.#dial(next);
    }
  }

  #dialTime(f: Feed, working: number, spoken: number): number {
    let search = this.#starvedAt + (working === 0 ? PATIENCE : 0);
    if (f.dialledAt >= search) search = f.dialledAt + SEARCH_EVERY;
    const at = Math.min(Math.max(f.pausedAt, f.joinAt), search);
    const hurries = spoken < KEPT && (working === 0 || f.pause < MOST_PAUSE);
    return hurries ? Math.min(at, Math.max(f.hurryAt, this.#turnAt)) : at;
  }

  #dial(f: Feed): void {
    const limit = f.dialLimit + QUICK_DIAL * Math.min(divide(this.#timeouts, this.#config.mirrors), MOST_STRETCH);
    f.stream = { deadline: this.#now + limit, askedAt: NEVER, spokeAt: NEVER, have: 0, left: 0, polls: this.#polling };
    [f.dialledAt, this.#last, this.#turnAt] = [this.#now, f, this.#now + this.#about(TURN)];
    this.#actions.push({ kind: "dial", mirror: f.mirror });
  }

  #noteHandshake(f: Feed): void {
    const took = this.#now - f.dialledAt;
    if (took < QUICK_DIAL) this.#timeouts = 0;
    f.slack = Math.min(divide(took, 2), MOST_SLACK);
    f.dialLimit = Math.min(QUICK_DIAL + 2 * took, SLOW_DIAL);
  }

  #drop(f: Feed): void {
    const [s, spoke] = [f.stream!, hasSpoken(f)];
    this.#close(f, true);
    if (s.works && this.#now - f.dialledAt >= LEISURE) f.pause = LEAST_PAUSE;
    else if (spoke && f.rank >= KEPT) f.pause = Math.min(Math.max(8 * f.pause, MOST_PAUSE), MOST_FULL_PAUSE);
    else f.pause = Math.min(Math.max(2 * f.pause, LEAST_PAUSE), MOST_PAUSE);
    f.pausedAt = this.#now + this.#about(f.pause);
    f.hurryAt = this.#now + this.#about(Math.min(f.pause, MOST_PAUSE) / 8);
    if (s.works) f.hurryAt = this.#now + this.#about(SPREAD);
    else this.#below(1); // Go draws a time for its reads here
    if (s.works && this.#isPinned(f) && f.pause === LEAST_PAUSE) f.pausedAt = f.hurryAt;
    if (isDialling(s) && f === this.#last) this.#turnAt = this.#now;
    if (this.#count(works) === 0) this.#putOffJoining();
  }

  // streams.go

  #hearStream(f: Feed, event: Event): void {
    const s = f.stream;
    if (!s) return;
    if (event.kind === "connected") {
      this.#noteHandshake(f);
      this.#ask(f, s);
    } else if (event.kind === "spoke") {
      [s.spokeAt, s.deadline] = [this.#now, this.#now + this.#silenceLimit(f)];
    } else if (event.kind === "round") {
      [s.have, s.gave, s.level, s.doubted] = [event.round, true, true, false];
      this.#advance(event.round);
      this.#noteEvent(f, s);
    } else if (event.kind === "repeat") {
      const hadTime = this.#now - this.#newestAt > 2 * GRACE + f.slack;
      const lacks = s.have + 1 < this.#newest || (s.have < this.#newest && hadTime);
      if (lacks && s.left > FEW_EVENTS) return this.#drop(f);
      s.level = s.have === this.#newest;
      this.#doubt(f, s);
      this.#noteEvent(f, s);
    } else if (event.kind === "failed") {
      this.#drop(f);
    }
  }

  #noteEvent(f: Feed, s: Stream): void {
    const soonest = Math.min(divide(this.#config.period, 2), 5000);
    if (s.polls && this.#now - s.spokeAt >= soonest) s.polls = this.#polling = false;
    [s.works, s.deadline] = [true, this.#now + this.#silenceLimit(f)];
    s.left--;
    if (s.left === 0 && s.gave) this.#ask(f, s);
    else if (s.left === 0) s.deadline = s.askedAt + soonest;
  }

  #ask(f: Feed, s: Stream): void {
    [s.askedAt, s.spokeAt, s.have, s.gave] = [this.#now, NEVER, this.#newest, false];
    if (s.polls) s.left = 1;
    else if (s.level) s.left = MOST_EVENTS - this.#below(MOST_EVENTS / 2);
    else s.left = FEW_EVENTS;
    s.deadline = this.#now + (isMute(s) ? MUTE_LIMIT + f.slack : this.#silenceLimit(f));
    this.#actions.push({ kind: "ask", mirror: f.mirror, from: s.have + 1, count: s.left, rank: f.rank });
  }

  #doubt(f: Feed, s: Stream): void {
    if (s.doubted || s.left <= FEW_EVENTS || this.#now < this.#dueAt) return;
    const alone = this.#count((other) => other !== f && works(other)) === 0;
    const better = this.#count((other) => other.rank < f.rank && works(other));
    if (alone || (better < KEPT && this.#now - this.#newestAt > 3 * this.#config.period)) {
      s.doubted = true;
      this.#actions.push({ kind: "fetch", mirror: f.mirror, from: this.#newest + 1, count: 1 });
    }
  }

  #takeFetched({ stream: s, slack }: Feed, round: number): void {
    this.#advance(round);
    if (s?.doubted && s.have < round) s.deadline = Math.min(s.deadline, this.#now + GRACE / 2 + slack);
  }

  #dropSilent(): void {
    for (const f of this.#ranked) {
      const s = f.stream;
      if (!s || this.#now < s.deadline) continue;
      if (isDialling(s)) {
        if (this.#count(works) === 0) this.#timeouts++;
        this.#drop(f);
      } else if (s.left === 0) {
        this.#ask(f, s);
      } else {
        this.#polling ||= isMute(s);
        this.#drop(f);
      }
    }
  }

  #close(f: Feed, failed: boolean): void {
    f.stream = undefined;
    this.#actions.push({ kind: "close", mirror: f.mirror, failed });
  }
}
