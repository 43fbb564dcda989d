// An organiser's choices, on their way to a plan.
import { closingTime } from "../../../js/src/registry/id.js";
import type { Announced, Order } from "../worker/organise.js";
import { addAnnounced, announcedAs, forgetAnnounced, startAnnounced } from "./announced.js";
import { beacon, dueAt, known, now, on } from "./beacon.js";
import { byId, type Child, el, fill, name, notice } from "./dom.js";
import { button } from "./files.js";
import { fitForm, game, input, isPrivate, listComes, readForm, startForm } from "./form.js";
import { organiserKey, startKey } from "./key.js";
import { addDraw, hasTwin } from "./mine.js";
import { confirmation, hasSource, isReading, loaded, read, startReading, take } from "./reading.js";
import { runOnce, Verifier } from "./verifier.js";
import { describe, duration, moment, sentence } from "./words.js";

const say = (status?: Child) => fill(byId("planning"), status);

/** The announced lotto whose bets are being loaded. The form's own fields are then hidden. */
let lotto: Announced | undefined;

/** Ends the wait for the mirror or for the time, if there is one, so that no plan comes of it. */
let giveUp: (() => void) | undefined;
/** Register is to go on once the list has been read and the chain is known. */
let isDeferred = false;
/** A plan is being made, which cannot be given up. */
let busy = false;

/** The import whose count and ends the organiser has confirmed, and how many places they knew would stay empty. */
let confirmed: { list: typeof loaded; empty: number } | undefined;

const places = () => (input("method").value === "winners" ? +input("count").value + +input("alternates").value : 0);
const emptyPlaces = () => Math.max(0, places() - loaded!.reading.count);

/** Another import would end the worker that holds the list. */
function setBusy(now: boolean): void {
  input("source").disabled = input("method").disabled = input("seeds").readOnly = input("game").readOnly = busy = now;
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
  const shown = beacon.rounds[0] ? dueAt(beacon.schedule!, beacon.rounds[0].round) : 0;
  return verifier.run("provenNow", url, known(), keyFile, shown).finally(() => {
    giveUp = undefined;
    verifier.stop();
  });
}

function askAboutTwin(): void {
  const why =
    "One with this title is under “Your draws”, below. Two draws for the same prizes would let you choose between their results.";
  const again = button("register-again", "Make a second draw all the same", () => busy || giveUp || submit(true));
  say(el("div", notice("warn", "You have made this draw already", why), el("div.actions", again)));
}

function askAboutList(): void {
  const shown = { list: loaded, empty: emptyPlaces() };
  const goOn = () => {
    confirmed = shown;
    byId("register").focus({ preventScroll: true });
    submit();
  };
  say(confirmation(places(), goOn));
  byId("planning").scrollIntoView({ block: "nearest" });
}

async function makeDraw(url: string, twinIsMeant: boolean): Promise<void> {
  const [form, verifier, secret, announced] = [readForm(), loaded?.verifier, isPrivate(), lotto?.plan];
  const isForTickets = listComes() === "later";
  if (lotto && now() < +closingTime(lotto.id))
    throw new Error(
      `its sales are open until ${moment(+closingTime(lotto.id))}, and only the first file of bets counts`,
    );
  let wanted = true;
  giveUp = () => (wanted = false);
  const keyFile = (await organiserKey()).file;
  if (!wanted) return;
  const time = await askTheTime(url, keyFile);
  const closes = form.delay > 0 ? 60_000 * Math.ceil((time + form.delay) / 60_000) : form.closes;
  const order: Order = { ...form, private: secret, keyFile, now: time, closes, announced };
  setBusy(true);
  try {
    if (isForTickets) await addAnnounced(await runOnce("announce", known(), order));
    else {
      const planned = await (verifier?.run("planDraw", known(), order) ??
        runOnce(form.series ? "planSeries" : "planDraw", known(), order));
      if (!announced && announcedAs(JSON.parse(planned.plan)))
        throw new Error("you have announced this lotto, so load its bets");
      if (!twinIsMeant && !announced && hasTwin(planned)) return askAboutTwin();
      await addDraw(planned);
      forgetAnnounced(planned.id);
      if (announced) chooseLotto();
    }
    say();
  } finally {
    setBusy(false);
  }
}

/** Turns the form to the bets of an announced lotto, or else to a new lotto. No list stays from before. */
function chooseLotto(next?: Announced): void {
  lotto = next;
  [input("method").value, input("bets").value, input("title").value] = [
    "drums",
    next ? "now" : "later",
    next?.plan.title ?? "",
  ];
  byId("terms").hidden = byId<HTMLFormElement>("rules").noValidate = !!next;
  const title = next && el("span", "Load the bets of ", name(next.plan.title), " above");
  const back = button("other-draw", "Make another draw instead", () => busy || chooseLotto());
  fill(
    byId("for-lotto"),
    next &&
      notice("plain", title, `${sentence(describe(next.plan))} Check the count, since the first file counts for good.`),
    next && el("div.actions", back),
  );
  showForm();
  fitForm();
  take("");
  byId(next ? "entrants" : "title").focus({ preventScroll: busy });
}

function submit(twinIsMeant = false): void {
  const { url, info } = beacon;
  [isDeferred, giveUp] = [false, undefined];
  const needsList = listComes() === "now";
  if (!url) return void say(notice("warn", "Registering needs a mirror", "Choose one at the foot of this page."));
  if (isReading || ((loaded?.reading.list || !needsList) && !info)) {
    [isDeferred, giveUp] = [true, () => (isDeferred = false)];
    return void say(notice("busy", isReading ? "Reading the list…" : "Waiting for the mirror…"));
  }
  if (!needsList && hasSource()) {
    const without = button("no-list", "Remove the file", () => take(""));
    return void say(
      el(
        "div",
        notice(
          "warn",
          "Your file would not be bound",
          "Only a single lotto binds bets, if you choose “Are in the file above”.",
        ),
        el("div.actions", without),
      ),
    );
  }
  if (needsList && !loaded) return void say(notice("warn", "First load a list that can be read"));
  if (loaded && !loaded.reading.list) {
    byId("asked").focus();
    return void say(notice("warn", "First answer the questions about your list", "It cannot be mended afterwards."));
  }
  if (loaded && (confirmed?.list !== loaded || emptyPlaces() > confirmed.empty)) return askAboutList();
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

function showForm(): void {
  byId("rules").hidden = false;
  organiserKey();
}

function onRead(): void {
  if (isDeferred) submit();
  if (loaded) showForm();
}

export function startOrganise(): void {
  startKey();
  startReading({ game: () => lotto?.plan ?? game(), onStart: onEdit, onRead });
  startAnnounced((next) => busy || chooseLotto(next));
  startForm();
  byId("start-lotto").onclick = () => chooseLotto();
  byId("rules").onchange = ({ target }) => {
    fitForm();
    if (["method", "seeds", "game"].some((id) => target === input(id))) read();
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
