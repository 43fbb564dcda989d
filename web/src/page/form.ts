// The organiser's form: which fields it offers, and what they say.
import { lookaheadOf } from "../../../js/src/beacon/chain.js";
import type { Drum } from "../../../js/src/draw/index.js";
import { offsetsOf, parseTime } from "../../../js/src/draw/time.js";
import type { Game } from "../../../js/src/importer/index.js";
import { beacon } from "./beacon.js";
import { byId } from "./dom.js";
import { loaded } from "./reading.js";
import { roughly, sentence } from "./words.js";

export const input = (id: string) => byId<HTMLInputElement>(id);
const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;

/** A field that is hidden is disabled too, or the browser would refuse the form over what nobody can see. */
function offer(id: string, offered: boolean): void {
  input(id).disabled = input(id).parentElement!.hidden = !offered;
}

const isSeries = () => input("method").value === "series";
const isLotto = () => input("method").value === "drums" || isSeries();

/** When a lotto's bets are bound. A draw of entrants needs its list now. */
export const listComes = () =>
  (isSeries() ? "never" : isLotto() ? input("bets").value : "now") as "later" | "now" | "never";

function drums(): Drum[] {
  return input("game")
    .value.split(/[,;+]|\band\b/)
    .map((text) => {
      const parts = /^(\d+) ?of ?(?:(-?\d+)\.\.)?(-?\d+)( with replacement)?$/i.exec(text.trim());
      if (!parts) throw new Error("write the game as “6 of 49”, “5 of 69 + 1 of 26” or “3 of 0..9 with replacement”");
      return { count: +parts[1], min: +(parts[2] ?? 1), max: +parts[3], distinct: !parts[4] };
    });
}

const ABOUT_BETS = {
  later: "You get the ID now, to print on every ticket. When sales have closed, you come back and register the bets.",
  now: "Load the bets above, with a ticket’s number and then its numbers on each line. They stay in this browser.",
  never: "Only the numbers are drawn, so nothing will show that a winning ticket was sold before the draw.",
};

/** Only the organiser ever changes this choice. A method that cannot honour it is refused. */
export const isPrivate = () => !isLotto() && input("privacy").value === "private";
const NO_PRIVATE_BRACKET = "a bracket names everybody, so its list must be public";

function whoSeesWhat(): string {
  if (isLotto()) return ABOUT_BETS[listComes()];
  if (isPrivate() && input("method").value === "bracket") return sentence(NO_PRIVATE_BRACKET);
  if (isPrivate()) {
    return (
      "You publish a file of proofs, with a hash in place of each name. Entrants can find themselves in it, and anybody " +
      "can check the winners. It shows each entry’s tickets, and whoever guesses a name can look it up. Keep the plain " +
      "list that is saved with the draw: you need it to name the winners."
    );
  }
  return "Anybody with the link can see the names and their tickets, and nothing else of your file.";
}

function whatClosingMeans(): string {
  const rule = "Entrants must have the draw’s link or ID before the closing time.";
  if (isSeries())
    return "That is the first draw’s closing time. The whole series is registered now, so keep this page open until it is.";
  if (listComes() === "later")
    return "Sell no ticket after the closing time. The numbers come once the bets are registered.";
  if (input("closes").value !== "0") {
    return `${rule} The plan is registered at about that time, so this page or the link must be open then.`;
  }
  const lookahead = beacon.info ? lookaheadOf(beacon.info, beacon.committees) : 0;
  return `${rule} The soonest is at most ${roughly(Math.max(lookahead, 60_000))} away, so be ready to publish.`;
}

/** There are two for a time in the hour that is repeated when the clocks go back. */
const offsetsFor = (id: string) =>
  !input(id).disabled && /^\d{4}-/.test(input(id).value) ? offsetsOf(input(id).value, zone) : [];

export function fitForm(): void {
  const method = input("method").value;
  offer("count", method !== "bracket" && !isLotto());
  offer("privacy", !isLotto());
  offer("game", isLotto());
  offer("bets", isLotto() && !isSeries());
  offer("parts", isSeries());
  offer("step", isSeries());
  offer("when", !isSeries());
  byId("register").textContent = listComes() === "later" ? "Get the ID for the tickets" : "Register the draw";
  byId("entrants-title").textContent = isLotto() ? "Your file of bets" : "Your list of entrants";
  offer("alternates", method === "winners");
  offer("seeds", method === "bracket");
  offer("closes-at", input("closes").value === "");
  offer("at", input("when").value === "" && !isSeries());
  for (const id of ["closes-at", "at"]) offer(`${id}-turn`, offsetsFor(id).length > 1);
  byId("closes-note").textContent = whatClosingMeans();
  byId("privacy-note").textContent = whoSeesWhat();
}

const nameFrom = (title: string) =>
  (
    title
      .normalize("NFKD")
      .replace(/\p{M}/gu, "")
      .toLowerCase()
      .match(/[a-z0-9]+/g) ?? ["draw"]
  )
    .join("-")
    .slice(0, 63);

/** The time in a field, if that is on offer. */
function timeIn(id: string): number | undefined {
  if (input(id).disabled) return undefined;
  const turn = input(`${id}-turn`);
  return +parseTime(`${input(id).value} ${turn.disabled ? zone : offsetsFor(id)[+turn.value]}`);
}

/** The whole form is read before anything is awaited, since it can be edited meanwhile. */
export function readForm() {
  const { count: entrants = 0, weight = 0 } = loaded?.reading ?? {};
  const [method, title] = [input("method").value, input("title").value.trim()];
  if (!/[^\s\p{Cf}]/u.test(title)) throw new Error("it needs a title");
  if (method === "bracket" && isPrivate()) throw new Error(NO_PRIVATE_BRACKET);
  if (method === "bracket" && weight > entrants) throw new Error("a bracket has no tickets; choose “One each”");
  const [count, alternates, seeds] = ["count", "alternates", "seeds"].map((id) =>
    input(id).disabled ? 0 : Number(input(id).value),
  );
  return {
    choices: { name: nameFrom(title), title, method, count, alternates, seeds, drums: game().drums },
    series: isSeries() ? { parts: Number(input("parts").value), step: Number(input("step").value) } : undefined,
    delay: 1000 * Number(input("closes").value),
    closes: timeIn("closes-at"),
    at: timeIn("at"),
    after: 1000 * Number(input("when").value),
  };
}

/** What an import needs to know of the draw. */
export const game = (): Game =>
  isLotto()
    ? { method: "drums", drums: drums() }
    : { method: input("method").value, seeds: input("seeds").disabled ? 0 : Number(input("seeds").value) };

export function startForm(): void {
  const tomorrow = new Date(Date.now() + 86_400_000 - 60_000 * new Date().getTimezoneOffset());
  input("at").value = input("closes-at").value = `${tomorrow.toISOString().slice(0, 10)}T18:00`;
  for (const label of document.querySelectorAll(".zone")) label.textContent = zone;
  fitForm();
}
