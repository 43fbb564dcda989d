// SPEC.md, sections 4 and 11: the committees that a verifier knows, and which of them may certify an epoch.
import { equal } from "../bytes.js";
import { check, invalid, TallyglassError, unknown } from "../errors.js";
import type { Signed } from "./certificates.js";
import { applyChanges, type Roster } from "./changes.js";
import { CertificateKey, Committee } from "./committee.js";
import type { Params } from "./genesis.js";
import { type Handover, successorOf } from "./handover.js";
import type { Header } from "./header.js";

interface Taking {
  checkCertificate?: boolean;
  trusted?: string;
  /** What the handover brings in, if its hashes and its certificate have passed already. */
  successor?: Committee;
}

export class Lineage {
  committees: Committee[];
  /** Those of the first committees, as far as their changes have been taken. */
  rosters: Roster[];
  /** What brought in each committee after the first, in hexadecimal. `full` is there once its changes are taken. */
  handovers: { brief: string; full?: string }[] = [];
  /** The newest epoch whose certificate has been accepted. */
  #accepted = -1;
  #conflict?: TallyglassError;
  #required?: string;

  constructor(readonly params: Params) {
    const keys = params.certificateKeys.map((key) => new CertificateKey(key));
    this.committees = [new Committee(params, 0, 0, params.firstCommittee, keys)];
    this.rosters = params.founders.length > 0 ? [{ ...params.genesis, members: params.founders }] : [];
  }

