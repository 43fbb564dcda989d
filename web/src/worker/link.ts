// What a draw's link carries after its #, which a browser sends to no server: web/README.md has the format. The draw's
// ID is not among it, so none of it can choose the draw. It is only checked against the draw that the address names.
import { utf8 } from "../../../js/src/bytes.js";
import { malformed } from "../../../js/src/errors.js";

export interface Link {
  /** Documents that are still to be verified. */
  plan?: Uint8Array;
  /** The organiser's signature on the plan, with which anybody can register it. */
  signature?: Uint8Array;
  /** The list, or its file of proofs. */
  file?: Uint8Array;
  /** The result with names, which a file of proofs cannot give. */
  result?: Uint8Array;
  /** The proofs of entry of those drawn, one after another. */
  entries?: Uint8Array;
  /** Whether the organiser publishes proofs in place of the list. It only chooses the page's words. */
  private: boolean;
}

const PARTS = ["plan", "signature", "file", "result", "entries"] as const;

/** Mail programs and chats break longer links. */
const MOST_CHARACTERS = 4000;
/** Compression can make a short link stand for gigabytes. */
const MOST_BYTES = 1 << 20;

export const json = (value: unknown) => utf8(JSON.stringify(value) + "\n");

const streamOf = (bytes: Uint8Array) => new Blob([bytes as BlobPart]).stream();

async function pack(bytes: Uint8Array): Promise<string> {
  const packed = await new Response(streamOf(bytes).pipeThrough(new CompressionStream("deflate"))).arrayBuffer();
  const base64 = btoa(Array.from(new Uint8Array(packed), (byte) => String.fromCharCode(byte)).join(""));
  return base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

async function unpack(text: string): Promise<Uint8Array> {
  const packed = Uint8Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), (c) => c.charCodeAt(0));
  const reader = streamOf(packed).pipeThrough(new DecompressionStream("deflate")).getReader();
  const bytes = new Uint8Array(MOST_BYTES);
  for (let size = 0; ;) {
    const { value } = await reader.read();
    if (!value) return bytes.slice(0, size);
    bytes.set(value, size); // which throws if there is too much
    size += value.length;
  }
}

/** The link from its # on, however long. */
export async function writeLink(link: Link): Promise<string> {
  const parts = PARTS.filter((part) => link[part]).map(async (part) => `${part}=${await pack(link[part]!)}`);
  const marks = link.private ? ["private"] : [];
  const text = `#${[...(await Promise.all(parts)), ...marks].join("&")}`;
  // Chats leave a last hyphen out of a link, and a link that lost whole parts would otherwise look complete.
  return `${text}&end`;
}

/** The same, or nothing if it would be too long to publish. */
export async function writeShortLink(link: Link): Promise<string | undefined> {
  if (PARTS.some((part) => (link[part]?.length ?? 0) > MOST_BYTES)) return undefined;
  const text = await writeLink(link);
  return text.length <= MOST_CHARACTERS ? text : undefined;
}

export async function readLink(fragment: string): Promise<Link> {
  if (!fragment) return { private: false };
  const damaged = malformed("it was cut short or changed on its way; copy all of it, up to “&end”");
  const fields = new URLSearchParams(fragment.slice(1));
  const unpacking = PARTS.map((part) => (fields.has(part) ? unpack(fields.get(part)!) : undefined));
  const [plan, signature, file, result, entries] = await Promise.all(unpacking).catch(() => []);
  if (!plan || !fields.has("end")) throw damaged;
  return { plan, signature, file, result, entries, private: fields.has("private") };
}
