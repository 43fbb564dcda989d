// The rules by which a client waits for rounds at mirrors that it does not trust.
//
// This is a line-by-line port of the Go package internal/follow, whose comments give the reason for each rule. It
// leaves out the rules for reads, which are in servers.ts and lines.ts. docs/vectors/clients/follow.json holds the two
// to the same behaviour. Times are whole milliseconds, on a clock that never goes back.

/** The time to wake a machine that waits for nothing. */
export const NEVER = Number.MAX_SAFE_INTEGER;

const KEPT = 2;
const MOST_EVENTS = 30;
const FEW_EVENTS = 2;
const BEST_SCORE = 5;

const MUTE_LIMIT = 1000;
const MOST_SLACK = 2000;
const LEAD = 60;

const HELLO_LIMIT = 3000;
const QUICK_DIAL = 2500;
const SLOW_DIAL = 10_000;
const MOST_STRETCH = 10;

const DIAL_GAP = 500;
const SPREAD = 200;
const FAILED_PAUSE = 2000;

const HURRIED = 4;
const REPLACE_EVERY = 10_000;

const JOIN_AFTER = 10_000;
const STEADY = 10_000;
const LOST_PAUSE = 16_000;
const LEAST_FULL_PAUSE = 20_000;
const MOST_FULL_PAUSE = 300_000;

const OVERDUE = 400;
const PATIENCE = 2600;
const MOST_UNTRIED = 3500;

export interface Config {
  /** How many there are. They are numbered from 0. */
  mirrors: number;
  period: number;
  /** 32 bits. Each client needs its own, or a crowd would move as one. */
  seed: number;
  /** The user trusts mirror 0, so its stream is never a further one. */
  pinned?: boolean;
}

/** Something that the driver tells a machine. internal/follow/events.go says when. */
export type Event =
  | { kind: "want"; round: number }
  | { kind: "tick" }
  | { kind: "connected" | "failed" | "readFailed"; mirror: number }
  | { kind: "spoke"; mirror: number; dueIn?: number }
  | { kind: "round"; mirror: number; round: number }
  | { kind: "heartbeat"; mirror: number; early?: boolean; missed?: number };

/** Tells a mirror how much the client depends on a stream. */
export type Role = "first" | "second" | "further";

/** Something that a machine has its driver do. */
export type Action =
  | { kind: "dial"; mirror: number }
  | { kind: "close"; mirror: number; failed: boolean }
  | { kind: "ask"; mirror: number; from: number; count: number; role: Role };

interface Stream {
  mirror: number;
  began: number;
  deadline: number;
  owedAt: number;
  spokeAt: number;
  beatAt: number;
  leeway: number;
  have: number;
  left: number;
  slack: number;
  role?: Role;
  dialling?: boolean;
  unproven?: boolean;
  idle?: boolean;
  mute?: boolean;
  works?: boolean;
  led?: boolean;
  cut?: boolean;
  polls: boolean;
}

interface Pause {
  restedAt: number;
  joinAt: number;
  length: number;
  dialledAt: number;
  dialLimit: number;
  full: boolean;
}

/** One client's state. It does nothing until it gets a "want". */
export class Machine {
  #config: Config;
  #random: number;
  #now = 0;
  #actions: Action[] = [];

  #queue: number[] = [];
  #pauses: Pause[];
  #streams: Stream[] = [];
  #first?: Stream;
  #second?: Stream;
  #score = 0;
  #polling = false;

  #wanted = false;
  #newest = 0;
  #newestAt = 0;

  #timeouts = 0;
  #dialAt = 0;
  #replaceAt = -NEVER;
  #dueAt = 0;
  #searchAt = 0;
  #alarmAt = 0;

  constructor(config: Config) {
    this.#config = config;
    this.#random = config.seed;
    const pause = { restedAt: 0, joinAt: 0, length: 0, dialledAt: 0, dialLimit: SLOW_DIAL, full: false };
    this.#pauses = Array.from({ length: config.mirrors }, () => ({ ...pause }));
    for (let mirror = 0; mirror < config.mirrors; mirror++) this.#queue.splice(this.#below(mirror + 1), 0, mirror);
    if (config.pinned) this.#queue = [0, ...this.#queue.filter((mirror) => mirror !== 0)];
  }

