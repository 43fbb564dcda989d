// The top of a draw's own page, and which files it asks for.
import { looksLikeCode, parseCode } from "../../../js/src/registry/code.js";
import type { Report } from "../worker/report.js";
import { type Address, closingOf } from "./address.js";
import { beacon, earliestDraw } from "./beacon.js";
import { byId, fill, name } from "./dom.js";
import { fileNames } from "./files.js";
import { files } from "./tray.js";
import { describe, hasBets, moment, sentence } from "./words.js";

/** Puts the boxes for files before a part of the page. If they are there already, they keep the focus. */
export function placeInputs(before: string): void {
  if (byId("given").nextElementSibling !== byId(before)) byId(before).before(byId("given"));
}

/** What the reader of an ID sees in place of the general instructions. */
export function introduce(
  { id }: Address,
  { plan, rules, link, answer, due, listMatches, entrants, ticket, series }: Partial<Report> = {},
): void {
  fill(byId("draw-title"), name(plan?.title || "A draw"));
  byId("draw-rules").textContent = rules ? sentence(describe(rules)) : "";
  byId("draw-id").textContent = id;
  byId("draw-closes").textContent = moment(closingOf(id));
  const isPostmarked = looksLikeCode(id) && !!parseCode(id).slip;
  const soonest = isPostmarked
    ? undefined
    : beacon.info && `Not before ${moment(earliestDraw(beacon.info, id, plan?.registration?.wait))}`;
  byId("draw-due").textContent =
    (answer ?? ticket)?.status === "void" ? "Never" : due ? moment(due) : (soonest ?? "After closing");
  byId("draw-id-title").textContent = looksLikeCode(id) ? "Ticket’s code" : "Draw ID";
  if (looksLikeCode(id)) {
    byId("list").parentElement!.hidden = !isPostmarked && (!ticket || !!series) && files.length === 0;
    placeInputs("outcome");
    return hintAtList("and the list of entrants, if it has one", "The ticket’s file, or its receipt");
  }
  const isRegistered = answer?.status === "registered" || answer?.status === "drawn";
  const wantsList = isRegistered && rules?.entrants && (!link!.hasFile || link!.private);
  byId("list").parentElement!.hidden = !wantsList && files.length === 0;
  placeInputs(rules && hasBets(rules) ? "other" : "outcome"); // a lotto's numbers need no file, so they come first
  const names = fileNames(id, plan);
  const named = rules && plan && !hasBets(rules) && `${link!.private ? names.proofs : names.list}, from the organiser`;
  const proof = entrants?.length ? "" : ", or your own proof of entry";
  const wanted = named || `${rules && hasBets(rules) ? "The bets" : "The entrants"}${proof}, from the organiser`;
  const forOrganiser = link?.hasFile && link.private && "Only for the organiser: the link holds the proofs";
  hintAtList(forOrganiser || (wantsList && !listMatches ? wanted : "Any file that you add is checked too"));
}

export function hintAtList(text?: string, title = "List, or file of proofs"): void {
  byId("list-title").textContent = title;
  const label = byId("list-name");
  label.dataset.usual ??= label.textContent;
  label.textContent = text ?? label.dataset.usual;
}
