// Draws that one claim registers, each with its own plan. REGISTRY.md has the formats.
import { randomBytes } from "@noble/hashes/utils.js";
import type { Chain } from "../beacon/chain.js";
import { concat, fromHex, hash, toHex, u32, u64, view } from "../bytes.js";
import type { Organiser } from "../draw/organiser.js";
import { check, malformed } from "../errors.js";
import { hex, int, object, parse } from "../json.js";
import type { Claim } from "../registry/claim.js";
import { checkWindow, codeText, LEAF_DIGITS, type Place } from "../registry/code.js";
import { PartTree } from "../registry/parts.js";
import { signClaim } from "./series.js";
import { batchTerms, claimIdOf, leafOf, type Ticket, type TicketPlan } from "./ticket.js";
import { MAX_BATCH, openMinute } from "./claims.js";

interface Head {
  readonly version: number;
  readonly chain: string;
  readonly organiser: string;
  readonly minute: number;
  /** It gives the salts, which keep a path from showing others' plans. */
  readonly secret: string;
}

const headShape = object<Head>({ version: int, chain: hex(32), organiser: hex(32), minute: int, secret: hex(32) });

interface Part {
  readonly closes: number;
  readonly plan: TicketPlan;
  readonly leaf: Uint8Array;
  readonly order?: string;
}

const LOST: Part = { closes: 0, plan: {} as TicketPlan, leaf: new Uint8Array(32) };
/** It is less than any draw's line, and so bounds how many draws some damaged text has held. */
const SHORTEST_PART = 32;
/** After how many damaged lines in a row a file is given up. With a damaged head, all are. */
const MOST_DAMAGED = 64;

/** A whole file may be longer than any string. */
export function* linesOf(file: Uint8Array): Generator<string, undefined> {
  const decoder = new TextDecoder();
  for (let start = 0, end; start < file.length; start = end) {
    end = file.indexOf(10, start) + 1 || file.length;
    yield decoder.decode(file.subarray(start, end));
  }
}

export class Batch {
  /** The ID of its claim, in hexadecimal. */
  readonly claim: string;
  /** Why some of its file could not be read. */
  damage?: string;
  readonly #label: string;
  #parts: Part[] = [];
  #tree?: PartTree;

  private constructor(
    readonly organiser: Organiser,
    readonly head: Head,
  ) {
    this.#label = toHex(hash("batch", fromHex(head.secret)));
    this.claim = claimIdOf(head.chain, this.#terms());
  }

  /** Its ID is random, so that no restart, and no other program with the key, can give a position out a second time. */
  static start(organiser: Organiser, chain: Chain, now: number): Batch {
    const [minute, secret] = [openMinute(chain, now), toHex(randomBytes(32))];
    return new Batch(organiser, { version: 1, chain: chain.hash, organiser: organiser.key, minute, secret });
  }

  /**
   * Reads a batch's file, but for a last line that a crash has cut short. It gives nothing if there is no draw. If only
   * some are damaged, it sets `damage`, and the others keep their positions. A lost draw's leaf is zero.
   */
  static read(organiser: Organiser, chain: string, file: Uint8Array): Batch | undefined {
    const lines = linesOf(file);
    const first = lines.next().value;
    if (!first?.endsWith("\n")) return undefined;
    const head = headShape(parse(first), "batch");
    if (head.version !== 1) throw malformed(`the batch is of version ${head.version}, and only 1 is known`);
    const batch = new Batch(organiser, head);
    let [number, damaged, size] = [1, 0, 0];
    for (const line of lines) {
      number++;
      const isSound = batch.#readPart(line, size / SHORTEST_PART);
      [damaged, size] = isSound ? [0, 0] : [damaged + 1, size + line.length];
      if (!isSound && line.endsWith("\n")) batch.damage ??= `the batch's file is damaged at line ${number}`;
      if (damaged === MOST_DAMAGED) break;
    }
    // Only a sound draw shows that the head is not damaged.
    if (batch.size === 0 && batch.damage) throw malformed(batch.damage);
    if (batch.size === 0) return undefined;
    check(head.chain === chain, `the batch is for the chain ${head.chain}`);
    check(head.organiser === organiser.key, `the batch needs the key of the organiser ${head.organiser}`);
    return batch;
  }

  /** Adds a line's draw at the position that its check shows, if no more than so many before it are lost. */
  #readPart(line: string, mayLack: number): boolean {
    try {
      const { closes, check, order, ...plan } = JSON.parse(line) as TicketPlan & Omit<Part, "plan"> & { check: number };
      for (let part = this.size; part <= this.size + mayLack && part < MAX_BATCH; part++) {
        const leaf = this.#leaf(part, plan, closes);
        if (view(leaf).getUint32(0) !== check) continue;
        while (this.size < part) this.#parts.push(LOST);
        this.#parts.push({ closes, plan, leaf, order });
        return true;
      }
    } catch {
      // it is no draw
    }
    return false;
  }

