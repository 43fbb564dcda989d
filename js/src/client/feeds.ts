// The rules by which a client waits for rounds at mirrors that it does not trust.
//
// This is a line-by-line port of the Go package internal/feeds, whose comments give the reason for each rule. It leaves
// out leases, since it sends no datagrams. docs/vectors/clients/feeds.json holds the two to the same behaviour.
// Times are whole milliseconds, on a clock that never goes back.

/** The time to wake a machine that waits for nothing. */
export const NEVER = Number.MAX_SAFE_INTEGER;

const LAST_RANK = 255;
const LEADS_TO_RISE = 3;
const GRACE = 500;
const SPREAD = 100;

const MOST_EVENTS = 30;
const FEW_EVENTS = 3;
const MUTE_LIMIT = 1000;
const MOST_SLACK = 2000;
const MOST_BEHIND = 90_000;

const KEPT = 2;
const QUICK_DIAL = 2500;
const SLOW_DIAL = 12_000;
const MOST_STRETCH = 12;
const TURN = 600;
const MOST_HURRIED = 3;
const CROWD_TURNS = 3;
const LEISURE = 5000;
const JOINING = 8500;
const LEAST_PAUSE = 2000;
const MOST_PAUSE = 16_000;
const STEADY = 10_000;
const MOST_FULL_PAUSE = 300_000;
const PATIENCE = 1500;
const FULL_PATIENCE = 2100;
const SEARCH_EVERY = 3500;
const YIELDING = 12;
const RESPITE = 3500;
const REJOINING = LEISURE + STEADY - RESPITE;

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
  | { kind: "spare" | "connected" | "repeat" | "failed"; mirror: number }
  | { kind: "spoke"; mirror: number; endless?: boolean }
  | { kind: "round" | "fetched"; mirror: number; round: number };

/** Something that a machine has its driver do. */
export type Action =
  | { kind: "dial"; mirror: number }
  | { kind: "ask"; mirror: number; from: number; count: number; rank: number }
  | { kind: "close"; mirror: number; failed: boolean; surplus?: true }
  | { kind: "fetch"; mirror: number; from: number; count: number };

/** All that the client knows of one mirror. */
class Feed {
  place = 0;
  stream?: Stream;
  slack = 0;
  dialledAt = 0;
  downAt = 0;
  dialLimit = SLOW_DIAL;
  quickest = NEVER;
  full = false;
  pause = 0;
  hurryAt = 0;
  pausedAt = 0;
  joinAt = 0;
  spared = false;

  constructor(readonly mirror: number) {}
}

/** A connection to a mirror, and the requests for events that follow one another on it. */
class Stream {
  askedAt = NEVER;
  spokeAt = NEVER;
  have = 0;
  left = 0;
  rank = 0;
  gave = false;
  level = false;
  works = false;
  doubted = false;
  endless = false;
  flows = false;

  constructor(
    public deadline: number,
    public polls: boolean,
  ) {}
}

