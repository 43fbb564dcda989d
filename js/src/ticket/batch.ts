// Draws that one claim registers, each with its own plan. REGISTRY.md has the formats.
import { randomBytes } from "@noble/hashes/utils.js";
import type { Chain } from "../beacon/chain.js";
import { concat, fromHex, hash, toHex, u32, u64, view } from "../bytes.js";
import type { Organiser } from "../draw/organiser.js";
import { check, malformed } from "../errors.js";
import { hex, int, object, parse } from "../json.js";
import { checkWindow, codeText, LEAF_DIGITS, type Place } from "../registry/code.js";
import { PartTree } from "../registry/parts.js";
import { signClaim } from "./series.js";
import { batchTerms, claimIdOf, leafOf, type Ticket, type TicketPlan } from "./ticket.js";
import { openMinute } from "./claims.js";

interface Head {
  readonly version: number;
  readonly chain: string;
  readonly organiser: string;
  readonly minute: number;
  /** It gives the salts, which keep a path from showing others' plans. */
  readonly secret: string;
}

const headShape = object<Head>({ version: int, chain: hex(32), organiser: hex(32), minute: int, secret: hex(32) });

export class Batch {
  /** The ID of its claim, in hexadecimal. */
  readonly claim: string;
  readonly #label: string;
  readonly #parts: { closes: number; plan: TicketPlan; leaf: Uint8Array }[] = [];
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

  /** Reads a batch's file, but for a last line that a crash has cut short. It gives nothing if there is no draw. */
  static read(organiser: Organiser, chain: string, file: string): Batch | undefined {
    const [first, ...lines] = file.split("\n").slice(0, -1);
    if (lines.length === 0) return undefined;
    const head = headShape(parse(first), "batch");
    check(head.version === 1, `the batch is of version ${head.version}, and only 1 is known`);
    check(head.chain === chain, `the batch is for the chain ${head.chain}`);
    check(head.organiser === organiser.key, `the batch needs the key of the organiser ${head.organiser}`);
    const batch = new Batch(organiser, head);
    const damaged = lines.findIndex((line) => !batch.#readPart(line));
    if (damaged >= 0) throw malformed(`the batch's file is damaged at line ${damaged + 2}`);
    return batch;
  }

  #readPart(line: string): boolean {
    try {
      const { closes, check, ...plan } = JSON.parse(line) as TicketPlan & { closes: number; check: number };
      return view(this.#parts[this.add(plan, closes)].leaf).getUint32(0) === check;
    } catch {
      return false;
    }
  }

  get size(): number {
    return this.#parts.length;
  }

  /** Gives a valid plan the next position, and returns that. It closes so many seconds after 1970. */
  add(plan: TicketPlan, closes: number): number {
    const leaf = leafOf(plan, this.head.chain, this.#salt(this.size), checkWindow(this.#place(this.size, closes)));
    return this.#parts.push({ closes, plan, leaf }) - 1;
  }

  /** The file's lines for the draws from a position on. */
  lines(from: number): string {
    const parts = this.#parts.slice(from);
    const lines = parts.map(({ closes, plan, leaf }) => ({ closes, ...plan, check: view(leaf).getUint32(0) }));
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
