// The rules by which a client waits for rounds at mirrors that it does not trust.
//
// This is a line-by-line port of the Go package internal/follow, whose comments give the reason for each rule.
// docs/vectors/clients/follow.json holds the two to the same behaviour. Times are whole milliseconds, on a clock
// that never goes back.

/** The time to wake a machine that waits for nothing. */
export const NEVER = Number.MAX_SAFE_INTEGER;

const KEPT = 2;
const MOST_EVENTS = 30;
const FEW_EVENTS = 2;
const MOST_STRETCH = 10;
const BEST_SCORE = 5;

const DIAL_LIMIT = 3000;
const MUTE_LIMIT = 1000;
const LEAD = 60;

const DIAL_GAP = 500;
const SPREAD = 200;
const FAILED_PAUSE = 2000;

const HURRIED = 4;
const REPLACE_EVERY = 10_000;

const PATIENCE = 2600;
const ON_TIME = 1000;
const LATE_ROUNDS = 5;
const ROTATE_EVERY = 600_000;
const HALTED_EVERY = 40_000;

const RETRY_PRICE = 10;
const RESERVE = 5 * RETRY_PRICE;
const CALM = 1000;
const READ_DIAL_EVERY = 4000;

export interface Config {
  /** How many there are. They are numbered from 0. */
  mirrors: number;
  period: number;
  /** 32 bits. Each client needs its own, or a crowd would move as one. */
  seed: number;
  /** The user trusts mirror 0, so one stream is from there whenever it can be. */
  pinned?: boolean;
}

/** Something that the driver tells a machine. internal/follow/events.go says when. */
export type Event =
  | { kind: "want"; round: number }
  | { kind: "tick" }
  | { kind: "connected" | "spoke" | "failed" | "readFailed"; mirror: number }
  | { kind: "round"; mirror: number; round: number; late?: boolean }
  | { kind: "heartbeat"; mirror: number; early?: boolean }
  | { kind: "read"; tried: readonly number[]; hedge?: boolean }
  | { kind: "readDial"; urgent?: boolean };

/** Something that a machine has its driver do. */
export type Action =
  | { kind: "dial" | "readFrom"; mirror: number }
  | { kind: "close"; mirror: number; failed: boolean }
  | { kind: "ask"; mirror: number; from: number; count: number; first: boolean }
  | { kind: "readWait"; pause: number };

interface Stream {
  mirror: number;
  began: number;
  deadline: number;
  owedAt: number;
  spokeAt: number;
  beatAt: number;
  have: number;
  left: number;
  dialling?: boolean;
  first?: boolean;
  unproven?: boolean;
  idle?: boolean;
  mute?: boolean;
  works?: boolean;
  probe: boolean;
  polls: boolean;
}

/** One client's state. It does nothing until it gets a "want". */
export class Machine {
  #config: Config;
  #random: number;
  #now = 0;
  #actions: Action[] = [];

  #queue: number[] = [];
  #rested: number[];
  #streams: Stream[] = [];
  #first?: Stream;
  #score = 0;
  #timeouts = 0;
  #polling = false;

  #wanted = false;
  #newest = 0;
  #newestAt = 0;
  #dialAt = 0;
  #replaceAt = -NEVER;
  #pinAt = 0;

  #dueAt = 0;
  #trustUntil = 0;
  #searchAt = 0;
  #searching = false;
  #rescuer?: Stream;
  #searched = 0;
  #rotateAt = 0;

  #paidAt = 0;
  #retriedAt = 0;
  #retryCredit: number;

  constructor(config: Config) {
    this.#config = config;
    this.#random = config.seed;
    this.#rested = new Array(config.mirrors).fill(0);
    this.#retryCredit = this.#mostCredit();
    for (let mirror = 0; mirror < config.mirrors; mirror++) this.#queue.splice(this.#below(mirror + 1), 0, mirror);
    if (config.pinned) this.#queue = [0, ...this.#queue.filter((mirror) => mirror !== 0)];
  }