  #leaf(part: number, plan: TicketPlan, closes: number): Uint8Array {
    return leafOf(plan, this.head.chain, this.#salt(part), checkWindow(this.#place(part, closes)));
  }

  /** A batch with the same ID and only the first draws. */
  first(count: number): Batch {
    if (count === this.size) return this;
    const first = new Batch(this.organiser, this.head);
    first.#parts = this.#parts.slice(0, count);
    return first;
  }

  /** A batch in which each lost draw is that of another copy, if the other has it. */
  filledFrom(other: Batch): Batch {
    const filled = new Batch(this.organiser, this.head);
    filled.#parts = this.#parts.map((part, i) => (part === LOST ? (other.#parts[i] ?? LOST) : part));
    return filled;
  }

  /** The draws that a claim holds, cut, unless the batch lacks any of them. */
  registered({ count, root }: Claim): Batch | undefined {
    if (count < 1 || count > this.size) return undefined;
    const first = this.first(count);
    first.cut();
    return toHex(first.#tree!.root) === root ? first : undefined;
  }

  has(place: Place): boolean {
    return place.part < this.size && this.#ticket(place.part).ticket === codeText(place);
  }

  get size(): number {
    return this.#parts.length;
  }

  /** Gives a valid plan the next position, and returns that. It closes so many seconds after 1970. */
  add(plan: TicketPlan, closes: number, order?: string): number {
    return this.#parts.push({ closes, plan, leaf: this.#leaf(this.size, plan, closes), order }) - 1;
  }

  /** The seller's name for the sale at a position. No ticket shows it. */
  order(part: number): string | undefined {
    return this.#parts[part].order;
  }

  isLost(part: number): boolean {
    return this.#parts[part] === LOST;
  }

  /** The file's lines for the draws from a position on. */
  lines(from: number): string {
    const parts = this.#parts.slice(from);
    const lines = parts.map(({ closes, plan, leaf, order }) => ({
      closes,
      ...plan,
      order,
      check: view(leaf).getUint32(0),
    }));
    return [...(from === 0 ? [this.head] : []), ...lines].map((line) => JSON.stringify(line) + "\n").join("");
  }

  async signed(part: number, key: CryptoKey): Promise<Ticket> {
    const signature = await crypto.subtle.sign("Ed25519", key, this.#parts[part].leaf as Uint8Array<ArrayBuffer>);
    return { ...this.#ticket(part), signature: toHex(new Uint8Array(signature)) };
  }

  /** Ends the batch, and returns its signed claim. */
  cut(): string {
    this.#tree ??= new PartTree(this.#parts.map(({ leaf }) => leaf));
    const claim = concat(this.#terms(), this.#tree.root, new Uint8Array(32), u32(this.size));
    return signClaim(this.organiser, this.head.chain, claim);
  }

  /** A ticket of a batch that is cut, with its path. */
  proved(part: number): Ticket {
    return { ...this.#ticket(part), ...(this.size > 1 && { path: this.#tree!.path(part) }) };
  }

  #ticket(part: number): Ticket {
    const { closes, plan, leaf } = this.#parts[part];
    const { chain, organiser } = this.head;
    const ticket = codeText({ ...this.#place(part, closes), leaf: toHex(leaf).slice(0, LEAF_DIGITS) });
    return { ticket, ...plan, chain, organiser, salt: this.#salt(part), batch: this.#label };
  }

  #terms(): Uint8Array {
    return batchTerms(this.head.organiser, this.head.minute, this.#label);
  }

  #salt(part: number): string {
    return toHex(hash("part-salt", fromHex(this.head.secret), u64(part)));
  }

  #place(part: number, closes: number): Place {
    return { closes: new Date(1000 * closes), part, chain: this.head.chain.slice(0, 8), claim: this.claim, leaf: "" };
  }
}
