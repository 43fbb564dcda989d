// Where a draw is: MIRROR/d/ID. This is the only reader of IDs and links, whether they are in the address bar or were
// pasted. With two readers, one link could name a different draw to each.
import { codeText, looksLikeCode, parseCode } from "../../../js/src/registry/code.js";
import { closingTime, parseId } from "../../../js/src/registry/id.js";

export interface Address {
  /** A draw's ID, or a ticket's code. */
  id: string;
  /** The documents that a link carries, from its # on, or nothing. */
  fragment: string;
}

const DRAW_PATH = /\/d\/([^/]+)$/;

/** Word processors and chats turn hyphens into dashes, and break lines. */
function readId(text: string): string {
  const tidy = text
    .trim()
    .replace(/[\p{Pd}\u2212]/gu, "-")
    .replace(/[\s\p{Cf}]/gu, " ");
  return looksLikeCode(tidy) ? codeText(parseCode(tidy)) : parseId(tidy);
}

export const closingOf = (id: string) => +(looksLikeCode(id) ? parseCode(id).closes : closingTime(id));

/** The mirror that served this page, which may be behind a prefix of any length. */
export const ownMirror = () => new URL(DRAW_PATH.test(location.pathname) ? ".." : ".", location.href).href;

export const isAtDraw = () => DRAW_PATH.test(location.pathname);

/** Reads an ID or a link, or throws an error that says what is wrong with it. */
export function readAddress(text: string): Address {
  if (!text.includes("/")) return { id: readId(text), fragment: "" };
  // The sentence that a link stood in may have left its punctuation.
  const { pathname, hash } = new URL(text.trim().replace(/[.,;:!?)]+$/, ""), "https://mirror.invalid");
  const last = DRAW_PATH.exec(pathname.replace(/\/$/, ""))?.[1];
  if (!last) throw new Error("this link is not a draw’s, which has /d/ and then the ID");
  return { id: readId(new URLSearchParams(`id=${last}`).get("id")!), fragment: hash.startsWith("#plan=") ? hash : "" };
}

export const linkTo = (mirror: string, { id, fragment }: Address) => `${mirror}/d/${id}${fragment}`;