  /**
   * Takes an event, and returns what to do, in order, and when to send a "tick" if nothing else happens.
   * Once a connection has failed or the machine has closed it, the driver must report nothing more of it.
   */
  step(now: number, event: Event): { actions: Action[]; wake: number } {
    this.#now = now;
    this.#actions = [];
    const heard = "mirror" in event && this.#streamFrom(event.mirror);
    if (event.kind === "want") this.#want(event.round);
    else if (event.kind === "read") this.#read(event.tried, event.hedge);
    else if (event.kind === "readFailed") this.#rest(event.mirror);
    else if (event.kind === "readDial") this.#readDial(event.urgent);
    else if (heard) this.#hear(heard, event);
    for (const s of [...this.#streams]) {
      if (Math.min(s.deadline, s.owedAt) <= now) {
        if (s.mute) this.#polling = true;
        if (s.dialling) this.#timeouts++;
        this.#drop(s);
      }
    }
    let next = this.#nextDial();
    for (; next.at <= now; next = this.#nextDial()) this.#dial(next.mirror);
    let wake = next.at;
    for (const s of this.#streams) wake = Math.min(wake, s.deadline, s.owedAt);
    return { actions: this.#actions, wake };
  }

  #want(round: number): void {
    if (this.#wanted && round === this.#newest + 1) return;
    while (this.#streams.length > 0) this.#close(this.#streams[0], false);
    this.#wanted = round > 0;
    if (this.#wanted) {
      this.#newest = round - 1;
      this.#dialAt = this.#pinAt = this.#now;
      this.#beginWaiting();
    }
  }

  #hear(s: Stream, event: Event): void {
    switch (event.kind) {
      case "connected":
        if (this.#now - s.began < DIAL_LIMIT) this.#timeouts = 0;
        s.dialling = false;
        s.idle = true;
        s.have = this.#newest;
        return this.#ask(s);
      case "spoke":
        s.mute = false;
        s.spokeAt = this.#now;
        s.deadline = this.#now + this.#silenceLimit();
        if (!s.works && this.#spoken() === KEPT && this.#now < this.#searchAt) this.#abandonAttempts();
        return;
      case "round":
        this.#takeRound(s, event.round, event.late);
        return this.#noteProgress(s);
      case "heartbeat":
        return this.#takeHeartbeat(s, event.early);
      case "failed":
        return this.#drop(s);
    }
  }

  #takeRound(s: Stream, round: number, late?: boolean): void {
    s.have = round;
    s.owedAt = NEVER;
    s.unproven = s.idle = false;
    if (this.#searching) s.probe = false;
    if (s.have > this.#newest) {
      this.#newest = s.have;
      this.#newestAt = this.#now;
      this.#noteRound(late);
      if (this.#searching && !s.works) [this.#rescuer, this.#searched] = [s, 0];
    }
    for (const other of this.#streams) {
      if (!other.dialling && other.have < this.#newest) {
        other.owedAt = Math.min(other.owedAt, this.#now + this.#behindLimit());
      }
    }
    if (!this.#first || s.first || s.have < this.#newest) return;
    if (this.#now - this.#newestAt >= LEAD) this.#score = Math.min(this.#score + 1, BEST_SCORE);
    else this.#score--;
  }

  #takeHeartbeat(s: Stream, early?: boolean): void {
    if (this.#now < s.beatAt) return this.#drop(s);
    s.beatAt = this.#now + this.#beatLimit();
    s.idle = true;
    if (early && this.#dueAt === NEVER) this.#beginWaiting();
    if (this.#isStuck(s)) return this.#redial(s);
    this.#noteProgress(s);
  }

  #noteProgress(s: Stream): void {
    if (s.polls && this.#now - s.spokeAt >= this.#beatLimit()) s.polls = this.#polling = false;
    s.works = true;
    s.mute = false;
    s.deadline = this.#now + this.#silenceLimit();
    s.left--;
    if (s.left === 0) this.#ask(s);
    if (this.#working() > KEPT) {
      const spare = this.#streams.reduce((a, b) => (this.#worth(b) < this.#worth(a) ? b : a));
      this.#close(spare, false);
    }
    s.probe = false;
  }

  #worth(s: Stream): number {
    if (!s.works || s === this.#rescuer || this.#isPinned(s.mirror)) return 2;
    if (s.probe) return -1;
    return s === this.#first ? 1 : 0;
  }

  #abandonAttempts(): void {
    for (const s of this.#streams.filter((s) => s.dialling || s.mute)) {
      if (!this.#isPinned(s.mirror)) this.#close(s, false);
    }
  }

  #ask(s: Stream): void {
    if (!this.#first || (this.#first !== s && this.#score < 0)) {
      this.#first = s;
      this.#score = 0;
    }
    s.first = this.#first === s;
    s.unproven = !this.#searching;
    s.left = 1;
    s.spokeAt = NEVER;
    s.deadline = this.#now + this.#silenceLimit();
    s.beatAt = this.#now + this.#beatLimit();
    const unsettled = !s.first && (!this.#first.works || this.#streams.length > KEPT);
    if (!s.polls)
      s.left = (this.#searching && s.idle) || unsettled ? FEW_EVENTS : MOST_EVENTS - this.#below(MOST_EVENTS / 2);
    if (!s.polls && !s.works) {
      s.mute = true;
      s.deadline = this.#now + MUTE_LIMIT;
    }
    this.#actions.push({ kind: "ask", mirror: s.mirror, from: s.have + 1, count: s.left, first: s.first });
  }

  #nextDial(): { mirror: number; at: number } {
    let next = { mirror: 0, at: NEVER };
    if (!this.#wanted) return next;
    const working = this.#working();
    const turn = this.#nextTurn();
    let earliest = working >= KEPT ? Math.max(turn, this.#rotateAt) : turn;
    earliest = Math.min(earliest, this.#nextSearch());
    for (const mirror of this.#queue) {
      const at = Math.max(this.#now, earliest, this.#rested[mirror]);
      if (at < next.at && !this.#streamFrom(mirror)) next = { mirror, at };
    }
    const at = Math.max(this.#now, this.#rested[0], Math.min(this.#pinAt, this.#searchAt));
    return this.#isPinned(0) && at <= next.at && !this.#streamFrom(0) ? { mirror: 0, at } : next;
  }

  #nextTurn(): number {
    const working = this.#working();
    if (working === 0 && this.#spoken() < KEPT && this.#streams.length <= KEPT) return this.#dialAt;
    if (working === this.#streams.length && working <= KEPT) return Math.max(this.#dialAt, this.#replaceAt);
    return NEVER;
  }

  #dial(mirror: number): void {
    if (this.#isPinned(mirror)) this.#pinAt = this.#now + this.#about(REPLACE_EVERY);
    const probe = this.#noteAttempt();
    this.#sendToBack(mirror);
    const limit = DIAL_LIMIT * Math.min(1 + Math.floor(this.#timeouts / this.#config.mirrors), MOST_STRETCH);
    const times = { began: this.#now, deadline: this.#now + limit, owedAt: NEVER, spokeAt: NEVER, beatAt: 0 };
    this.#streams.push({ mirror, ...times, have: 0, left: 0, dialling: true, probe, polls: this.#polling });
    this.#dialAt = this.#now + DIAL_GAP;
    this.#actions.push({ kind: "dial", mirror });
  }

  #rest(mirror: number): void {
    this.#rested[mirror] = this.#now + this.#about(FAILED_PAUSE);
    this.#sendToBack(mirror);
  }

  #sendToBack(mirror: number): void {
    this.#queue = [...this.#queue.filter((other) => other !== mirror), mirror];
  }

  #drop(s: Stream): void {
    this.#close(s, true);
    if (s.works) this.#sendToBack(s.mirror);
    else this.#rest(s.mirror);
    if (s.works) this.#paidAt -= READ_DIAL_EVERY;
    if (s.dialling) this.#searched = Math.max(0, this.#searched - 1);
    const soon = this.#now + 1 + this.#below(SPREAD);
    if (this.#dialAt <= this.#now || soon < this.#dialAt) this.#dialAt = soon;
    if (this.#isPinned(s.mirror)) return;
    this.#replaceAt =
      Math.min(Math.max(this.#replaceAt, this.#now - HURRIED * REPLACE_EVERY), this.#now) + REPLACE_EVERY;
  }

  #close(s: Stream, failed: boolean): void {
    this.#streams = this.#streams.filter((other) => other !== s);
    if (this.#first === s) this.#first = undefined;
    this.#actions.push({ kind: "close", mirror: s.mirror, failed });
  }

  #beatLimit(): number {
    return Math.min(Math.floor(this.#config.period / 2), 5000);
  }

  #silenceLimit(): number {
    return Math.floor((this.#config.period * 5) / 4) + 500;
  }

  #behindLimit(): number {
    return Math.floor(this.#config.period / 4) + 500;
  }

  #isPinned(mirror: number): boolean {
    return !!this.#config.pinned && mirror === 0;
  }

  #streamFrom(mirror: number): Stream | undefined {
    return this.#streams.find((s) => s.mirror === mirror);
  }

  #working(): number {
    return this.#streams.filter((s) => s.works).length;
  }

  #spoken(): number {
    return this.#streams.filter((s) => !s.dialling && !s.mute).length;
  }

  #about(duration: number): number {
    return Math.floor(duration / 2) + this.#below(duration);
  }

  #below(limit: number): number {
    let x = (this.#random = (this.#random + 0x9e3779b9) >>> 0);
    x = Math.imul(x ^ (x >>> 16), 0x85ebca6b);
    x = Math.imul(x ^ (x >>> 13), 0xc2b2ae35);
    return ((x ^ (x >>> 16)) >>> 0) % limit;
  }

  #beginWaiting(): void {
    this.#dueAt = NEVER;
    this.#trust();
    this.#putOffSearch();
  }

  #noteRound(late?: boolean): void {
    if (this.#dueAt === NEVER && late && !this.#searchedAll()) return;
    if (this.#now - ON_TIME < this.#dueAt) this.#trust();
    const { period } = this.#config;
    this.#dueAt = Math.min(this.#dueAt, this.#now) + period + Math.floor(period / 2000) + 1;
    this.#putOffSearch();
  }

  #trust(): void {
    if (this.#searching || this.#rotateAt === 0) this.#rotateAt = this.#now + this.#about(ROTATE_EVERY);
    this.#searching = false;
    this.#searched = 0;
    this.#trustUntil = this.#now + this.#about(LATE_ROUNDS * this.#config.period);
  }

  #putOffSearch(): void {
    const since = Math.min(this.#now, this.#trustUntil);
    this.#searchAt = since + this.#config.period + PATIENCE + this.#below(SPREAD / 2);
  }

  #nextSearch(): number {
    const most = KEPT + Math.max(2, Math.floor(this.#config.mirrors / 6));
    return this.#working() === 0 || this.#searchedAll() || this.#streams.length >= most ? NEVER : this.#searchAt;
  }

  #isStuck(s: Stream): boolean {
    const covered = this.#streams.some((other) => other !== s && other.works && !other.dialling);
    return this.#searching && s.unproven === true && s.left > FEW_EVENTS && covered;
  }

  #redial(s: Stream): void {
    s.dialling = true;
    s.began = this.#now;
    s.deadline = this.#now + DIAL_LIMIT;
    s.owedAt = NEVER;
    this.#actions.push({ kind: "close", mirror: s.mirror, failed: false }, { kind: "dial", mirror: s.mirror });
  }

  #searchedAll(): boolean {
    return this.#searched >= Math.max(6, this.#config.mirrors - KEPT);
  }

  #noteAttempt(): boolean {
    if (this.#working() === 0 || this.#now < this.#searchAt) {
      if (this.#working() >= KEPT && this.#rotateAt <= this.#now) {
        this.#rotateAt = this.#now + this.#about(ROTATE_EVERY);
        this.#rescuer = undefined;
      }
      return false;
    }
    this.#searching = true;
    this.#searched++;
    if (this.#searchedAll()) this.#rotateAt = this.#now + this.#about(HALTED_EVERY);
    return true;
  }

  #mostCredit(): number {
    return RETRY_PRICE * (this.#config.mirrors + 20);
  }

  #read(tried: readonly number[], hedge?: boolean): void {
    const followed = this.#queue.filter((mirror) => this.#streamFrom(mirror));
    const order = [...followed, ...this.#queue].filter((mirror) => !tried.includes(mirror));
    if (this.#now - this.#retriedAt >= CALM) this.#retryCredit = Math.max(this.#retryCredit, KEPT * RETRY_PRICE);
    const failed = (mirror: number) => this.#rested[mirror] > this.#now;
    const sound = order.find((mirror) => !failed(mirror));
    const free = this.#retryCredit < RETRY_PRICE && !hedge && sound !== undefined && tried.some(failed);
    if (tried.length === 0) this.#retryCredit = Math.min(this.#retryCredit + 1, this.#mostCredit());
    else if (!free) {
      if (order.length === 0 || this.#retryCredit < RETRY_PRICE) return;
      if (!hedge || this.#retryCredit > RESERVE) this.#retryCredit -= RETRY_PRICE;
      else if (this.#now - this.#retriedAt < CALM) return;
      this.#retriedAt = this.#now;
    }
    this.#actions.push({ kind: "readFrom", mirror: sound ?? order[0] });
  }

  #readDial(urgent?: boolean): void {
    const price = this.#wanted ? READ_DIAL_EVERY : DIAL_GAP;
    const saved = this.#wanted && !urgent ? KEPT + Math.min(1, this.#spoken()) : this.#config.mirrors + KEPT;
    const pause = this.#paidAt - this.#now - (saved - 1) * price;
    if (pause > 0) this.#actions.push({ kind: "readWait", pause: Math.min(pause, DIAL_GAP) });
    else this.#paidAt = Math.max(this.#paidAt, this.#now) + price;
  }
}
