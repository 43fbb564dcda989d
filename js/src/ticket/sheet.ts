// A slip with all of its plans. Its file is the same as that of the Go package.
import { randomBytes } from "@noble/hashes/utils.js";
import type { Chain } from "../beacon/chain.js";
import { type Slip, slipHash } from "../beacon/postmark.js";
import { toHex, utf8 } from "../bytes.js";
import { check, malformed } from "../errors.js";
import { anyHex, hex, int, object, parse } from "../json.js";
import { codeText, type Place } from "../registry/code.js";
import { PartTree } from "../registry/parts.js";
import { linesOf } from "./batch.js";
import { slipCloses } from "./slip.js";
import { slipLeafOf, type Ticket, type TicketPlan, type TicketSlip } from "./ticket.js";

/** A plan that is ready for a slip. */
export interface Entry {
  readonly plan: TicketPlan;
  /** It keeps a path from showing others' plans. */
  readonly salt: string;
  readonly order?: string;
  readonly leaf: Uint8Array;
}

export function makeEntry(chain: Chain, plan: TicketPlan, order?: string, salt = toHex(randomBytes(32))): Entry {
  return { plan, salt, order, leaf: slipLeafOf(plan, chain.hash, salt) };
}

type Head = {
  version: number;
  chain: string;
  organiser: string;
  slip: Omit<TicketSlip, "postmark"> & Partial<TicketSlip>;
};

const slipShape = object<Head["slip"]>({ round: int, first: int, count: int, root: hex(32), postmark: anyHex }, [
  "postmark",
]);
const headShape = object<Head>({ version: int, chain: hex(32), organiser: hex(32), slip: slipShape });

export class Sheet {
  readonly slip: Slip;
  /** The code of its first ticket. */
  readonly place: Place;
  /** Its tickets are valid only once it has one. */
  postmark?: string;
  readonly #tree: PartTree;

  constructor(
    readonly chain: Chain,
    { organiser, round, first }: Omit<Slip, "count" | "root">,
    readonly entries: readonly Entry[],
  ) {
    this.#tree = new PartTree(entries.map(({ leaf }) => leaf));
    this.slip = { organiser, round, first, count: entries.length, root: toHex(this.#tree.root) };
    const [closes, slip] = [new Date(slipCloses(chain, round)), toHex(slipHash(chain.hash, this.slip))];
    this.place = { closes, part: first, chain: chain.hash.slice(0, 8), claim: "", leaf: "", slip };
  }

  /** Sees that a file's plans give its slip. It does not check the postmark. */
  static read(chain: Chain, file: Uint8Array): Sheet {
    const [first = "", ...lines] = linesOf(file);
    const { version, organiser, slip, ...head } = headShape(parse(first), "sheet");
    if (version !== 1) throw malformed(`the sheet is of version ${version}, and only 1 is known`);
    check(head.chain === chain.hash, `the sheet is for the chain ${head.chain}`);
    const entries = lines.map((line, i) => {
      try {
        const { salt, order, ...plan } = JSON.parse(line) as TicketPlan & Pick<Entry, "salt" | "order">;
        return makeEntry(chain, plan, order, salt);
      } catch {
        throw malformed(`the sheet's file is damaged at line ${i + 2}`);
      }
    });
    const sheet =
      entries.length > 0 && entries.length === slip.count && new Sheet(chain, { ...slip, organiser }, entries);
    check(sheet && sheet.slip.root === slip.root, "the sheet's plans are not those of its slip");
    sheet.postmark = slip.postmark;
    return sheet;
  }

  get size(): number {
    return this.entries.length;
  }

  order(position: number): string | undefined {
    return this.entries[position].order;
  }

  has({ slip, closes, part }: Place): boolean {
    const { first, count } = this.slip;
    return slip === this.place.slip && +closes === +this.place.closes && part >= first && part < first + count;
  }

  ticket(position: number): Ticket {
    const [{ organiser, ...slip }, { plan, salt }] = [this.slip, this.entries[position]];
    const ticket = codeText({ ...this.place, part: slip.first + position });
    const proof = {
      slip: { ...slip, postmark: this.postmark! },
      ...(this.size > 1 && { path: this.#tree.path(position) }),
    };
    return { ticket, ...plan, chain: this.chain.hash, organiser, salt, ...proof };
  }

  /** It shows every plan, and holds no key. */
  file(): Uint8Array {
    const { organiser, ...slip } = this.slip;
    const head = { version: 1, chain: this.chain.hash, organiser, slip: { ...slip, postmark: this.postmark } };
    const lines = [head, ...this.entries.map(({ plan, salt, order }) => ({ ...plan, salt, order }))];
    return utf8(lines.map((line) => JSON.stringify(line) + "\n").join(""));
  }
}
