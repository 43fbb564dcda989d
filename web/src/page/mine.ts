// An organiser's own draws: each one's link, and how far its registration has come. None of this is green, since
// it may be only what the browser remembers. The draw's own page has the proof.
import { fromHex } from "../../../js/src/bytes.js";
import { looksLikeCode, parseCode } from "../../../js/src/registry/code.js";
import { closingOf as minuteOf } from "../../../js/src/registry/id.js";
import type { Planned, Wait } from "../worker/organise.js";
import { closingOf, linkTo } from "./address.js";
import { beacon, earliestDraw, known, now, on, recall, timesOf } from "./beacon.js";
import { byId, type Child, el, fill, name, notice } from "./dom.js";
import { button, copyable, fileNames, save } from "./files.js";
import { type Ended, forget, keep, keepEnding, type Kept, keptDraws, openChannel } from "./kept.js";
import { Verifier } from "./verifier.js";
import { describe, hasBets, roughly, moment, number, sentence, timetable } from "./words.js";

/** After this many blocks, a wait is no longer the usual one. */
const USUAL_BLOCKS = 5;

const verifiers: Verifier[] = [];

const tabs = openChannel();
tabs.onmessage = showAll;

/** The draws that storage held when it could last be read, with this page's changes since. */
let kept = new Map<string, Kept>();
/** The draws that storage has refused. They last as long as the page. */
const unkept = new Map<string, Kept>();

const cannotKeep = () =>
  notice("warn", "This browser cannot keep the draw", "Keep the files that it saved, and leave this page open.");
const cannotRead = () =>
  notice(
    "warn",
    "This browser cannot read the draws that it keeps",
    "None of them is changed. Try reloading the page.",
  );

function ended({ id, plan, made, announced }: Kept, { status, due, late, after = 0 }: Ended): HTMLElement {
  const isLotto = announced ?? (hasBets(JSON.parse(plan)) && made >= closingOf(id));
  if (late && !isLotto) {
    const why = "The chain shows that this computer’s clock and this mirror were both behind. ";
    return notice(
      "bad",
      "This draw had closed before it was made",
      why,
      "Set the clock, and make a new one at another mirror.",
    );
  }
  if (status === "registered" && looksLikeCode(id)) {
    const missed =
      beacon.info &&
      due! > earliestDraw(beacon.info, id) &&
      ` Those before ${moment(due!)} are void, since it came too late for them.`;
    return notice(missed ? "warn" : "plain", "Registered", "Its draws now come by themselves.", missed);
  }
  if (status === "registered" && !isLotto && beacon.info && after > earliestDraw(beacon.info, id)) {
    const why = "Visitors are told that it is not shown to be fair, unless they say that they had its ID by then.";
    return notice("warn", "Registered, but after its closing time", why, ` The draw is on ${moment(due!)}.`);
  }
  if (status === "registered") {
    return notice("plain", "Registered", `The draw is on ${moment(due!)}. You need not keep this page open.`);
  }
  const why =
    status === "void"
      ? "No plan was registered for its ID in time, so it will never have a result."
      : "Your key registered another list for this ID first, and only that one counts. Open the draw to see it.";
  return notice("bad", status === "void" ? "Void" : "This plan does not count", why);
}

/** A series is taken at once. It must be on the chain within its claim's window, and before its first draw's block. */
function windowOf(id: string): ReturnType<typeof timesOf> {
  const times = timesOf(beacon.info!, closingOf(id));
  if (!looksLikeCode(id)) return times;
  const { lastChance } = timesOf(beacon.info!, minuteOf(fromHex(parseCode(id).claim)));
  return { ...times, opens: 0, lastChance: Math.min(lastChance, times.opens) };
}

function waiting(id: string, started: number, { height, accepted = 0, failure }: Partial<Wait>): HTMLElement {
  const { block, opens, lastChance } = windowOf(id);
  if (now() < opens) {
    const when = `between ${moment(opens)} and ${moment(lastChance)}`;
    const rule = `Somebody must have this page or the draw’s whole link open ${when}, or the draw is void.`;
    return notice("warn", "Waiting for its closing time", `A plan can be registered only near that time. ${rule}`);
  }
  const slow = Math.min(Date.now() - started, now() - opens) > USUAL_BLOCKS * block + 10_000;
  return notice(
    slow ? "warn" : "busy",
    accepted > 0 ? "Waiting for the members to put it in a block…" : "Sending it to the members…",
    slow
      ? "This is taking longer than usual. This mirror may be dropping your plan, so open the link at another mirror too: change only what comes before /d/. "
      : `That usually takes two blocks, or about ${roughly(2 * block)}. `,
    height !== undefined && `It is in no block up to number ${number(height)}. `,
    failure && `${sentence(`the last try failed: ${failure.message}`)} This page keeps trying. `,
    `If you close this page, it goes on when you come back. You have until ${moment(lastChance)}.`,
  );
}

