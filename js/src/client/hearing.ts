// The rules of a hearing: SPEC.md, section 11. This is the part of Go's internal/hearing that a client uses, and
// docs/vectors/clients/hearing.json holds it to the same behaviour. It reads no clock and sends nothing.
// Sources are known by their place in the client's list, and times are in milliseconds.

/** How long a hearing waits for a source. A dead one cannot be told from a slow one. */
export const WAIT = 750;
/** How long a hurried claim waits for confirmations. */
export const PATIENCE = 2500;

export interface Role {
  sources: number;
  /** How many must confirm what a late client takes. Zero means over half. */
  k: number;
  /** Whether source 0 counts for that many. */
  pinned: boolean;
}

/** Something that has been verified, and that waits to be taken. */
export interface Claim {
  /** The first that counts for it. */
  hearing: number;
  /** That of its block, or 0. A source that has proved the same last header there confirms it. */
  height: number;
  last: string;
  /** The committee by naming which as its newest a source confirms it too, if any. */
  naming?: string;
  /** It does without K, once it has waited for PATIENCE. */
  hurried: boolean;
  /** Its signers are surely in office, so it needs no confirmation. */
  onTime: boolean;
}

export interface Verdict {
  outcome: "ask" | "waiting" | "take" | "unconfirmed" | "conflict";
  /** Of the wait. An unconfirmed claim that has some left waits only for sources that have failed. */
  left: number;
  confirming: number[];
}

interface Row {
  /** The newest hearing whose request to the source has ended, and the newest in which it has named a committee. */
  ended: number;
  named: number;
  newest?: string;
  /** By height, the hash of the block's last header. */
  proved: Map<number, string>;
}

export class Machine {
  /** Hearings are numbered from 1. */
  begun = 0;
  /** When the newest began, and all others that began within PATIENCE of it. */
  readonly #began = new Map<number, number>();
  readonly #rows: Row[];

  constructor(readonly role: Role) {
    this.#rows = Array.from({ length: role.sources }, () => ({ ended: 0, named: 0, proved: new Map() }));
  }

  get needed(): number {
    return this.role.k || Math.floor(this.role.sources / 2) + 1;
  }

  /** Opens a hearing, unless one is still under way. */
  begin(now: number): boolean {
    if (!this.isOver(this.begun, now)) return false;
    for (const [hearing, began] of this.#began) if (now - began >= PATIENCE) this.#began.delete(hearing);
    this.#began.set(++this.begun, now);
    return true;
  }

  /** Ends a hearing's request to a source, however late. It names no committee if it has failed. */
  answer(hearing: number, source: number, newest?: string): void {
    const row = this.#rows[source];
    row.ended = Math.max(row.ended, hearing);
    if (newest && hearing >= row.named) [row.named, row.newest] = [hearing, newest];
  }

  prove(source: number, height: number, last: string): void {
    this.#rows[source].proved.set(height, last);
  }

  forget(height: number): void {
    for (const { proved } of this.#rows) proved.delete(height);
  }

  /** Whether a hearing that has begun has given every source its time. */
  isOver(hearing: number, now: number): boolean {
    return hearing < this.begun || !this.#isPending(hearing) || this.#left(hearing, WAIT, now) === 0;
  }

  suffice(sources: number[]): boolean {
    return sources.length >= this.needed || (this.role.pinned && sources.includes(0));
  }

  judge({ hearing, height, last, naming, hurried, onTime }: Claim, now: number): Verdict {
    if (hearing > this.begun && this.isOver(this.begun, now)) return { outcome: "ask", left: 0, confirming: [] };
    if (hearing > this.begun || !this.isOver(hearing, now)) {
      return { outcome: "waiting", left: this.#left(this.begun, WAIT, now), confirming: [] };
    }
    const contested = this.#rows.some(({ proved }) => (proved.get(height) ?? last) !== last);
    const confirms = ({ named, newest, proved }: Row) =>
      proved.get(height) === last || (!contested && named >= hearing && !!naming && newest === naming);
    const confirming = this.#rows.flatMap((row, source) => (confirms(row) ? [source] : []));
    const verdict = (outcome: Verdict["outcome"], left = 0) => ({ outcome, left, confirming });
    if (contested) return verdict("conflict");
    if (onTime) return verdict("take");
    if (!hurried && !this.suffice(confirming)) return verdict("unconfirmed");
    // A source that has failed gets as long as a silent one, or whoever could make it fail would be rid of it.
    const left = this.#left(hearing, this.suffice(confirming) ? WAIT : PATIENCE, now);
    const hasFailed = ({ ended, named, proved }: Row) => ended >= hearing && named < hearing && !proved.has(height);
    if (left > 0 && this.#rows.some(hasFailed)) return verdict("unconfirmed", left);
    return left > 0 && this.#isPending(hearing) ? verdict("waiting", left) : verdict("take");
  }

  #isPending(hearing: number): boolean {
    return this.#rows.some(({ ended }) => ended < hearing);
  }

  #left(hearing: number, of: number, now: number): number {
    return Math.max(0, (this.#began.get(hearing) ?? -Infinity) + of - now);
  }
}
