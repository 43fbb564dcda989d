// Puts together the seals that come on an endless stream: SPEC.md, section 10.
import { malformed } from "../errors.js";

const PIECE = /^([1-9]\d{0,14}) (0|[1-9]\d{0,5}) ([1-9]\d{0,5}) ([A-Za-z0-9+/]+={0,2})$/;

/** One stream's seals, none of which has been checked. Each height is given once, and in order. */
export class Assembly {
  /** The newest height that has come whole. */
  given = 0;
  #height = 0;
  #parts: string[] = [];
  #size = 0;

  /** `limit` is the most characters in one seal. */
  constructor(readonly limit: number) {}

  /** Takes the data of an event, and returns a seal's binary form if that was its last piece. */
  add(data: string): { height: number; bytes: Uint8Array } | undefined {
    const fields = PIECE.exec(data);
    if (!fields || fields[4].length % 4 !== 0) throw malformed("an event is no piece of a seal");
    const [height, index, count] = fields.slice(1, 4).map(Number);
    if (index === 0) [this.#height, this.#parts, this.#size] = [height, [], 0];
    if (height <= this.given || height !== this.#height || index !== this.#parts.length || index >= count) {
      throw malformed("its pieces of seals are out of order");
    }
    if ((this.#size += fields[4].length) > this.limit) throw malformed("its seal is too long");
    if (this.#parts.push(atob(fields[4])) < count) return undefined;
    this.given = height;
    return { height, bytes: Uint8Array.from(this.#parts.join(""), (byte) => byte.charCodeAt(0)) };
  }
}