function howToPublish({ id, plan, ending, private: isPrivate, inLink, list, file }: Kept, fileName: string): string {
  const [closes, { info }] = [closingOf(id), beacon];
  const what = isPrivate ? "file of proofs" : "list";
  const times = [
    sentence(describe(JSON.parse(plan))),
    looksLikeCode(id)
      ? `${sentence(timetable(JSON.parse(plan).series))} The link shows the first, and leads to all others.`
      : "",
    `The closing time is ${moment(closes)}.`,
    info && !ending
      ? `The draw is not before ${moment(earliestDraw(info, id, JSON.parse(plan).registration?.wait))}.`
      : "",
  ];
  if (!file) {
    const bets = `Keep ${fileNames(id, JSON.parse(plan)).privateList}. Add it on the draw’s page, to get each player’s proof and then the winning bets.`;
    return [...times, "Players can trust the draw only if they had its ID before it closed.", list && bets].join(" ");
  }
  return [
    ...times,
    isPrivate ? "The list is private." : "The list is public, so visitors see every name.",
    "Entrants can trust the draw only if they had its link or its ID before then.",
    inLink
      ? `No server holds your ${what}: it is inside the link.`
      : `Your ${what} is too long for a link, and no server holds it, so publish the file ${fileName} too.`,
    isPrivate
      ? list && `Keep ${fileNames(id, JSON.parse(plan)).privateList} to yourself: you need it to name the winners.`
      : `The draw is of the plain list ${fileName}. Keep that file with your records.`,
  ].join(" ");
}

function fileNameOf(draw: Kept): string {
  const names = fileNames(draw.id, JSON.parse(draw.plan));
  return draw.private ? names.proofs : names.list;
}

/** A draw's card, with a place for its status. */
function card(draw: Kept, status: HTMLElement): HTMLDetailsElement {
  const { id, fragment, plan } = draw;
  const link = linkTo(beacon.url, { id, fragment });
  const fileName = fileNameOf(draw);
  const remove = async () => {
    const still = draw.ending
      ? ""
      : " The plan may be registered all the same, if it has been sent or anybody has its link.";
    if (!confirm(`This browser may hold the only copy of the draw’s link and list.${still} Forget them?`)) return;
    for (const draws of [kept, unkept]) draws.delete(id);
    await forget(draw);
    // There may be room for the others now.
    for (const other of unkept.values()) await tryToKeep(other);
    tabs.postMessage(draw.ending ? "" : id);
    showAll();
  };
  return el(
    "details.mine",
    el("summary", el("strong", name(JSON.parse(plan).title)), ` closes on ${moment(closingOf(id))}`),
    status,
    el("p.publish", howToPublish(draw, fileName)),
    copyable(`link-${id}`, "The link to publish", link),
    copyable(
      `id-${id}`,
      looksLikeCode(id) ? "The first draw’s code" : "The draw ID, for tickets and printed rules",
      id,
      { isId: true },
    ),
    el(
      "div.actions",
      Object.assign(el("a.button", "Open the draw"), { href: link }),
      draw.file &&
        button(`file-${id}`, draw.private ? "Save the file of proofs" : "Save the list", () =>
          save(draw.file!, fileName),
        ),
      draw.list &&
        button(`list-${id}`, draw.file ? "Save the private list" : "Save the bets", () =>
          save(draw.list!, fileNames(id, JSON.parse(plan)).privateList),
        ),
      button(`plan-${id}`, "Save the plan", () => save(new Blob([plan]), fileNames(id, JSON.parse(plan)).plan)),
      button(`forget-${id}`, "Forget this draw", remove),
    ),
  ) as HTMLDetailsElement;
}

/** What draws each waiting card again. Its times change if a motion turns out to have changed the lookahead. */
const waitingCards = new Set<() => void>();

async function register(draw: Kept, say: (status: Child) => void): Promise<void> {
  const started = Date.now();
  let wait: Partial<Wait> = {};
  const sayWaiting = () => say(waiting(draw.id, started, wait));
  const verifier = new Verifier((news) => {
    if (!("wait" in news)) return;
    wait = news.wait;
    sayWaiting();
  });
  verifiers.push(verifier);
  waitingCards.add(sayWaiting);
  sayWaiting();
  try {
    const proved = await verifier
      .run("register", beacon.url, known(), draw.signed)
      .finally(() => waitingCards.delete(sayWaiting));
    // A clock that is slow still measures how long ago the plan was made.
    const ending = { ...proved, late: (proved.after ?? 0) - (Date.now() - draw.made) > closingOf(draw.id) };
    await keepEnding(draw, ending);
    say(ended(draw, ending));
  } catch (error) {
    say(notice("bad", "This draw cannot be registered now", sentence((error as Error).message)));
  }
  verifier.stop();
}

