// Reads a compact stream: SPEC.md, section 10.
import { malformed, TallyglassError } from "../errors.js";

/** Gives the next piece of an answer, or nothing at its end. */
export type Pieces = () => Promise<Uint8Array | undefined>;

/** What a stream is read with. */
export interface Reading {
  /** How many copies it must have, which is Infinity if it has no end. */
  count: number;
  /** How many characters of seals may come between two of them. */
  room?: number;
  /** Takes a named event. No other is read meanwhile. */
  onNamed(name: string, data: string): void | Promise<void>;
}

/** All of a round that its seal does not give. A mirror that has no round to repeat sends round 0. */
export interface Copy {
  round: number;
  opening: string;
}

/** The most characters from one copy to the next, beside seals. That bounds what a flood of anything else can cost. */
const MAX_GAP = 16 << 10;

/**
 * Returns once the first line of a stream has come, with its copies. The answer's head alone proves nothing, since some
 * proxies pass it on and hold the rest back. The last copy is given only when the answer has ended, so the connection is
 * free by then.
 */
export async function readCopies(pieces: Pieces, { count, room, onNamed }: Reading): Promise<AsyncIterable<Copy>> {
  const events = new EventReader(pieces, onNamed, room);
  await events.begin();
  return (async function* () {
    for (let left = count; left > 0; left--) {
      const event = await events.next();
      if (!event) throw new TallyglassError("unavailable", "its stream ended early");
      if (left === 1 && (await events.next())) throw malformed("its stream has more events than were asked for");
      yield copyIn(event);
    }
  })();
}

function copyIn({ id, data }: Event): Copy {
  if (data === undefined) return { round: 0, opening: "" };
  if (!/^[1-9]\d{0,15}$/.test(id) || !/^[0-9a-f]{96}$/.test(data)) throw malformed("an event is no copy of a round");
  return { round: Number(id), opening: data };
}

interface Event {
  id: string;
  /** An empty comment has none. */
  data?: string;
}

/** Reads server-sent events as the HTML standard defines them, since a gateway may rewrite a stream. */
export class EventReader {
  readonly #decoder = new TextDecoder();
  #text = "";
  #afterCR = false;
  #hasEnded = false;
  #id = "";

  constructor(
    readonly read: Pieces,
    readonly onNamed?: Reading["onNamed"],
    readonly room = 0,
  ) {}

  /** Returns once a line has come, or the stream has ended. */
  async begin(): Promise<void> {
    while (!this.#text.includes("\n") && (await this.#fill()));
  }

  /** The next message or empty comment, or nothing at the end of the stream. It returns no named event. */
  async next(): Promise<Event | undefined> {
    for (let [size, began, room, data, name, isBeat] = [0, 0, this.room, [] as string[], "", false]; ;) {
      const line = await this.#line();
      if (line === undefined) return undefined;
      size += line.length + 1;
      if (size > MAX_GAP || room < 0) throw tooLong();
      const [, field, value] = /^([^:]*):? ?(.*)$/s.exec(line)!;
      if (field === "data") data.push(value);
      else if (field === "event") name = value;
      else if (field === "id" && !value.includes("\0")) this.#id = value;
      else if (line !== "") isBeat ||= field === "" && value === "";
      else if (data.length > 0 && ["", "message"].includes(name)) return { id: this.#id, data: data.join("\n") };
      else if (data.length === 0 && isBeat) return { id: this.#id };
      else {
        if (data.length > 0) await this.onNamed?.(name, data.join("\n"));
        if (name === "seal") [room, size] = [room - (size - began), began];
        [began, data, name, isBeat] = [size, [], "", false];
      }
    }
  }

  async #line(): Promise<string | undefined> {
    await this.begin();
    const end = this.#text.indexOf("\n");
    if (end < 0) return undefined;
    const line = this.#text.slice(0, end);
    this.#text = this.#text.slice(end + 1);
    return line;
  }

  /** A line ends at CR, LF or both. This does not wait to see what follows a CR, since that may be a period away. */
  async #fill(): Promise<boolean> {
    if (this.#text.length > MAX_GAP) throw tooLong();
    const piece = !this.#hasEnded && (await this.read());
    this.#hasEnded = !piece;
    if (!piece) return false;
    const text = this.#decoder.decode(piece, { stream: true });
    this.#text += text.slice(this.#afterCR && text[0] === "\n" ? 1 : 0).replace(/\r\n?/g, "\n");
    if (text) this.#afterCR = text.endsWith("\r");
    return true;
  }
}

const tooLong = () => malformed("its stream goes on for too long without a copy");