  /** All mirrors, in the order in which they would be dialled. */
  get queue(): readonly number[] {
    return this.#queue;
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
    else if (event.kind === "readFailed") this.#rest(event.mirror);
    else if (heard) this.#hear(heard, event);
    for (const s of [...this.#streams]) {
      if (Math.min(s.deadline, s.owedAt) <= now) {
        if (s.mute) this.#polling = true;
        if (s.dialling && this.#working() === 0) this.#timeouts++;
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
      [this.#newest, this.#newestAt, this.#dialAt] = [round - 1, NEVER, this.#now];
      this.#putOffJoining();
      this.#expectFirst();
    }
  }

  #hear(s: Stream, event: Event): void {
    switch (event.kind) {
      case "connected":
        if (this.#now - s.began < HELLO_LIMIT) this.#timeouts = 0;
        s.dialling = false;
        s.idle = true;
        s.have = this.#newest;
        s.slack = Math.min(Math.floor((this.#now - s.began) / 2), MOST_SLACK);
        this.#pauses[s.mirror].dialLimit = Math.min(QUICK_DIAL + 2 * (this.#now - s.began), SLOW_DIAL);
        if (this.#newestAt !== NEVER && this.#now < this.#searchAt)
          s.owedAt = Math.max(this.#searchAt, this.#now + OVERDUE + 2 * s.slack);
        return this.#ask(s);
      case "spoke":
        s.mute = false;
        s.spokeAt = this.#now;
        s.deadline = this.#now + this.#silenceLimit(s);
        if (this.#newestAt === NEVER)
          this.#searchAt = Math.min(this.#searchAt, this.#now + (event.dueIn ?? 0) + this.#overdueAfter());
        return;
      case "round":
        this.#takeRound(s, event.round);
        return this.#noteProgress(s);
      case "heartbeat":
        return this.#takeHeartbeat(s, event.early, event.missed);
      case "failed":
        s.cut = true;
        return this.#drop(s);
    }
  }

  #takeRound(s: Stream, round: number): void {
    s.have = round;
    s.owedAt = NEVER;
    s.unproven = s.idle = false;
    if (s.have > this.#newest) {
      this.#newest = s.have;
      this.#newestAt = this.#now;
      s.led = true;
      this.#expectNext();
    }
    for (const other of this.#streams) {
      if (!other.dialling && other.have < this.#newest) {
        other.owedAt = Math.min(other.owedAt, this.#now + this.#behindLimit() + other.slack);
      }
    }
    if (!this.#first || s !== this.#second || s.role !== "second" || s.have < this.#newest) return;
    if (this.#now - this.#newestAt >= LEAD) this.#score = Math.min(this.#score + 1, BEST_SCORE);
    else this.#score--;
  }

  #takeHeartbeat(s: Stream, early?: boolean, missed = 0): void {
    s.leeway += missed - Math.max(0, s.beatAt - this.#now);
    if (s.leeway < 0) return this.#drop(s);
    s.beatAt = this.#now + this.#beatLimit();
    s.idle = true;
    if (early && this.#newestAt === NEVER) this.#expectFirst();
    if (this.#isStuck(s)) return this.#redial(s);
    this.#noteProgress(s);
  }

  #noteProgress(s: Stream): void {
    if (s.polls && this.#now - s.spokeAt >= this.#beatLimit()) s.polls = this.#polling = false;
    s.works = true;
    s.mute = false;
    s.deadline = this.#now + this.#silenceLimit(s);
    s.left--;
    if (s.left === 0) this.#ask(s);
  }

  #cast(s: Stream): Role {
    const fit = s.works || this.#working() < KEPT;
    if (s === this.#second && (!this.#first || this.#score < 0)) {
      [this.#first, this.#second, this.#score] = [s, this.#first, 0];
    } else if (fit && !this.#first) {
      [this.#first, this.#score] = [s, 0];
    } else if (fit && !this.#second && s !== this.#first) {
      this.#second = s;
    }
    if (s === this.#first) return "first";
    if (s === this.#second || this.#isPinned(s.mirror)) return "second";
    return this.#alarmed() && (!s.works || this.#wasFull(s.mirror)) ? "second" : "further";
  }

  #wasFull(mirror: number): boolean {
    return this.#pauses[mirror].length >= LEAST_FULL_PAUSE;
  }

  #ask(s: Stream): void {
    s.role = this.#cast(s);
    s.unproven = !this.#alarmed();
    s.spokeAt = NEVER;
    s.deadline = this.#now + this.#silenceLimit(s);
    s.beatAt = this.#now + this.#beatLimit();
    s.left = this.#eventsFor(s);
    if (!s.polls && !s.works) {
      s.mute = true;
      s.deadline = this.#now + MUTE_LIMIT + s.slack;
    }
    this.#actions.push({ kind: "ask", mirror: s.mirror, from: s.have + 1, count: s.left, role: s.role });
  }

  #eventsFor(s: Stream): number {
    if (s.polls) return 1;
    if (this.#alarmed() && s.idle) return FEW_EVENTS;
    if (s.role === "further") {
      const least = Math.min(Math.max(this.#working() - KEPT, 1), MOST_EVENTS / 2);
      return least + this.#below(least + 1);
    }
    if (s === this.#second && !this.#first!.works) return FEW_EVENTS;
    return MOST_EVENTS - this.#below(MOST_EVENTS / 2);
  }

  #isStuck(s: Stream): boolean {
    const covered = this.#streams.some((other) => other !== s && other.works && !other.dialling);
    return this.#alarmed() && s.role !== "further" && s.unproven === true && s.left > FEW_EVENTS && covered;
  }

  #close(s: Stream, failed: boolean): void {
    this.#streams = this.#streams.filter((other) => other !== s);
    if (this.#first === s) this.#first = undefined;
    else if (this.#second === s) this.#second = undefined;
    this.#actions.push({ kind: "close", mirror: s.mirror, failed });
  }

  #beatLimit(): number {
    return Math.min(Math.floor(this.#config.period / 2), 5000);
  }

  #silenceLimit(s: Stream): number {
    return Math.floor((this.#config.period * 5) / 4) + 500 + 2 * s.slack;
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

  // The rest is dial.go.

  #expectFirst(): void {
    this.#dueAt = NEVER;
    this.#searchAt = this.#alarmAt = this.#now + this.#config.period + PATIENCE + this.#below(SPREAD / 2);
  }

  #expectNext(): void {
    const { period } = this.#config;
    this.#dueAt = Math.min(this.#dueAt, this.#now) + period + Math.floor(period / 2000) + 1;
    const moment = this.#below(SPREAD / 2);
    this.#searchAt = this.#dueAt + this.#overdueAfter() + moment;
    this.#alarmAt = this.#now + period + PATIENCE + moment;
  }

  #overdueAfter(): number {
    return Math.min(PATIENCE, ...this.#streams.filter((s) => !s.dialling).map((s) => OVERDUE + 2 * s.slack));
  }

  #alarmed(): boolean {
    return this.#now >= this.#alarmAt;
  }

  #searchTurn({ full, length, dialledAt, restedAt }: Pause): number {
    const spared = full && length > LEAST_FULL_PAUSE;
    if (spared && dialledAt < this.#alarmAt)
      return Math.min(Math.max(this.#searchAt, dialledAt + LOST_PAUSE), this.#alarmAt);
    if (spared) return dialledAt + LOST_PAUSE;
    if (dialledAt < this.#searchAt) return this.#searchAt;
    return Math.min(Math.max(Math.min(restedAt, dialledAt + HELLO_LIMIT), this.#misledAt()), dialledAt + MOST_UNTRIED);
  }

  #misledAt(): number {
    return Math.min(NEVER, ...this.#streams.map((s) => (s.works ? 0 : s.began + FAILED_PAUSE)));
  }

  #putOffJoining(): void {
    for (const [mirror, pause] of this.#pauses.entries()) {
      if (!this.#isPinned(mirror)) pause.joinAt = this.#now + this.#about(JOIN_AFTER);
    }
  }

  #nextDial(): { mirror: number; at: number } {
    let next = { mirror: 0, at: NEVER };
    if (!this.#wanted || this.#streams.length === this.#config.mirrors) return next;
    const turn = this.#nextTurn();
    for (const mirror of this.#queue) {
      const pause = this.#pauses[mirror];
      const due = Math.max(pause.restedAt, Math.min(turn, pause.joinAt));
      const at = Math.max(this.#now, Math.min(due, this.#searchTurn(pause)));
      if (at < next.at && !this.#streamFrom(mirror)) next = { mirror, at };
    }
    return next;
  }

  #nextTurn(): number {
    let [turn, most] = [this.#dialAt, KEPT + 1];
    const working = this.#working();
    if (working >= KEPT || (working === 0 && this.#spoken() >= KEPT)) return NEVER;
    if (working > 0) [turn, most] = [Math.max(this.#dialAt, this.#replaceAt), 1];
    for (const s of [...this.#streams].reverse()) {
      if (!s.works) most--;
      if (most === 0) return Math.max(turn, s.began + HELLO_LIMIT);
    }
    return turn;
  }

  #dial(mirror: number): void {
    this.#sendToBack(mirror);
    const stretch = Math.min(Math.floor(this.#timeouts / this.#config.mirrors), MOST_STRETCH);
    const limit = this.#pauses[mirror].dialLimit + HELLO_LIMIT * stretch;
    const times = { began: this.#now, deadline: this.#now + limit, owedAt: NEVER, spokeAt: 0, beatAt: 0, slack: 0 };
    this.#streams.push({ mirror, ...times, leeway: 0, have: 0, left: 0, dialling: true, polls: this.#polling });
    this.#dialAt = this.#now + DIAL_GAP;
    this.#pauses[mirror].dialledAt = this.#now;
    this.#actions.push({ kind: "dial", mirror });
  }

  #redial(s: Stream): void {
    s.dialling = true;
    s.began = this.#now;
    s.deadline = this.#now + this.#pauses[s.mirror].dialLimit;
    s.owedAt = NEVER;
    this.#actions.push({ kind: "close", mirror: s.mirror, failed: false }, { kind: "dial", mirror: s.mirror });
  }

  #rest(mirror: number): void {
    this.#pauses[mirror].restedAt = this.#now + this.#about(FAILED_PAUSE);
    this.#sendToBack(mirror);
  }

  #sendToBack(mirror: number): void {
    this.#queue = [...this.#queue.filter((other) => other !== mirror), mirror];
  }

  #drop(s: Stream): void {
    this.#close(s, true);
    if (s.works) this.#sendToBack(s.mirror);
    else this.#rest(s.mirror);
    this.#planRejoining(s);
    if (s.works && this.#working() === 0) this.#putOffJoining();
    const soon = this.#now + 1 + this.#below(SPREAD);
    if (this.#dialAt <= this.#now || soon < this.#dialAt) this.#dialAt = soon;
    if (this.#working() >= KEPT || this.#isPinned(s.mirror)) return;
    this.#replaceAt =
      Math.min(Math.max(this.#replaceAt, this.#now - HURRIED * REPLACE_EVERY), this.#now) + REPLACE_EVERY;
  }

  #planRejoining(s: Stream): void {
    const pause = this.#pauses[s.mirror];
    const lasted = s.works && this.#now - s.began >= STEADY;
    const answered = s.works === true || s.spokeAt !== NEVER;
    const spare = s.role === "further" || (s.role === "second" && this.#wasFull(s.mirror) && this.#alarmed());
    pause.full = !lasted && !s.led && s.cut === true && spare && answered;
    if (pause.full && pause.length > LOST_PAUSE) pause.length = Math.min(8 * pause.length, MOST_FULL_PAUSE);
    else if (pause.full) pause.length = LEAST_FULL_PAUSE;
    else if (lasted && this.#isPinned(s.mirror)) pause.length = SPREAD;
    else if (lasted) pause.length = FAILED_PAUSE;
    else if (s.led) pause.length = Math.min(Math.max(2 * pause.length, FAILED_PAUSE), LOST_PAUSE);
    else pause.length = Math.max(pause.length, Math.min(Math.max(2 * pause.length, FAILED_PAUSE), LOST_PAUSE));
    pause.joinAt = this.#now + this.#about(pause.length);
  }
}
