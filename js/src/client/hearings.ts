// Drives the machine in hearing.ts. Every answer waits in `verdict` until that takes it. Times are in milliseconds.
import type { Chain } from "../beacon/chain.js";
import { TallyglassError } from "../errors.js";
import { ChainClock, ListeningClock } from "./clock.js";
import type { Handovers, Witness } from "./handovers.js";
import { Machine, PATIENCE, type Verdict, WAIT } from "./hearing.js";
import { afterListening, between, orAbort, sleep } from "./http.js";
import { Pins } from "./pins.js";
import { falseIfServers } from "./reads.js";
import type { Servers } from "./servers.js";
import { ASK_AGAIN_AT, Attempts } from "./unheard.js";

/** How many heights one question may ask for, and how many of those are of the present. */
const [MOST_PINS, MOST_NEAR] = [256, 16];
/** How long a question may teach nothing. Answers do not wait so long, but what it brings still counts. */
const QUESTION_TIMEOUT = 5000;
/** How often a caller that waits for a round looks whether a hearing will be needed. */
const LOOK = 500;
/** So many connections stay open after a hearing, for the first reads and streams. */
export const KEPT_CONNECTIONS = 2;

/** One request of a hearing. It asks a server for its lineage, and for the pins of some heights. */
export interface Question {
  /** It is 0 if a stream has asked. */
  hearing: number;
  at: number;
  /** The height at that time. */
  present: number;
  heights: number[];
  /** Each server has its own copy of a hearing's question, which has this until it is answered. */
  attempts?: Attempts;
}

/** What the hearings know of one server. */
interface Source extends Witness {
  /** Those questions that may still cover something, oldest first. */
  asked: Question[];
  /** The newest, while it is under way. */
  open?: { question: Question; done: Promise<void> };
  /** The committee that it has named last, unless it has failed. */
  newest?: string;
}

/** What waits for a hearing. */
export interface Subject {
  /** That of the block which it rests on, or 0 if that is only the lineage. */
  height: number;
  /** It never does without K confirmations. */
  strict?: boolean;
  /** When its call began, by {@link Hearings.now}, if that was before it came. */
  calledAt?: number;
}

export class Hearings {
  readonly pins: Pins;
  /** The newest round that has been verified. */
  newest = 0;
  readonly #machine: Machine;
  readonly #sources: Source[];
  readonly #clock: ChainClock;
  readonly #listened = new ListeningClock();
  /**
   * For how long a question covers anything. A server holds a handover a block before it comes into force. The least
   * keeps a toy chain's clients from doing nothing but ask, and the most has a server that failed asked again soon.
   */
  readonly #span: number;
  /** How early a hearing is renewed. It differs, so that a crowd spreads out. */
  readonly #margin: number;
  /** The heights for the next hearing. */
  readonly #wanted = new Set<number>();
  readonly #waiters = new Set<() => void>();
  /** When a hearing last began, or made one of ASK_AGAIN_AT. */
  #askedAt = 0;
  /** Since when the client has kept streams, if it does. */
  #followingSince?: number;
  #sweptAt = -Infinity;
  /** How many requests are under way beside others that hang. */
  #doubles = 0;
  /** The client is on time until then. Only the second goes back to a hearing in which K showed their pins. */
  #onTimeUntil = -Infinity;
  #confirmedUntil = -Infinity;