  /** One that knows what this one does, and whose later lessons this one does not learn. */
  copy(): Lineage {
    const copy = new Lineage(this.params);
    [copy.committees, copy.rosters, copy.handovers] = [[...this.committees], [...this.rosters], [...this.handovers]];
    [copy.#accepted, copy.#conflict, copy.#required] = [this.#accepted, this.#conflict, this.#required];
    return copy;
  }

  get newest(): Committee {
    return this.committees.at(-1)!;
  }

  named(hash: string): Committee | undefined {
    return this.committees.findLast((committee) => committee.hash === hash);
  }

  holder(epoch: number): Committee {
    let [low, high] = [0, this.committees.length];
    while (high - low > 1) {
      const middle = (low + high) >> 1;
      if (this.committees[middle].since <= epoch) low = middle;
      else high = middle;
    }
    return this.committees[low];
  }

  /** It grows with each handover that is learned, and again when its changes are. */
  get knowledge(): number {
    return this.committees.length + this.rosters.length;
  }

  /** No rule can say which side of a conflict is the true one, so nothing is verified after it. */
  throwIfConflict(): void {
    if (this.#conflict) throw this.#conflict;
  }

  /** Notes that some keys have signed two histories, and returns what every check throws from now on. */
  stop(why: string): TallyglassError {
    return (this.#conflict ??= new TallyglassError("conflict", why));
  }

  /** The hash of a committee that the user has verified before. Until the lineage holds it, nothing is verified. */
  get required(): string | undefined {
    return this.#required;
  }

  require(hash: string): void {
    if (this.lacksRequired && hash !== this.#required) throw new TypeError("the chain awaits another committee");
    this.#required = hash;
  }

  get lacksRequired(): boolean {
    return this.#required !== undefined && !this.named(this.#required);
  }

  /** The committees that are known so far have retired, so their keys may be in anybody's hands. */
  throwIfLacksRequired(): void {
    if (this.lacksRequired) throw unknown(`the lineage lacks committee ${this.#required}, which is required`);
  }

  /** Steps 5 and 6 of section 4: the committee that must have certified a header. */
  find(header: Pick<Header, "chain" | "epoch" | "committee">): Committee {
    this.throwIfConflict();
    this.throwIfLacksRequired();
    check(equal(header.chain, this.params.chain), "the header is of another chain");
    const holder = this.holder(header.epoch);
    if (header.committee === holder.hash) return holder;
    if (!this.named(header.committee) && header.epoch >= this.newest.since + this.params.genesis.cap) {
      throw unknown(`the committee of epoch ${header.epoch} is not in the lineage that is known`);
    }
    throw invalid(`the header's committee is not the one that holds epoch ${header.epoch}`);
  }

  /** Steps 5 to 8 of section 4. */
  accept(header: Header, certificate: Uint8Array): void {
    const holder = this.find(header);
    holder.certifies(header, certificate);
    if (header.next !== this.holder(header.epoch + 1).hash) {
      if (holder === this.newest) throw unknown(`the handover after epoch ${header.epoch} is not known`);
      throw invalid("the header names another next committee than the lineage does");
    }
    this.#accepted = Math.max(this.#accepted, header.epoch);
  }

  rosterOf({ number }: Committee): Roster {
    if (number < this.rosters.length) return this.rosters[number];
    throw unknown(`the members of committee ${number} are not known without the lineage's changes`);
  }

  /** A handover's number if it could teach nothing, since its committee is known in as much detail as it gives. */
  numberIfKnown({ header, requests }: Handover): number | undefined {
    const { hash, number } = this.holder(header.epoch + 1);
    return hash === header.next && (!requests || number < this.rosters.length) ? number : undefined;
  }

  /**
   * Makes all the checks but the signature's of those handovers that would teach something, as far as each follows from
   * the one before. If `signed` passes too, each may be taken with its successor. A refusal is left for take to make.
   */
  foresee(handovers: readonly Handover[]): { signed: Signed[]; successors: Map<Handover, Committee> } {
    const [signed, successors] = [[] as Signed[], new Map<Handover, Committee>()];
    let old: Committee | undefined;
    try {
      for (const handover of handovers) {
        const { header, certificate, brief } = handover;
        if (this.numberIfKnown(handover) !== undefined || this.#hasChecked(header, brief)) continue;
        old ??= this.holder(header.epoch);
        old.checkForm(header, certificate);
        const next = successorOf(old, handover);
        signed.push({ header: header.bytes, certificate, keys: old.keys });
        successors.set(handover, (old = next));
      }
    } catch (error) {
      if (!(error instanceof TallyglassError)) throw error;
    }
    return { signed, successors };
  }

  /** All honest servers send each handover, and most send the same certificate. */
  #hasChecked(header: Header, brief: string): boolean {
    return brief === this.handovers[this.holder(header.epoch).number]?.brief;
  }

  /**
   * Checks a handover, learns what it can from it, and returns its number. The certificate may be left unchecked
   * only by a caller that then compares the newest committee's hash with one that it has verified before. A
   * conflict that begins before the committee with the hash `trusted` is only a false answer.
   */
  take(handover: Handover, { checkCertificate = true, trusted = "", successor }: Taking = {}): number {
    this.throwIfConflict();
    const { header, certificate, brief, text } = handover;
    check(equal(header.chain, this.params.chain), "the handover is of another chain");
    const old = this.named(header.committee);
    if (!old) throw unknown("the handover is from a committee that is not known");
    old.checkSize(certificate);
    const next = successor ?? successorOf(old, handover);
    if (checkCertificate && !successor && !this.#hasChecked(header, brief)) old.certifies(header, certificate);
    const roster = this.#rosterAfter(old, next, handover);

    const known = this.committees.at(next.number);
    if (known ? known.hash !== next.hash : this.#accepted >= header.epoch) {
      check(next.number > (this.named(trusted)?.number ?? 0), "the handover does not lead to the trusted committee");
      const why = `committee ${old.number} has certified two different futures, from epoch ${header.epoch} or before`;
      throw this.stop(why);
    }
    if (!known) {
      this.committees.push(next);
      this.handovers.push({ brief });
    }
    if (roster && next.number === this.rosters.length) {
      this.rosters.push(roster);
      this.handovers[old.number] = { brief, full: text };
    }
    return next.number;
  }

  /** Changes can be applied only to a committee whose members are known. */
  #rosterAfter(old: Committee, next: Committee, { requests }: Handover): Roster | undefined {
    if (!requests || old.number >= this.rosters.length) return undefined;
    const roster = applyChanges(this.rosters[old.number], requests);
    const keys = roster.members.map((seat) => seat.certificate_key);
    const agree = keys.length === next.n && keys.every((key, i) => key === next.keys[i].hex);
    check(agree, "the changes lead to other certificate keys than the handover's");
    return roster;
  }
}
