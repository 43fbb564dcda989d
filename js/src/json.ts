// The strict JSON of SPEC.md, section 2. JSON.parse cannot do this: it hides
// repeated keys, and reads 1.0 and 1e0 as 1.
import { fromUTF8 } from "./bytes.js";
import { malformed } from "./errors.js";

/** A document as it was sent. */
export type Document = string | Uint8Array;

/** Parsed JSON. Its numbers were all written as plain integers. */
export type Json = null | boolean | number | string | Json[] | Map<string, Json>;

/** A shape turns parsed JSON into a frozen value, or refuses it as malformed. */
export type Shape<T> = (value: Json, where: string) => T;

const MAX_DEPTH = 16;
// A file of nothing but {} or [] would take a hundred times its size in memory. Those that true documents have in
// great numbers, such as a bracket's matches and a hidden list's entries, are longer than this.
const [LEAST_ARRAY, LEAST_OBJECT, SPARE] = [8, 32, 1 << 16];
const WORD = /true|false|null|0|-?[1-9][0-9]*/y;

class Parser {
  at = 0;
  /** The least text that the arrays and objects so far would take up in a true document. */
  needed = 0;
  constructor(readonly text: string) {}

  fail(why = "is not the JSON that belongs there"): never {
    throw malformed(this.at < this.text.length ? `character ${this.at + 1} ${why}` : "the document ends too soon");
  }

  peek(): string | undefined {
    while (this.at < this.text.length && " \t\r\n".includes(this.text[this.at])) this.at++;
    return this.text[this.at];
  }

  take(character: string): boolean {
    if (this.peek() !== character) return false;
    this.at++;
    return true;
  }

  items(close: string, item: () => void): void {
    if (this.take(close)) return;
    do item();
    while (this.take(","));
    if (!this.take(close)) this.fail();
  }

  string(): string {
    if (this.peek() !== '"') this.fail();
    let end = this.at + 1;
    while (end < this.text.length && this.text[end] !== '"') end += this.text[end] === "\\" ? 2 : 1;
    try {
      const value: string = JSON.parse(this.text.slice(this.at, end + 1));
      this.at = end + 1;
      return value;
    } catch {
      this.fail("starts a broken string");
    }
  }

  value(depth: number): Json {
    if (depth > MAX_DEPTH) this.fail("is nested too deeply");
    if (this.needed > this.text.length + SPARE) this.fail("follows more arrays and objects than any document has");
    if (this.take("[")) {
      this.needed += LEAST_ARRAY;
      const array: Json[] = [];
      this.items("]", () => array.push(this.value(depth + 1)));
      return array;
    }
    if (this.take("{")) {
      this.needed += LEAST_OBJECT;
      const fields = new Map<string, Json>();
      this.items("}", () => {
        const key = this.string();
        if (fields.has(key)) throw malformed(`the key ${quote(key)} is repeated`);
        if (!this.take(":")) this.fail();
        fields.set(key, this.value(depth + 1));
      });
      return fields;
    }
    if (this.peek() === '"') return this.string();
    WORD.lastIndex = this.at;
    const word = WORD.exec(this.text)?.[0] ?? this.fail();
    this.at += word.length;
    return JSON.parse(word);
  }
}

export function parse(document: Document): Json {
  if (typeof document !== "string" && !ArrayBuffer.isView(document)) {
    throw new TypeError("a document is a string or a Uint8Array, as it was sent, and not a parsed object");
  }
  const text = typeof document === "string" ? document : fromUTF8(document);
  if (text === undefined) throw malformed("the document is not UTF-8");
  const parser = new Parser(text);
  const value = parser.value(0);
  if (parser.peek() !== undefined) parser.fail("follows the end of the document");
  return value;
}

/** Makes a stranger's text safe to put in a message. */
export function quote(text: string, most = 80): string {
  return JSON.stringify(text.length > most ? text.slice(0, most) + "…" : text).replace(/[\p{Cc}\p{Cf}]/gu, "\ufffd");
}

function leaf<T extends Json>(what: string, test: (value: Json) => boolean): Shape<T> {
  return (value, where) => {
    if (!test(value)) throw malformed(`${where} must be ${what}`);
    return value as T;
  };
}

/** For a part whose shape is known only later. */
export const anything: Shape<Json> = (value) => value;
export const string = leaf<string>("a string", (v) => typeof v === "string");
export const boolean = leaf<boolean>("true or false", (v) => typeof v === "boolean");
// Numbers beyond 2^53 − 1 are well formed. Every use of one has a bound that refuses it.
export const signed = leaf<number>("a whole number", (v) => typeof v === "number" && Math.abs(v) <= 2 ** 63);
export const int = leaf<number>("a whole number from 0 up", (v) => typeof v === "number" && v >= 0 && v <= 2 ** 64);

export const hex = (bytes: number) =>
  leaf<string>(
    `${2 * bytes} lower-case hexadecimal digits`,
    (v) => typeof v === "string" && v.length === 2 * bytes && !/[^0-9a-f]/.test(v),
  );

/** Bytes whose number is not known yet. */
export const anyHex = leaf<string>(
  "pairs of lower-case hexadecimal digits",
  (v) => typeof v === "string" && v.length % 2 === 0 && !/[^0-9a-f]/.test(v),
);

export function array<T>(item: Shape<T>, length?: number): Shape<readonly T[]> {
  return (value, where) => {
    if (!Array.isArray(value)) throw malformed(`${where} must be an array`);
    if (length !== undefined && value.length !== length) throw malformed(`${where} must have ${length} items`);
    return Object.freeze(value.map((v, i) => item(v, `${where}[${i}]`)));
  };
}

export type Fields<T> = { [K in keyof T]-?: Shape<Exclude<T[K], undefined>> };

/** An object with exactly these keys. They come out in this order, so JSON.stringify gives what servers write. */
export function object<T>(fields: Fields<T>, optional: readonly (keyof T)[] = []): Shape<T> {
  return (value, where) => {
    if (!(value instanceof Map)) throw malformed(`${where} must be an object`);
    for (const key of value.keys()) {
      if (!Object.hasOwn(fields, key)) throw malformed(`${where} has the unknown key ${quote(key)}`);
    }
    const result: Partial<T> = {};
    for (const key of Object.keys(fields) as (keyof T & string)[]) {
      if (value.has(key)) result[key] = fields[key](value.get(key)!, `${where}.${key}`);
      else if (!optional.includes(key)) throw malformed(`${where} lacks the key "${key}"`);
    }
    return Object.freeze(result) as T;
  };
}

/** Writes parsed JSON out again, for a part that is to be verified as a document of its own. */
export function unparse(value: Json): string {
  return JSON.stringify(value, (_, part) => (part instanceof Map ? Object.fromEntries(part) : part));
}
