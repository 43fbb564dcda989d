// An organiser's choices, on their way to a plan.
import { lookaheadOf } from "../../../js/src/beacon/chain.js";
import { parseTime } from "../../../js/src/draw/time.js";
import type { Order } from "../worker/organise.js";
import { beacon, dueAt, known, on } from "./beacon.js";
import { byId, type Child, el, fill, notice } from "./dom.js";
import { button } from "./files.js";
import { organiserKey, startKey } from "./key.js";
import { addDraw, hasTwin } from "./mine.js";
import { isReading, loaded, read, startReading } from "./reading.js";
import { Verifier } from "./verifier.js";
import { duration, roughly, sentence } from "./words.js";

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

/** The whole form is read before anything is awaited, since it can be edited meanwhile. */
function readForm() {
  const { list, count: entrants, weight } = loaded!.reading;
  const [method, title] = [input("method").value, input("title").value.trim()];
  if (!/[^\s\p{Cf}]/u.test(title)) throw new Error("it needs a title");
  if (method === "bracket" && isPrivate()) throw new Error(NO_PRIVATE_BRACKET);
  if (method === "bracket" && weight > entrants) throw new Error("a bracket has no tickets; choose “One each”");
  const [count, alternates, seeds] = ["count", "alternates", "seeds"].map((id) =>
    input(id).disabled ? 0 : Number(input(id).value),
  );
  return {
    choices: { name: nameFrom(title), title, method, count, alternates, seeds },
    list: list!.root,
    delay: 1000 * Number(input("closes").value),
    closes: timeIn("closes-at"),
    at: timeIn("at"),
    after: 1000 * Number(input("when").value),
  };
}

/** Ends the wait for the mirror or for the time, if there is one, so that no plan comes of it. */
let giveUp: (() => void) | undefined;
/** Register is to go on once the list has been read and the chain is known. */
let isDeferred = false;
/** A plan is being made, which cannot be given up. */
let busy = false;

/** Another import would end the worker that holds the list. */
function setBusy(now: boolean): void {
  input("source").disabled = input("method").disabled = input("seeds").readOnly = busy = now;
}

function askTheTime(url: string, keyFile: string): Promise<number> {
  const verifier = new Verifier((news) => {
    if (!("clockIsOffBy" in news)) return;
    const off = news.clockIsOffBy;
    const behind =
      off > 0 ? `Your clock is slow by at least ${duration(off)}.` : "This mirror shows no round that fits your clock.";
    const wait =
      " So that the draw cannot close in the past, this page has the members confirm the time, which takes two blocks.";
    say(
      notice(
        "busy",
        "Checking the time with the beacon…",
        behind,
        wait,
        " If it takes much longer, use another mirror.",
      ),
    );
  });
  giveUp = () => verifier.stop();
  const shown = beacon.rounds[0] ? dueAt(beacon.info!, beacon.rounds[0].round) : 0;
  return verifier.run("provenNow", url, known(), keyFile, shown).finally(() => {
    giveUp = undefined;
    verifier.stop();
  });
}

function askAboutTwin(): void {
  const why =
    "It is under “Your draws”, below. Two draws for the same prizes would let you choose between their results.";
  const again = button("register-again", "Make a second draw all the same", () => busy || giveUp || submit(true));
  say(el("div", notice("warn", "You have made this draw already", why), el("div.actions", again)));
}

async function makeDraw(url: string, twinIsMeant: boolean): Promise<void> {
  const [form, { verifier }, secret] = [readForm(), loaded!, isPrivate()];
  let wanted = true;
  giveUp = () => (wanted = false);
  const keyFile = (await organiserKey()).file;
  if (!wanted) return;
  const now = await askTheTime(url, keyFile);
  const closes = form.delay > 0 ? 60_000 * Math.ceil((now + form.delay) / 60_000) : form.closes;
  const order: Order = { ...form, private: secret, keyFile, now, closes };
  setBusy(true);
  try {
    const [planned, choices] = [await verifier.run("planDraw", known(), order), JSON.stringify(form)];
    if (!twinIsMeant && hasTwin(planned, choices)) return askAboutTwin();
    await addDraw(planned, choices);
    say();
  } finally {
    setBusy(false);
  }
}

function submit(twinIsMeant = false): void {
  const { url, info } = beacon;
  [isDeferred, giveUp] = [false, undefined];
  if (!url) return void say(notice("warn", "Registering needs a mirror", "Choose one at the foot of this page."));
  if (isReading || (loaded?.reading.list && !info)) {
    [isDeferred, giveUp] = [true, () => (isDeferred = false)];
    return void say(notice("busy", isReading ? "Reading the list…" : "Waiting for the mirror…"));
  }
  if (!loaded) return void say(notice("warn", "First load a list that can be read"));
  if (!loaded.reading.list) {
    byId("asked").focus();
    return void say(notice("warn", "First answer the questions about your list", "It cannot be mended afterwards."));
  }
  say(notice("busy", "Making the plan…"));
  makeDraw(url, twinIsMeant).catch(({ message }) => say(notice("bad", "This plan cannot be made", sentence(message))));
}

/** Register was pressed for the form as it was then. */
function onEdit(): void {
  if (busy) return;
  say(giveUp && notice("warn", "You have changed the form", "Press Register again when it is ready."));
  giveUp?.();
  giveUp = undefined;
}

/** What an import needs to know of the draw. */
const game = () => ({
  method: input("method").value,
  seeds: input("seeds").disabled ? 0 : Number(input("seeds").value),
});

function onRead(): void {
  if (isDeferred) submit();
  if (!loaded) return;
  byId("rules").hidden = false;
  organiserKey();
}

export function startOrganise(): void {
  startKey();
  startReading({ game, onStart: onEdit, onRead });
  const tomorrow = new Date(Date.now() + 86_400_000 - 60_000 * new Date().getTimezoneOffset());
  input("at").value = input("closes-at").value = `${tomorrow.toISOString().slice(0, 10)}T18:00`;
  for (const label of document.querySelectorAll(".zone")) label.textContent = zone;
  fitForm();
  byId("rules").onchange = ({ target }) => {
    fitForm();
    if (target === input("method") || target === input("seeds")) read();
  };
  byId("rules").oninput = onEdit;
  // A draw cannot be taken back, so only the button makes one.
  byId("rules").onkeydown = (event) => {
    if (event.key === "Enter" && (event.target as Element).matches("input:not([type=file]), select"))
      event.preventDefault();
  };
  byId("rules").onsubmit = (event) => {
    event.preventDefault();
    if (!busy && !giveUp) submit();
  };
  on("chain", () => (isDeferred ? submit() : giveUp && onEdit()));
  on("chain", fitForm);
  on("committees", fitForm);
}
