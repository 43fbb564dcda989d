// DRAWS.md, section 3: the list and its root.
import { sha256 } from "@noble/hashes/sha2.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { domain, equal, fromUTF8, hash, toHex, u32, utf8, view } from "../bytes.js";
import { quote } from "../json.js";
import { eachEntrant, type Entrant, isPlain, ListError, SEPARATORS } from "./file.js";
import { bytesOf, checkLayout, describeLayout, type Format, type Layout, layoutOf } from "./layout.js";
import { columnTitle, skeleton } from "./text.js";

/** An entry is u64(weight) ‖ u32(length) ‖ name. */
const NAME_AT = 12;

/** First lines that are more likely a column's title than an entrant. */
const COMMON_TITLES =
  /^(e-?mail|email address|full name|id|names|username|(entrant|participant|player|team|ticket)s?)$/;

/**
 * The entrants of a draw, in the order of their file. They are held as the bytes that are hashed, since ten
 * million strings in a Set would take gigabytes.
 */
export class List implements Iterable<Entrant> {
  readonly format: Format;
  readonly layout: Layout;
  /** How the list was read, in words. */
  readonly description: string;
  readonly count: number;
  /** The sum of the weights. */
  readonly weight: number;
  /** What a plan commits to. */
  readonly root: string;
  /** The titles of the CSV columns that do not change anybody's chances. The root binds their contents all the same. */
  readonly otherColumns: readonly string[];

  readonly #entries: Uint8Array;
  readonly #numbers: DataView;
  readonly #starts: Float64Array;
  readonly #key: Uint8Array;

  /**
   * Reads a file. It throws a ListError that names the line. If no layout is given the file is text, and is refused
   * if it looks like a table. An array of names counts as text with one on each line.
   */
  constructor(file: string | Uint8Array | string[], layout?: Format | Layout) {
    if (Array.isArray(file)) {
      const bad = file.findIndex((name) => typeof name !== "string" || name.trim() === "" || name.includes("\n"));
      if (bad >= 0) throw new ListError(bad + 1, "a name must be a string that is not blank, and has no line break");
      [file, layout] = [file.join("\n"), layout ?? "text"];
    }
    this.layout = layoutOf(typeof layout === "object" ? layout : { format: layout ?? "text" });
    this.format = this.layout.format as Format;
    if (this.format !== "text" && this.format !== "csv") throw new TypeError('a list\'s format is "text" or "csv"');
    checkLayout(this.layout);
    const bytes = bytesOf(file);
    let [count, total, size] = [0, 0, 0];
    const others = sha256.create().update(domain("columns"));
    const columns = eachEntrant(
      bytes,
      this.layout,
      (name, weight) => {
        count++;
        total += weight;
        size += NAME_AT + name.length;
      },
      (fields) => {
        for (const field of fields) others.update(u32(field.length)).update(field);
      },
    );
    if (count === 0) throw new ListError(1, "the list has no entrants");
    [this.count, this.weight, this.otherColumns] = [count, total, columns.others];
    this.description = describeLayout(this.layout, columns);
    this.#entries = new Uint8Array(size);
    this.#numbers = view(this.#entries);
    this.#starts = new Float64Array(count + 1);
    this.#fill(bytes);
    if (layout === undefined && this.looksLikeTable) {
      throw new ListError(1, 'it looks like a table; give the format "csv", or "text" if each whole line is a name');
    }
    this.#key = hash("entrants", others.digest(), this.#entries);
    this.root = this.branch(0).root;
  }

  /** Whether a text list may be a table read as names. It is a guess for warnings: "Lee, Ann" is a good name. */
  get looksLikeTable(): boolean {
    if (this.format !== "text") return false;
    const start = Array.from({ length: Math.min(this.count, 20) }, (_, i) => this.nameAt(i));
    const inEveryLine = (separator: string) => start.every((name) => name.includes(separator));
    return SEPARATORS.some(inEveryLine) || COMMON_TITLES.test(columnTitle(start[0]));
  }