/** Puts a draw at the top of the list, and registers it if that is still to do. */
function show(draw: Kept): HTMLDetailsElement {
  const status = Object.assign(el("div"), { role: "status" });
  // A text that has not changed is left alone, or it would be read aloud again at every try.
  const say = (next: Child) => status.textContent === (next as Node).textContent || fill(status, next);
  const shown = Object.assign(card(draw, status), { open: !draw.ending });
  if (unkept.has(draw.id)) shown.firstChild!.after(cannotKeep());
  byId("my-draws").prepend(shown);
  byId("mine").hidden = false;
  if (draw.ending) say(ended(draw, draw.ending));
  else if (beacon.info) register(draw, say);
  else say(notice("warn", "Not known to be registered", "This page goes on with it once its mirror answers."));
  return shown;
}

async function showAll(): Promise<void> {
  const read = await keptDraws().catch(() => undefined);
  if (read) kept = new Map(read.map((draw) => [draw.id, draw]));
  for (const verifier of verifiers.splice(0)) verifier.stop();
  waitingCards.clear();
  fill(byId("my-draws"), !read && cannotRead());
  byId("mine").hidden = !!read;
  const draws = [...new Map([...kept, ...unkept]).values()];
  const chain = beacon.schedule?.chain ?? (beacon.trusted || recall("verified"));
  const ours = draws.filter(({ plan }) => JSON.parse(plan).chain === chain);
  ours.sort((a, b) => a.made - b.made).forEach(show);
}

/** Puts a draw in storage, or else in memory. It returns false, and does neither, if another plan has its ID. */
async function tryToKeep(draw: Kept): Promise<boolean> {
  const earlier = unkept.get(draw.id) ?? kept.get(draw.id);
  if (earlier && earlier.signed !== draw.signed) return false;
  const outcome = await keep(draw);
  if (outcome === "refused") unkept.set(draw.id, draw);
  if (outcome === "kept") {
    kept.set(draw.id, draw);
    unkept.delete(draw.id);
  }
  return outcome !== "taken";
}

/** Keeps a new draw, and only then begins to register it, so that the chain never has a plan that its maker has lost. */
export async function addDraw(planned: Planned): Promise<void> {
  const draw = { ...planned, made: Date.now() };
  if (!(await tryToKeep(draw))) {
    const advice = "For a new draw, choose another title or closing time";
    throw new Error(`you have made a draw with this title, closing time and rules, from another list. ${advice}`);
  }
  // No browser promises to keep anything. The link holds the plan and its signature, and the file if that is short.
  const names = fileNames(draw.id, JSON.parse(draw.plan));
  save(new Blob([`${linkTo(beacon.url, draw)}\n`]), draw.private ? names.linkWithoutNames : names.link);
  if (draw.list) save(draw.list, names.privateList);
  if (draw.file && (!draw.list || !draw.inLink)) save(draw.file, fileNameOf(draw));
  tabs.postMessage("");
  await showAll();
  const shown = byId(`link-${draw.id}`).closest("details")!;
  shown.open = true;
  const link = byId<HTMLInputElement>(`link-${draw.id}`);
  link.focus({ preventScroll: true });
  link.setSelectionRange(0, 0);
  shown.scrollIntoView({ block: "nearest" });
}

/** Whether a draw that still counts has this title, under another ID. */
export function hasTwin({ id, plan }: Planned): boolean {
  const counts = ({ ending }: Kept) => !ending || (ending.status === "registered" && !ending.late);
  const isAlike = (draw: Kept) =>
    ["chain", "title"].every((key) => JSON.parse(draw.plan)[key] === JSON.parse(plan)[key]);
  const alike = [...kept.values(), ...unkept.values()].filter((draw) => isAlike(draw) && counts(draw));
  return alike.length > 0 && alike.every((draw) => draw.id !== id);
}

/** The plain list or the bets of a draw that was made in this browser. */
export function heldList(id: string): File | undefined {
  const draw = unkept.get(id) ?? kept.get(id);
  if (draw?.list) return new File([draw.list], fileNames(id, JSON.parse(draw.plan)).privateList);
  return draw?.file && !draw.private ? new File([draw.file], fileNameOf(draw)) : undefined;
}

export function startMine(): void {
  on("chain", showAll);
  on("committees", () => waitingCards.forEach((sayWaiting) => sayWaiting()));
}
