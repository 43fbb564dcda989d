// An organiser's choices, on their way to a plan.
import { lookaheadOf } from "../../../js/src/beacon/chain.js";
import { parseTime } from "../../../js/src/draw/time.js";
import type { Info } from "../../../js/src/index.js";
import type { Order } from "../worker/organise.js";
import { beacon, dueAt, known, on, timesOf } from "./beacon.js";
import { byId, type Child, fill, notice } from "./dom.js";
import { organiserKey, startKey } from "./key.js";
import { addDraw } from "./mine.js";
import { isInDoubt, loaded, startReading } from "./reading.js";
import { roughly, sentence } from "./words.js";

const input = (id: string) => byId<HTMLInputElement>(id);
const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;

const say = (status?: Child) => fill(byId("planning"), status);

/** A field that is hidden is disabled too, or the browser would refuse the form over what nobody can see. */
function offer(id: string, offered: boolean): void {
  input(id).disabled = input(id).parentElement!.hidden = !offered;
}

/** Only the organiser ever changes this choice. A method that cannot honour it is refused. */
const isPrivate = () => input("privacy").value === "private";
const NO_PRIVATE_BRACKET = "a bracket names everybody, so its list must be public";

function whoSeesWhat(): string {
  const others = (loaded?.reading.list?.otherColumns ?? []).map((title) => `“${title}”`).join(", ");
  if (isPrivate() && input("method").value === "bracket") return sentence(NO_PRIVATE_BRACKET);
  if (isPrivate()) {
    return (
      "You publish a file of proofs, with a hash in place of each name. Entrants can find themselves in it, and anybody " +
      "can check the winners. It shows each entry’s tickets, and whoever guesses a name can look it up. Keep your list " +
      "unchanged: you need it to name the winners."
    );
  }
  return `Anybody with the link can see the names and their tickets.${others && ` These columns are left out: ${others}.`}`;
}

function whatClosingMeans(): string {
  const rule = "Entrants must have the draw’s link or ID before the closing time.";
  if (input("closes").value !== "0") {
    return `${rule} The plan is registered at about that time, so this page or the link must be open then.`;
  }
  const lookahead = beacon.info ? lookaheadOf(beacon.info, beacon.committees) : 0;
  return `${rule} The soonest is at most ${roughly(Math.max(lookahead, 60_000))} away, so be ready to publish.`;
}

function fitForm(): void {
  const method = input("method").value;
  offer("count", method !== "bracket");
  offer("alternates", method === "winners");
  offer("seeds", method === "bracket");
  offer("closes-at", input("closes").value === "");
  offer("at", input("when").value === "");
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
const timeIn = (id: string) => (input(id).disabled ? undefined : +parseTime(`${input(id).value} ${zone}`));

/** The closing time that a delay or a field gives. With neither it is undefined, which means the soonest. */
function chosenClosing(info: Info, now: number, delay: number, typed?: number): number | undefined {
  const closes = delay > 0 ? 60_000 * Math.ceil((now + delay) / 60_000) : typed;
  if (closes !== undefined && timesOf(info, closes).lastChance < now) {
    throw new Error("that closing time is too long ago; choose a later one");
  }
  return closes;
}

/** The whole form is read before anything is awaited, since it can be edited meanwhile. */
async function orderFromForm(url: string, info: Info): Promise<Order> {
  const [{ list }, { verifier }] = [loaded!.reading, loaded!];
  const method = input("method").value;
  if (method === "bracket" && isPrivate()) throw new Error(NO_PRIVATE_BRACKET);
  if (method === "bracket" && list!.weight > list!.count)
    throw new Error("a bracket has no tickets; choose “One each”");
  const [count, alternates, seeds] = ["count", "alternates", "seeds"].map((id) =>
    input(id).disabled ? 0 : Number(input(id).value),
  );
  const title = input("title").value.trim();
  const [delay, typed] = [1000 * Number(input("closes").value), timeIn("closes-at")];
  // The mirror may go back on a round that it has given, so the newest that the page has shown counts too.
  const shown = beacon.rounds[0] ? dueAt(info, beacon.rounds[0].round) : 0;
  const order = {
    choices: { name: nameFrom(title), title, method, count, alternates, seeds },
    private: isPrivate(),
    at: timeIn("at"),
    after: 1000 * Number(input("when").value),
    keyFile: (await organiserKey()).file,
  };
  const now = Math.max(shown, await verifier.run("safeNow", url, known()));
  return { ...order, now, closes: chosenClosing(info, now, delay, typed) };
}

/** A plan is being made, or will be as soon as the chain has been verified. */
let [busy, waiting] = [false, false];

async function submit(): Promise<void> {
  const { url, info } = beacon;
  waiting = false;
  if (!loaded) return void say(notice("warn", "First load a list that can be read"));
  if (isInDoubt()) {
    byId("read-rightly").focus();
    return void say(notice("warn", "First answer the question about your list", "It cannot be mended afterwards."));
  }
  if (!url) return void say(notice("warn", "Registering needs a mirror", "Choose one at the foot of this page."));
  waiting = !info;
  if (!info) return void say(notice("busy", "Waiting for the mirror…"));
  const { verifier } = loaded;
  say(notice("busy", "Making the plan…"));
  // Another reading would end the worker that holds the list.
  byId<HTMLFieldSetElement>("source").disabled = busy = true;
  try {
    await addDraw(await verifier.run("planDraw", known(), await orderFromForm(url, info)));
    say();
  } catch (error) {
    say(notice("bad", "This plan cannot be made", sentence((error as Error).message)));
  } finally {
    byId<HTMLFieldSetElement>("source").disabled = busy = false;
  }
}

export function startOrganise(): void {
  startKey();
  startReading(() => {
    waiting = false; // Register was pressed for another reading
    fitForm();
    if (!loaded) return;
    say();
    byId("rules").hidden = false;
    organiserKey();
  });
  const tomorrow = new Date(Date.now() + 86_400_000 - 60_000 * new Date().getTimezoneOffset());
  input("at").value = input("closes-at").value = `${tomorrow.toISOString().slice(0, 10)}T18:00`;
  for (const label of document.querySelectorAll(".zone")) label.textContent = zone;
  byId("rules").onchange = fitForm;
  byId("rules").oninput = () => {
    if (!waiting) return;
    waiting = false;
    say(notice("warn", "You have changed the form", "Press Register again when it is ready."));
  };
  byId("rules").onsubmit = (event) => {
    event.preventDefault();
    if (!busy) submit();
  };
  on("chain", () => waiting && submit());
  on("chain", fitForm);
  on("committees", fitForm);
}
