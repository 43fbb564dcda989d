// How an entrant fared, and the search for one.
import type { Report } from "../worker/report.js";
import type { Hit, Hits, Place } from "../worker/search.js";
import { type Child, el, fill, name } from "./dom.js";
import { counted, fared, hasBets, number } from "./words.js";

const RANKS: Partial<Record<Place["part"], string>> = { winners: "winner", alternates: "alternate" };
const MOST_PLACES = 50;

function drawnAs(places: Place[]): string {
  const rank = RANKS[places[0].part] ?? "number";
  if (places.length === 1) return `as ${rank} ${number(places[0].place)}`;
  const shown = places.slice(0, MOST_PLACES).map(({ place }) => number(place));
  if (places.length > MOST_PLACES) shown.push(`${number(places.length - MOST_PLACES)} more`);
  return `${counted(places.length, "time")}, as ${rank}s ${new Intl.ListFormat("en-GB").format(shown)}`;
}

/** What follows an entrant's name in a sentence. */
export function fate({ rules }: Report, { weight, places, wins }: Hit): Child[] {
  const { method, entrants } = rules!;
  const hasTickets = method === "winners" || entrants!.weight > entrants!.count;
  const tickets = hasTickets
    ? `, with ${number(weight)} of the ${counted(entrants!.weight, rules!.strata ? "item" : "ticket")}`
    : "";
  if (wins?.[0].marked) return [` is on the list, and has ${fared(rules!, wins)}`];
  if (wins) return [" is on the list, but does not fit the game, so compare it with the numbers yourself."];
  if (!places || hasBets(rules!)) return [` is on the list${tickets}.`];
  if (places.length === 0) return [` was in the draw${tickets}, and was not drawn.`];
  const [{ part, rival, place }] = places;
  if (part === "bracket") return rival ? [" plays ", name(rival), ` in match ${place}.`] : [" has a bye."];
  return [` was drawn ${drawnAs(places)}${tickets}.`];
}

/** No hash fixes a salt, so whoever passes a file of proofs on can hide any entrant in it, and a winner too. */
function notFound({ hidden, rules }: Report, text: string): HTMLElement {
  if (hasBets(rules!))
    return el("p", "No bet has the ticket “", name(text), "”. Give the first word of its line, or all of it.");
  if (!hidden) return el("p", "No name on the list contains “", name(text), "”. Try a part of the name.");
  return el(
    "p",
    "This file does not find “",
    name(text),
    "”. Capitals, accents and spaces must be as the organiser wrote them. A file of proofs cannot show that somebody " +
      "is absent or has lost, so if you entered, ask the organiser for your proof of entry.",
  );
}

/** One box serves every report of a draw, so a result that comes leaves alone what is being typed. */
const input = Object.assign(document.createElement("input"), { id: "entrant", required: true, spellcheck: false });
for (const help of ["autocomplete", "autocorrect", "autocapitalize"]) input.setAttribute(help, "off");

/** What was last asked, so that the answer follows the draw when its result comes. */
let asked = { hash: "", text: "" };

/** `onFault` hears of a name that a file of proofs has twice. */
export function finder(
  report: Report,
  search: (text: string) => Promise<Hits>,
  onFault: (why: string) => void,
  saveProof?: (name: string) => void,
): HTMLElement {
  const question = hasBets(report.rules!)
    ? "Find a bet by its ticket"
    : `${report.result ? "Were" : "Are"} you in it? ${report.hidden ? "Give your exact name" : "Find a name"}`;
  const label = Object.assign(el("label", question), { htmlFor: "entrant" });
  const answer = Object.assign(el("div.hits"), { role: "status" });
  const form = el("form.field", label, input, el("button", "Search"));
  async function find(text: string) {
    asked = { hash: report.hash ?? report.id!, text };
    if (!text) return;
    try {
      const { hits, others } = await search(text);
      const entry = (hit: Hit) => hit.entry && ` (${hit.entry.toLowerCase()})`;
      const proof = (hit: Hit) =>
        saveProof &&
        Object.assign(el("button.link", "Save their proof of entry"), { onclick: () => saveProof(hit.name) });
      fill(
        answer,
        hits.length === 0 && notFound(report, text),
        ...hits.map((hit) => el("p", el("strong", name(hit.name)), entry(hit), ...fate(report, hit), proof(hit))),
        others > 0 && el("p.small", `And ${number(others)} more. Type more of the name.`),
      );
    } catch (error) {
      onFault((error as Error).message);
    }
  }
  form.onsubmit = (event) => {
    event.preventDefault();
    find(input.value.trim());
  };
  find(asked.hash === (report.hash ?? report.id) ? asked.text : (input.value = ""));
  return el("div", form, answer);
}