  #fill(file: Uint8Array): void {
    // An open-addressed table of a hash and a position + 1, under a seed that the file's author cannot predict.
    const slots = 2 * this.count;
    const [hashes, seen] = [new Uint32Array(slots), new Uint32Array(slots)];
    const seed = view(randomBytes(4)).getUint32(0);
    let position = 0;
    eachEntrant(file, this.layout, (name, weight, line) => {
      const look = skeletonOf(name);
      const scattered = scatter(seed, look);
      let slot = scattered % slots;
      for (; seen[slot] > 0; slot = (slot + 1) % slots) {
        if (hashes[slot] !== scattered) continue;
        const earlier = this.#name(seen[slot] - 1);
        if (equal(skeletonOf(earlier), look)) throw new ListError(line, repeated(fromUTF8(name)!, fromUTF8(earlier)!));
      }
      hashes[slot] = scattered;
      const at = this.#starts[position];
      this.#numbers.setUint32(at, weight / 2 ** 32);
      this.#numbers.setUint32(at + 4, weight >>> 0);
      this.#numbers.setUint32(at + 8, name.length);
      this.#entries.set(name, at + NAME_AT);
      seen[slot] = ++position;
      this.#starts[position] = at + NAME_AT + name.length;
    });
  }

  #name(position: number): Uint8Array {
    return this.#entries.subarray(this.#starts[position] + NAME_AT, this.#starts[position + 1]);
  }

  #isNamed(position: number, name: Uint8Array): boolean {
    return this.#numbers.getUint32(this.#starts[position] + 8) === name.length && equal(this.#name(position), name);
  }

  nameAt(position: number): string {
    return fromUTF8(this.#name(position))!;
  }

  weightAt(position: number): number {
    const at = this.#starts[position];
    return this.#numbers.getUint32(at) * 2 ** 32 + this.#numbers.getUint32(at + 4);
  }

  saltAt(position: number): string {
    return toHex(hash("salt", this.#key, u32(position)));
  }

  /** The position of exactly this name, from 0, or −1. */
  indexOf(name: string): number {
    const bytes = utf8(name);
    for (let i = 0; i < this.count; i++) if (this.#isNamed(i, bytes)) return i;
    return -1;
  }

  *[Symbol.iterator](): Iterator<Entrant> {
    for (let i = 0; i < this.count; i++) yield { name: this.nameAt(i), weight: this.weightAt(i) };
  }

  /** Hashes the whole tree, and returns the way from one position to its root. */
  branch(position: number): { salt: string; path: string[]; root: string } {
    const [saltHash, nameHash, leafHash, nodeHash] = ["salt", "name", "entrant", "entrant-node"].map(hasher);
    const [index, salt] = [new Uint8Array(4), new Uint8Array(32)];
    const indexView = view(index);
    const saltOf = (i: number) => (indexView.setUint32(0, i), saltHash(this.#key, index, salt));
    const path: string[] = [];
    // A full left half, and the rest, is the same tree as pairs from the left.
    const node = (first: number, size: number, out: Uint8Array, depth: number): Uint8Array => {
      if (size === 1) {
        const [at, end] = [this.#starts[first], this.#starts[first + 1]];
        nameHash(saltOf(first), this.#entries.subarray(at + 8, end), out);
        return leafHash(out, this.#entries.subarray(at, at + 8), out);
      }
      const half = 1 << (31 - Math.clz32(size - 1));
      const left = node(first, half, scratch[2 * depth], depth + 1);
      const right = node(first + half, size - half, scratch[2 * depth + 1], depth + 1);
      if (position >= first && position < first + size) path.push(toHex(position < first + half ? right : left));
      return nodeHash(left, right, out);
    };
    const scratch = Array.from({ length: 64 }, () => new Uint8Array(32));
    const root = toHex(node(0, this.count, new Uint8Array(32), 0));
    return { salt: toHex(saltOf(position)), path, root };
  }
}

const skeletonOf = (name: Uint8Array) => (isPlain(name) ? name : utf8(skeleton(fromUTF8(name)!)));

function repeated(name: string, earlier: string): string {
  if (name === earlier) return `${quote(name)} is repeated`;
  // Only escapes can show how they differ.
  const escaped = (text: string) => quote(text).replace(/[^ -~]/gu, (c) => `\\u{${c.codePointAt(0)!.toString(16)}}`);
  return `${escaped(name)} looks the same as ${escaped(earlier)}, which is on an earlier line`;
}

/** Hash(tag, a ‖ b), with nothing allocated. */
function hasher(tag: string) {
  const start = sha256.create().update(domain(tag));
  const state = sha256.create();
  return (a: Uint8Array, b: Uint8Array, out: Uint8Array) => {
    start._cloneInto(state).update(a).update(b).digestInto(out);
    return out;
  };
}

/** A quick hash for the table of names. Nothing but speed depends on it. */
function scatter(seed: number, bytes: Uint8Array): number {
  for (let i = 0; i < bytes.length; i++) {
    seed = Math.imul(seed ^ bytes[i], 0x9e3779b1);
    seed ^= seed >>> 15;
  }
  return seed >>> 0;
}