  constructor(
    readonly chain: Chain,
    readonly servers: Servers,
    readonly handovers: Handovers,
    /** No answer does without K confirmations. */
    readonly strict: boolean,
  ) {
    const { role } = servers;
    const agreed = chain.lineage.committees.length - 1;
    this.#sources = servers.urls.map(() => ({ asked: [], agreed, checking: 0, taughtAt: -Infinity }));
    this.#machine = new Machine(role);
    this.#clock = new ChainClock(servers.now, role.sources);
    this.pins = new Pins(chain, this.#machine, () => this.#clock.now());
    this.#span = Math.min(Math.max(8000, chain.lineage.params.roundsPerBlock * chain.period), 60_000);
    this.#margin = between(this.#span / 5, this.#span / 3);
  }

  /** The other servers have not shown the lineage with which the client began, and so are asked for all of theirs. */
  doubtAllBut(showing: readonly number[]): void {
    for (const [mirror, source] of this.#sources.entries()) if (!showing.includes(mirror)) source.agreed = 0;
  }

  /** In a break, nothing asks the servers that a hearing went on without. So new streams begin late. */
  noteFollowing(isFollowing: boolean): void {
    if (this.#followingSince === undefined) this.#onTimeUntil = this.#confirmedUntil = -Infinity;
    this.#followingSince = isFollowing ? (this.#followingSince ?? this.#listened.now()) : undefined;
  }

  now(): number {
    return this.#listened.now();
  }

  /** How late a round is, by a clock that the servers can correct. */
  overdue(round: number): number {
    return this.#clock.byTheChain() - +this.chain.due(round);
  }

  heightOf(round: number): number {
    return Math.floor((Math.max(1, round) - 1) / this.chain.lineage.params.roundsPerBlock) + 1;
  }

  /** Whether the committee that seals a height, which is that of the next height, has a known successor. */
  hasSuccessor(height: number): boolean {
    return this.#lastRoundInOffice(height) < Infinity;
  }

  /**
   * Begins a hearing if a subject would have to wait for one soon, so that a client in steady use never does. That asks
   * about some more heights too. Only calls do this, so an unused client sends nothing.
   */
  expect({ height = 0, strict = this.strict } = {}, more: number[] = [], soon = 0): void {
    this.chain.lineage.throwIfConflict();
    const [subject, early] = [{ height, strict }, Math.max(soon, this.#margin)];
    const at = this.#clock.now() + early;
    const needed = !this.#isOnTime(subject, early) && this.#hearingFor(subject, at) > this.#machine.begun;
    // The first hearing shows who has retired.
    if (needed || !this.#machine.isOver(1, this.#listened.now()))
      for (const h of [height, ...more]) this.#wanted.add(h);
    if (needed) this.#beginFor(subject);
  }

  /** The same for a round that is being read. One that is not due begins none, or polls would dial every server. */
  expectRound(round: number): void {
    const height = this.heightOf(round);
    this.expect({ height: this.hasSuccessor(height) ? height : Math.min(height, this.#present()) }, [height]);
  }

  /** Has one hearing serve many blocks of a watch that is behind. A silent server would otherwise hold up each. */
  expectFrom(round: number): void {
    const present = this.#present();
    for (const height of [round, round + 128].map((round) => this.heightOf(round))) {
      if (height < present) this.expect({ height }, range(height, Math.min(present, height + 128)));
    }
  }

  /** Does that from shortly before a round is due, and all through a halt. It returns what stops this. */
  expectBefore(subject: Subject, dueIn: number): () => void {
    const look = () => {
      timer = setTimeout(look, LOOK);
      try {
        this.expect(subject, [], PATIENCE + LOOK);
      } catch {
        // It is a conflict, which the caller meets too.
      }
    };
    let timer = setTimeout(look, Math.max(0, dueIn - PATIENCE - between(0, this.#span / 15)));
    return () => clearTimeout(timer);
  }

  /** Returns once prompt servers have shown their lineages, so that the true one is known before a forged seal comes. */
  async heard(): Promise<void> {
    const subject = { height: 0 };
    while (!this.#isOnTime(subject, 0)) {
      const hearing = this.#ensure(subject);
      if (hearing <= this.#machine.begun && this.#machine.isOver(hearing, this.#listened.now()) && !this.#isPaging())
        break;
      await this.#change(WAIT);
      this.chain.lineage.throwIfConflict();
    }
    this.chain.lineage.throwIfConflict();
  }

  /** Asks every server now, and returns when all have answered, failed or run out of time. */
  async hearAll(): Promise<void> {
    this.chain.lineage.throwIfConflict();
    // In a long halt no server has a block of the present, so this asks about the first.
    while (!this.#begin(() => true, false, 1)) await this.#change(WAIT);
    await Promise.all(this.#sources.map(({ open }) => open?.done));
  }

  /** Returns once a verified subject may leave the client. `last` is the hash of its block's last header. */
  async verdict(subject: Subject, last: string, signal?: AbortSignal, onWait?: (why: TallyglassError) => void) {
    const since = this.#listened.now();
    for (let toldOf = 0; ;) {
      this.chain.lineage.throwIfConflict();
      const { outcome, left, confirming } = this.#judge(subject, last, since);
      if (outcome === "take") return;
      if (outcome === "unconfirmed" && this.#machine.begun > toldOf) {
        toldOf = this.#machine.begun;
        const counts = `${confirming.length} of ${this.#sources.length} servers have, and it takes ${this.#machine.needed}`;
        const why = new TallyglassError("unconfirmed", `it has not confirmed the answer; ${counts} or a pinned one`);
        for (const mirror of this.#sources.keys()) if (!confirming.includes(mirror)) this.servers.report(mirror, why);
        onWait?.(why);
      }
      await this.#change(left, signal);
    }
  }

  /**
   * Puts a question on a stream's connection, which must be free, unless its last one covers so many rounds and the
   * present. That spares a crowd the handshakes of hearings. It counts only if the server shows its whole lineage.
   */
  async testify(mirror: number, signal: AbortSignal, from: number, count: number, last?: Question): Promise<Question> {
    const [source, first, end] = [this.#sources[mirror], this.heightOf(from), this.heightOf(from + count)];
    // If the server is being asked already, a second request would only open a second connection.
    const { open } = source;
    if (open && !last) return orAbort(open.done, signal).then(() => ({ ...open.question }));
    const question = this.#question(0, range(first, Math.min(end + 1, first + MOST_NEAR)));
    const subjects = [{ height: end, strict: this.strict }, { height: question.present }];
    if (last && subjects.every((subject) => this.#covers(last, subject, question.at))) return last;
    const { named, whole } = await this.#put(mirror, question, signal);
    if (whole) this.#noteAsked(source, question);
    if (!source.open) this.#machine.answer(this.#machine.begun, mirror, (source.newest = named));
    this.wake();
    return question;
  }

  /**
   * Asks for a server's lineage whenever the head of its endless stream names an unknown committee. A known one has
   * nothing to teach, since its hash covers all before it. A whole crowd gets one head, so this looks at random moments.
   */
  async followHead(mirror: number, named: () => string, signal: AbortSignal): Promise<never> {
    for (;;) {
      await sleep(between(0, this.#span), signal);
      if (this.chain.lineage.named(named())) continue;
      await this.#put(mirror, this.#question(0, []), signal, true).catch(falseIfServers);
    }
  }

  /** Keeps the question of a stream that ends young, while its server is followed without a break. */
  noteFollowed(mirror: number, question: Question): void {
    const now = this.#clock.now();
    if (this.#sources[mirror].asked.includes(question) && now - question.at < this.#span) question.at = now;
  }

  /** Has all who wait for a verdict look again. */
  wake(): void {
    for (const waiter of [...this.#waiters]) waiter();
  }

  #change(atMost: number, signal?: AbortSignal): Promise<void> {
    let waiter!: () => void;
    const changed = new Promise<void>((resolve) => this.#waiters.add((waiter = resolve)));
    const timer = setTimeout(waiter, atMost);
    return orAbort(changed, signal).finally(() => {
      clearTimeout(timer);
      this.#waiters.delete(waiter);
    });
  }

  #lastRoundInOffice(height: number): number {
    const { lineage, info } = this.chain;
    const successor = height > 0 ? lineage.committees[lineage.holder(height * info.genesis.cap).number + 1] : undefined;
    return (successor?.since ?? Infinity) * lineage.params.B;
  }

  /** An honest server that is behind names a retired committee as its newest, so a name is not always enough. */
  #needsPin({ height, strict }: Subject): boolean {
    return height > 0 && (strict || this.hasSuccessor(height));
  }

  /** Whether a question gives its server a say on a subject, at some time. */
  #covers(question: Question, subject: Subject, at: number): boolean {
    if (at - question.at >= this.#span) return false;
    const isAskedFor = this.#sources.length === 1 || question.heights.includes(subject.height);
    return isAskedFor || (subject.height <= question.present && !this.#needsPin(subject));
  }

  #covering({ asked }: Source, subject: Subject, at: number): Question | undefined {
    return asked.find((question) => this.#covers(question, subject, at));
  }

  /** The hearing by which every server has been asked about a subject, or else the next. */
  #hearingFor(subject: Subject, at: number): number {
    const next = this.#machine.begun + 1;
    return Math.max(...this.#sources.map((source) => this.#covering(source, subject, at)?.hearing ?? next));
  }

  /** The same for now. It begins that hearing if it can. */
  #ensure(subject: Subject): number {
    const now = this.#clock.now();
    const hearing = this.#hearingFor(subject, now);
    if (hearing <= this.#machine.begun) return hearing;
    this.#wanted.add(subject.height);
    this.#beginFor(subject);
    return hearing;
  }

  /**
   * Whether a subject's signers will surely be in office some time from now. Only a client that has streams can be on
   * time, since they show what every server holds. A round from the future proves the clock wrong.
   */
  #isOnTime({ height, strict }: Subject, soon: number): boolean {
    const { chain } = this;
    const at = this.#clock.byTheChain() + soon;
    if (this.#followingSince === undefined || at >= (strict ? this.#confirmedUntil : this.#onTimeUntil)) return false;
    return (
      chain.roundAt(at) < this.#lastRoundInOffice(height) && height <= this.heightOf(chain.roundAt(at + this.#span))
    );
  }

  /** Whether a lineage that came in time has still to be taken. A server that holds no key cannot draw that out. */
  #isPaging(): boolean {
    const now = this.#listened.now();
    return this.#sources.some(({ open, checking, taughtAt }) => checking > 0 || (open && now - taughtAt < WAIT));
  }

  #judge(subject: Subject, last: string, since: number): Verdict {
    const { height, strict } = subject;
    const onTime = this.#isOnTime(subject, 0);
    const hearing = onTime ? 0 : this.#ensure(subject);
    const naming = this.#needsPin(subject) ? undefined : this.chain.lineage.newest.hash;
    const now = this.#listened.now();
    const claim = { hearing, height, last, hurried: !strict, onTime };
    const verdict = this.#machine.judge({ ...claim, naming }, now);
    const { outcome, confirming } = verdict;
    const owed = outcome === "take" && !onTime ? this.#awaitUnheard(subject, since, confirming) : Infinity;
    if (owed < Infinity) return { ...verdict, outcome: "waiting", left: owed };
    if (outcome === "take" && !onTime && this.#isPaging()) return { ...verdict, outcome: "waiting", left: WAIT };
    if (outcome === "take" && height > 0) {
      // The pin names the committee of the next block.
      const until = +this.chain.due(height * this.chain.lineage.params.roundsPerBlock) + this.#span;
      const confirmed = !onTime && this.#machine.suffice(this.#machine.judge(claim, now).confirming);
      this.#onTimeUntil = Math.max(this.#onTimeUntil, until);
      if (confirmed || this.#isOnTime({ height, strict: true }, 0))
        this.#confirmedUntil = Math.max(this.#confirmedUntil, until);
      this.#sweep();
    }
    if (outcome !== "unconfirmed") return verdict;
    if (verdict.left > 0) return { ...verdict, outcome: "waiting" }; // #putAside asks again
    if (now < this.#askedAt + PATIENCE) return { ...verdict, left: this.#askedAt + PATIENCE - now };
    this.#begin((_, mirror) => !confirming.includes(mirror), strict, Math.max(1, height), []);
    return { ...verdict, left: WAIT };
  }

  /**
   * Is for a subject that the machine would take, and that has waited since some time. It asks again where that is
   * needed, and returns when to judge again, which is never if every server has been heard or had its time.
   */
  #awaitUnheard(subject: Subject, since: number, confirming: number[]): number {
    // Streams dial lost servers again, and ask them.
    if (subject.height + 1 >= this.heightOf(this.newest)) since = Math.min(since, this.#followingSince ?? since);
    const calledAt = Math.min(since, subject.calledAt ?? since);
    const [at, now, confirmed] = [this.#clock.now(), this.#listened.now(), this.#machine.suffice(confirming)];
    const limit = confirmed ? WAIT : PATIENCE;
    const covers = (question: Question) => this.#covers(question, subject, at);
    const waits = this.#sources.map((source, mirror) => {
      const isHeard = confirming.includes(mirror) || source.asked.filter(covers).some(({ attempts }) => !attempts);
      if (isHeard || this.#sources.length === 1) return Infinity;
      // A thief may be all that the client hears, so after a break the whole wait begins anew.
      if (!confirmed)
        source.asked = source.asked.filter((asked) => !covers(asked) || !asked.attempts!.isStale(calledAt));
      const asked = source.asked.filter(covers);
      if (asked.length === 0) return 0;
      const spent = asked.filter(({ attempts }) => attempts!.haveHadTheirTime(limit, calledAt, since, now)).at(-1);
      if (spent && !confirmed) return Infinity;
      if (spent) return spent.attempts!.outwait(calledAt, since, now, () => this.#double(mirror, spent));
      const attempts = asked[0].attempts!;
      if (now < attempts.began + limit) return attempts.began + limit - now;
      this.#putAgain(mirror, asked[0]);
      return attempts.deadline(limit, calledAt) - now;
    });
    return Math.min(...waits);
  }

  /** The present's pins may have come before a long pause, and are what would catch a thief after it. */
  #sweep(): void {
    const [now, present] = [this.#clock.now(), this.heightOf(this.newest)];
    if (now - this.#sweptAt <= this.#span) return;
    this.#sweptAt = now;
    this.pins.forget(now - 4 * this.#span, (height) => height >= present && height <= present + MOST_NEAR);
  }

  /** Also asks the servers whose questions are half spent. If they ran out one by one, each would begin a new wait. */
  #beginFor(subject: Subject): void {
    const at = this.#clock.now() + this.#span / 2;
    this.#begin((source) => !this.#covering(source, subject, at), subject.strict, subject.height);
  }

  /**
   * Opens a hearing, unless one is under way. It asks the servers that are due, have failed, or have had no question
   * about a wanted height. For the others their last answer stands. Those that fail are asked again at some ages.
   */
  #begin(
    isDue: (source: Source, mirror: number) => boolean,
    strict?: boolean,
    first = 0,
    ages = ASK_AGAIN_AT,
  ): boolean {
    const now = this.#listened.now();
    if (!this.#machine.begin(now)) return false;
    const wanted = [first, ...this.#wanted].slice(0, MOST_PINS - MOST_NEAR);
    for (const height of wanted) this.#wanted.delete(height);
    const common = this.#question(this.#machine.begun, wanted);
    // The client will use some of these connections again, and more questions about the past are likely to follow.
    const kept = wanted.some((height) => this.hasSuccessor(height)) ? Infinity : KEPT_CONNECTIONS;
    this.#askedAt = now;
    this.servers.inOrder().forEach((mirror, place) => {
      const source = this.#sources[mirror];
      const question = { ...common, attempts: new Attempts(now, this.#sources.length > 1 ? ages : [], place >= kept) };
      const lacks = (height: number) => !this.#covering(source, { height, strict }, question.at);
      const hasFailed = !source.open && !source.newest;
      if (isDue(source, mirror) || hasFailed || wanted.some(lacks)) {
        this.#noteAsked(source, question);
        source.open = { question, done: this.#putAside(mirror, question, question.attempts) };
      } else if (!source.open) this.#machine.answer(question.hearing, mirror, source.newest);
    });
    if (this.#sources.some(({ open }) => open)) this.#listened.listen(() => this.#goOn());
    return true;
  }

  /** Follows a beat or an answer. The next hearing begins at once, if reads of a retired committee's time need it. */
  #goOn(): void {
    const now = this.#listened.now();
    this.#sources.forEach(({ asked }, mirror) => {
      for (const question of asked) {
        if (now < (question.attempts?.nextAt ?? Infinity) || question.attempts!.underWay) continue;
        this.#askedAt = now;
        this.#putAgain(mirror, question);
      }
    });
    const isBusy = ({ open, asked }: Source) => open || asked.some(({ attempts }) => attempts?.nextAt !== undefined);
    if (this.#doubles === 0 && !this.#sources.some(isBusy)) this.#listened.rest();
    if (this.#machine.isOver(this.#machine.begun, this.#listened.now())) {
      const isHeard = (height: number) => this.#hearingFor({ height }, this.#clock.now()) <= this.#machine.begun;
      for (const height of this.#wanted) if (!this.hasSuccessor(height) || isHeard(height)) this.#wanted.delete(height);
      if (this.#wanted.size > 0) this.#begin(() => false);
    }
    this.wake();
  }

  /** Servers cannot move it forward, or liars could have the client ask about blocks that no honest server has. */
  #present(after = 0): number {
    const round = Math.max(this.chain.roundAt(Math.min(this.#clock.now(), this.#clock.byTheChain())), this.newest);
    return this.heightOf(round + Math.ceil(after / this.chain.period));
  }

  /**
   * Adds the heights that will come while the question covers them. So no seal of theirs is taken unheard, even by a
   * machine that is frozen meanwhile, and wakes with its clocks where they were.
   */
  #question(hearing: number, wanted: number[]): Question {
    const present = this.#present();
    const first = this.#present(-2 * this.chain.period); // the latest round may be behind
    const near = range(first, Math.min(this.#present(this.#span + 1), first + MOST_NEAR - 1));
    const heights = [...new Set([...wanted, ...near])].filter((height) => height > 0).sort((a, b) => a - b);
    return { hearing, at: this.#clock.now(), present, heights: this.#sources.length > 1 ? heights : [] };
  }

  #noteAsked(source: Source, question: Question): void {
    source.asked = [...source.asked.filter(({ at }) => question.at - at < this.#span), question];
  }

  /**
   * Puts a hearing's question for as long as that teaches something, and tells the machine how it has ended. A server
   * that has failed is asked again even if no call is waiting, since the hearing will cover later calls too.
   * A double goes beside a request that hangs, and counts only if it is answered.
   */
  async #putAside(mirror: number, question: Question, attempts: Attempts, isDouble = false): Promise<void> {
    const [source, ended] = [this.#sources[mirror], new AbortController()];
    const expire = () => {
      if (source.checking === 0 && this.#listened.now() - source.taughtAt >= QUESTION_TIMEOUT) ended.abort();
      else cancel = afterListening(QUESTION_TIMEOUT, expire);
    };
    let cancel = afterListening(QUESTION_TIMEOUT, expire);
    let [named, failure]: [string?, unknown?] = [];
    await this.#put(mirror, question, ended.signal, attempts.once).then(
      (answer) => (named = answer.named),
      (error) => (failure = error),
    );
    cancel();
    if (!named && (isDouble || !question.attempts)) return this.#goOn();
    const isNewest = source.open?.question === question;
    if (isNewest) [source.open, source.newest] = [undefined, named];
    this.#machine.answer(isNewest ? this.#machine.begun : question.hearing, mirror, named);
    if (named) delete question.attempts;
    else attempts.noteFailed(this.#listened.now());
    this.#goOn();
    if (failure && !ended.signal.aborted) this.servers.report(mirror, failure as TallyglassError);
  }

  /** The committee that the answer names counts for the newest hearing, unless that has its own question under way. */
  #putAgain(mirror: number, question: Question): void {
    const { attempts } = question;
    if (!attempts || attempts.underWay) return;
    attempts.notePut(this.#listened.now());
    const done = this.#putAside(mirror, question, attempts);
    this.#sources[mirror].open ??= { question, done };
    this.#listened.listen(() => this.#goOn());
  }

  #double(mirror: number, question: Question): void {
    this.#doubles++;
    this.#listened.listen(() => this.#goOn());
    void this.#putAside(mirror, question, question.attempts!, true).finally(() => this.#doubles--);
  }

  /** Returns the committee that a server names as its newest, if any, and whether it has shown its whole lineage. */
  async #put(mirror: number, { heights }: Question, signal: AbortSignal, once = false) {
    const get = this.servers.getter(mirror, signal, { once, onDate: (date) => this.#clock.noteDate(mirror, date) });
    let pins: readonly string[] = [];
    const total = await this.handovers
      .fetch(get, {
        witness: this.#sources[mirror],
        now: () => this.#listened.now(),
        heights,
        onPins: (given) => (pins = given.slice(0, heights.length)),
      })
      .finally(() => pins.forEach((pin, i) => this.pins.note(mirror, heights[i], pin)));
    this.chain.lineage.throwIfConflict();
    // One that holds none of the blocks is behind, whatever it believes.
    const holds = pins.length === 0 || pins.some(Boolean);
    return { named: holds ? this.chain.lineage.committees[total]?.hash : undefined, whole: total < Infinity };
  }
}

export const range = (first: number, last: number) => Array.from({ length: last - first + 1 }, (_, i) => first + i);
