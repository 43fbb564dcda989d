// The live view alone, which a site may put in a frame: MIRROR/live.
import { isAtDraw, ownMirror } from "./address.js";
import { connect, recall } from "./beacon.js";
import { byId, el, fill } from "./dom.js";

/**
 * The site around a frame can cover any part of it, and so could make one draw's verdict look like another's. So in any
 * frame this is all that the page shows, whatever its address, and even if its server has forgotten to forbid frames.
 */
export const isEmbedded = window.top !== window || (location.pathname.endsWith("/live") && !isAtDraw());

/** A link into the whole page, which an embedded view must open outside its frame. */
export function pageLink(text: string, fragment: string): HTMLElement {
  const where = isEmbedded ? { href: ownMirror() + fragment, target: "_blank" } : { href: fragment };
  return Object.assign(el("a", text), where);
}

export function startEmbedded(): void {
  const card = document.querySelector(".live")!;
  document.title = "Tallyglass: the newest round";
  document.body.className = "embedded";
  const title = el("h1", "Newest round of ", pageLink("Tallyglass", "#trust"));
  byId("live-title").replaceWith(Object.assign(title, { id: "live-title" }));
  byId("recent").before(byId("warnings"));
  fill(document.body, el("main", card));
  connect(ownMirror(), recall("trusted"), { roundsAlone: true });
}