const isDialling = (s: Stream) => s.askedAt === NEVER;
const beganAt = (s: Stream) => (s.spokeAt === NEVER ? s.askedAt : s.spokeAt);
const isMute = (s: Stream) => !isDialling(s) && !s.works && !s.polls && s.spokeAt === NEVER;
const hasStream = ({ stream }: Feed) => !!stream;
const works = ({ stream }: Feed) => stream?.works === true;
const hasSpoken = ({ stream }: Feed) => !!stream && !isDialling(stream) && !isMute(stream);
const holdsRank = (f: Feed) => (f.stream?.works ? f.stream.level : hasSpoken(f) || f.pause === 0);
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
  #leader?: Feed;
  #leads = 0;

  #turnAt = 0;
  #last?: Feed;
  #timeouts = 0;
  #rejoins = false;
  #awaited = 0;
  #rejoinAt = 0;
  #withdrawAt = 0;

  constructor(config: Config) {
    this.#config = config;
    this.#random = config.seed;
    for (let mirror = 0; mirror < config.mirrors; mirror++) {
      const [f, least] = [new Feed(mirror), config.pinned && mirror > 0 ? 1 : 0];
      this.#feeds.push(f);
      this.#ranked.splice(least + this.#below(mirror + 1 - least), 0, f);
    }
    this.#numberPlaces();
  }

  #numberPlaces(): void {
    this.#ranked.forEach((f, place) => (f.place = place));
  }

  #noteLead(f: Feed): void {
    if (f !== this.#leader) [this.#leader, this.#leads] = [f, 0];
    if (++this.#leads !== LEADS_TO_RISE || this.#isPinned(f)) return;
    this.#ranked.splice(f.place, 1);
    this.#ranked.splice(this.#config.pinned ? 1 : 0, 0, f);
    this.#numberPlaces();
  }

  /** All mirrors, by rank. */
  get ranked(): number[] {
    return this.#ranked.map(({ mirror }) => mirror);
  }

  /** Takes an event, and returns what to do, in order, and when to send a "tick" if nothing else happens. */
  step(now: number, event: Event): { actions: Action[]; wake: number } {
    [this.#now, this.#actions] = [now, []];
    if (event.kind === "want") this.#want(event.round);
    else if (event.kind === "spare") this.#feeds[event.mirror].joinAt = -NEVER;
    else if (event.kind === "fetched") this.#takeFetched(this.#feeds[event.mirror], event.round);
    else if (event.kind !== "tick") this.#hearStream(this.#feeds[event.mirror], event);
    if (!this.#wanted) return { actions: this.#actions, wake: NEVER };
    this.#endOutage();
    this.#dropSilent();
    let wake = this.#dialAllDue();
    for (const f of this.#ranked)
      if (f.stream) wake = Math.min(wake, f.stream.deadline, this.#renewalTime(f, f.stream));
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
    for (const f of this.#ranked) f.spared = !f.stream;
  }

  #silenceLimit(f: Feed): number {
    return Math.min(divide(this.#config.period * 9, 8), 15_000) + GRACE + 2 * f.slack;
  }

  #rank(f: Feed): number {
    const cramped = this.#isCramped();
    const isOlder = (other: Feed) => (other.dialledAt - f.dialledAt || other.place - f.place) < 0;
    const isOvertaken = (other: Feed) => !!other.stream && isDialling(other.stream) && other.dialledAt < f.dialledAt;
    const isBefore = (other: Feed) =>
      cramped ? hasSpoken(other) && isOlder(other) : other.place < f.place && !isOvertaken(other);
    const before = this.#count((other) => isBefore(other) && holdsRank(other));
    return Math.min(before, LAST_RANK);
  }

  #isCramped(): boolean {
    return this.#ranked.some((f) => f.full && !works(f));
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
    if (this.#ranked.some(hasSpoken)) return;
    [this.#rejoins, this.#awaited] = [this.#dueAt !== NEVER, this.#newest + 1];
    for (const f of this.#ranked) {
      f.spared &&= this.#rejoins;
      if (!f.full) f.pausedAt = f.hurryAt;
      f.joinAt = this.#isPinned(f) ? -NEVER : NEVER;
    }
  }

  #isPinned(f: Feed): boolean {
    return !!this.#config.pinned && f.mirror === 0;
  }

  #dialAllDue(): number {
    for (;;) {
      const { next, at } = this.#nextDial();
      if (at > this.#now) return at;
      this.#dial(next);
    }
  }

  #nextDial(): { next: Feed; at: number } {
    const spoken = this.#ranked.some(hasSpoken);
    let failsAt = this.#ranked.some(works) ? this.#starvedAt : NEVER;
    for (const { stream, slack } of this.#ranked.filter(hasSpoken)) {
      failsAt = Math.min(failsAt, Math.max(this.#starvedAt, beganAt(stream!) + SPREAD + 2 * slack));
    }
    const hurries = !spoken && this.#count(hasStream) < MOST_HURRIED;
    const busy = this.#ranked.some(({ stream }) => stream && isDialling(stream)) ? STEADY : 0;
    const rank = this.#count((f) => hasSpoken(f) && holdsRank(f));
    let [next, at] = [this.#ranked[0], NEVER];
    for (const f of this.#ranked) {
      if (spoken && f.joinAt === NEVER)
        f.joinAt = this.#now + (this.#rejoins ? RESPITE : LEISURE) + this.#below(JOINING);
      if (!f.stream) {
        let ready = Math.max(f.pausedAt, f.joinAt + busy);
        if (this.#rejoins) ready = Math.max(ready, Math.min(this.#rejoinAt, f.joinAt + REJOINING));
        ready = Math.min(ready, this.#searchTime(f, failsAt, rank));
        if (hurries) ready = Math.min(ready, Math.max(f.hurryAt, this.#turnAt));
        else if (spoken && f.full && rank < KEPT)
          ready = Math.min(ready, Math.max(f.hurryAt, this.#last!.dialledAt + TURN + QUICK_DIAL * rank));
        ready = Math.max(ready, this.#now);
        if (ready < at || (ready === at && f.pause < next.pause)) [next, at] = [f, ready];
      }
    }
    return { next, at };
  }

  #searchTime(f: Feed, failsAt: number, rank: number): number {
    if (f.spared && !f.full && f.pause <= MOST_PAUSE) return this.#starvedAt;
    let at = Math.min(failsAt, this.#starvedAt + PATIENCE);
    if (rank >= KEPT && f.pause > MOST_PAUSE) at = Math.min(Math.max(at, f.dialledAt + MOST_PAUSE), at + FULL_PATIENCE);
    const triedAt = Math.max(f.dialledAt, f.downAt);
    if (triedAt >= at) return triedAt + SEARCH_EVERY;
    return triedAt >= this.#dueAt && failsAt > at ? Math.min(triedAt + SEARCH_EVERY, failsAt) : at;
  }

  #dial(f: Feed): void {
    const limit = f.dialLimit + QUICK_DIAL * Math.min(divide(this.#timeouts, this.#config.mirrors), MOST_STRETCH);
    f.stream = new Stream(this.#now + limit, this.#polling);
    const turns = Math.min(this.#count(hasStream), MOST_HURRIED) * (f.downAt >= this.#dueAt ? CROWD_TURNS : 1);
    [f.dialledAt, this.#last, this.#turnAt] = [this.#now, f, this.#now + this.#about(TURN * turns)];
    [f.spared, this.#rejoinAt] = [false, this.#now + JOINING];
    this.#actions.push({ kind: "dial", mirror: f.mirror });
  }

  #endOutage(): void {
    if (!this.#rejoins || this.#awaited === 0 || this.#newest < this.#awaited || !this.#ranked.some(works)) return;
    const withdraws = this.#now >= this.#withdrawAt;
    if (withdraws) this.#withdrawAt = this.#now + MOST_PAUSE;
    this.#awaited = 0;
    for (const f of this.#ranked) {
      if (withdraws && f.stream && isDialling(f.stream) && f.joinAt > this.#now) {
        [f.stream, f.spared] = [undefined, true];
        this.#actions.push({ kind: "close", mirror: f.mirror, failed: false, surplus: true });
      }
    }
  }

  #noteHandshake(f: Feed): void {
    const took = this.#now - f.dialledAt;
    if (took < QUICK_DIAL) this.#timeouts = 0;
    f.slack = Math.min(divide(took, 2), MOST_SLACK);
    f.dialLimit = Math.min(QUICK_DIAL + 2 * took, SLOW_DIAL);
    f.quickest = Math.min(f.quickest, took);
    if (!this.#rejoins) return;
    const wait = Math.min(1 + YIELDING * (took - f.quickest), JOINING);
    this.#rejoinAt = this.#now + (this.#ranked.some(hasSpoken) ? this.#about(wait) : RESPITE + this.#below(wait));
  }

  #drop(f: Feed): void {
    const s = f.stream!;
    const lasted = s.works && this.#now - f.dialledAt >= STEADY;
    f.full = !lasted && (s.works || s.spokeAt !== NEVER) && s.rank >= KEPT;
    f.joinAt = -NEVER;
    this.#close(f, true);
    if (lasted) f.pause = LEAST_PAUSE;
    else if (f.full) f.pause = Math.min(Math.max(8 * f.pause, MOST_PAUSE), MOST_FULL_PAUSE);
    else f.pause = Math.max(f.pause, LEAST_PAUSE, Math.min(2 * f.pause, MOST_PAUSE));
    f.pausedAt = this.#now + this.#about(f.pause);
    f.hurryAt = this.#now + this.#about(Math.min(f.pause, MOST_PAUSE) / 8);
    if (s.works) f.hurryAt = this.#now + this.#about(SPREAD);
    if (f.pause === LEAST_PAUSE && (this.#isPinned(f) || this.#count(hasSpoken) < KEPT)) f.pausedAt = f.hurryAt;
    if (isDialling(s) && f === this.#last) this.#turnAt = this.#rejoinAt = this.#now;
    this.#putOffJoining();
  }

  // streams.go

  #hearStream(f: Feed, event: Event): void {
    const s = f.stream;
    if (!s) return;
    if (event.kind === "connected") {
      this.#noteHandshake(f);
      this.#ask(f, s);
    } else if (event.kind === "spoke") {
      [s.spokeAt, s.deadline, s.endless] = [this.#now, this.#now + this.#silenceLimit(f), !!event.endless];
      if (s.endless && this.#dueAt !== NEVER) s.left = this.#manyEvents();
    } else if (event.kind === "round") {
      [s.have, s.gave, s.doubted] = [event.round, true, false];
      s.level = s.have >= this.#newest || (s.have + 1 === this.#newest && this.#now - this.#newestAt < GRACE);
      if (event.round > this.#newest) this.#noteLead(f);
      this.#advance(event.round);
      this.#noteEvent(f, s);
    } else if (event.kind === "repeat") {
      const hadTime = this.#now - this.#newestAt > 2 * GRACE + f.slack;
      const lacks = s.have + 1 < this.#newest || (s.have < this.#newest && hadTime);
      const isFarBehind = s.have + divide(MOST_BEHIND, this.#config.period) + 1 < this.#newest;
      if (s.endless ? isFarBehind : lacks && s.left > FEW_EVENTS) return this.#drop(f);
      s.level = s.have === this.#newest;
      this.#doubt(f, s);
      this.#noteEvent(f, s);
    } else if (event.kind === "failed") {
      if (isDialling(s) || this.#now >= this.#starvedAt) f.downAt = this.#now;
      this.#drop(f);
    }
  }

  #noteEvent(f: Feed, s: Stream): void {
    const soonest = Math.min(divide(this.#config.period, 2), 5000);
    s.flows ||= this.#now - s.spokeAt >= soonest;
    if (s.polls && s.flows) s.polls = this.#polling = false;
    [s.works, s.deadline] = [true, this.#now + this.#silenceLimit(f)];
    s.left--;
    if (s.left === 0 && s.endless) this.#review(f, s);
    else if (s.left === 0 && s.gave) this.#ask(f, s);
    else if (s.left === 0) s.deadline = s.askedAt + soonest;
  }

  #review(f: Feed, s: Stream): void {
    s.left = this.#manyEvents();
    if (!s.level) return;
    if (s.doubted || this.#dueAt === NEVER) return this.#fetchNext(f, s);
    if ((s.rank === 0) === (this.#rank(f) === 0) || this.#isAlone(f) || this.#isCramped()) return;
    this.#close(f, false);
    this.#dial(f);
  }

  #isAlone(f: Feed): boolean {
    return this.#count((other) => other !== f && works(other) && holdsRank(other)) === 0;
  }

  #manyEvents(): number {
    return MOST_EVENTS - this.#below(MOST_EVENTS / 2);
  }

  #ask(f: Feed, s: Stream): void {
    [s.askedAt, s.spokeAt, s.have, s.gave] = [this.#now, NEVER, this.#newest, false];
    s.rank = this.#rank(f);
    const mayRise = s.rank >= KEPT && this.#isCramped();
    if (s.polls) s.left = 1;
    else if (s.level && !mayRise) s.left = this.#manyEvents();
    else s.left = FEW_EVENTS;
    s.deadline = this.#now + (isMute(s) ? MUTE_LIMIT + f.slack : this.#silenceLimit(f));
    this.#actions.push({ kind: "ask", mirror: f.mirror, from: s.have + 1, count: s.left, rank: s.rank });
  }

  #doubt(f: Feed, s: Stream): void {
    if (s.doubted || (s.left === 1 && !s.endless) || this.#now < this.#dueAt) return;
    const better = this.#count((other) => other.place < f.place && works(other));
    if (this.#isAlone(f) || (better < KEPT && this.#now - this.#newestAt > 3 * this.#config.period)) {
      this.#fetchNext(f, s);
    }
  }

  #fetchNext(f: Feed, s: Stream): void {
    s.doubted = true;
    this.#actions.push({ kind: "fetch", mirror: f.mirror, from: this.#newest + 1, count: 1 });
  }

  #takeFetched({ stream: s, slack }: Feed, round: number): void {
    this.#advance(round);
    if (s?.doubted && s.have < round) s.deadline = Math.min(s.deadline, this.#now + GRACE / 2 + slack);
  }

  #renewalTime(f: Feed, s: Stream): number {
    if (s.level || this.#dueAt === NEVER || f.dialledAt >= this.#dueAt) return NEVER;
    if (isDialling(s)) return Math.max(this.#starvedAt, f.dialledAt + QUICK_DIAL + 4 * f.slack);
    return this.#starvedAt + 2 * f.slack;
  }

  #dropSilent(): void {
    for (const f of this.#ranked) {
      const s = f.stream;
      if (!s) continue;
      if (this.#now >= this.#renewalTime(f, s)) {
        this.#dialAllDue();
        this.#close(f, false);
        this.#dial(f);
      } else if (this.#now < s.deadline) {
        continue;
      } else if (isDialling(s)) {
        if (this.#count(works) === 0) this.#timeouts++;
        this.#drop(f);
        if (!this.#ranked.some(hasSpoken)) this.#dial(f);
      } else if (s.left === 0) {
        this.#ask(f, s);
      } else {
        this.#polling ||= s.spokeAt === NEVER || (s.endless && !s.flows);
        this.#drop(f);
      }
    }
  }

  #close(f: Feed, failed: boolean): void {
    f.stream = undefined;
    this.#actions.push({ kind: "close", mirror: f.mirror, failed });
  }
}
