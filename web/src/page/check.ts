// The ID that a reader looks up, or the files that they give, on their way to a verdict.
import { looksLikeCode } from "../../../js/src/registry/code.js";
import type { Report } from "../worker/report.js";
import type { Failure, News } from "../worker/rounds.js";
import { type Address, isAtDraw, linkTo, ownMirror, readAddress } from "./address.js";
import { beacon, earliestDraw, fromDisk, isComparing, known, on, remembered } from "./beacon.js";
import { countDownTo } from "./countdown.js";
import { byId, type Child, el, fill, name, notice } from "./dom.js";
import { button, copyable, fileNames, save } from "./files.js";
import { fate, finder } from "./finder.js";
import { hintAtList, introduce, placeInputs } from "./introduction.js";
import { openChannel } from "./kept.js";
import { heldList } from "./mine.js";
import { clearRecord, writeRecord } from "./record.js";
import { rowsOnPaper, rowsOnScreen } from "./questions.js";
import { result } from "./result.js";
import { otherDraws } from "./ticket.js";
import {
  addFiles,
  clearFiles,
  failedFile,
  files,
  finish,
  putFinishedAway,
  settledBy,
  showFiles,
  startTray,
  successors,
} from "./tray.js";
import { details, type Knowledge, verdict } from "./verdict.js";
import { Verifier } from "./verifier.js";
import { hasBets, sentence } from "./words.js";

/** The draw that is being looked up, if one is. */
let open: Address | undefined;
let verifier: Verifier | undefined;
let report: Report | undefined;
/** An ID waits for the mirror's genesis, and files for its lineage, which may show that a receipt's committee had retired. */
let awaitsMirror = false;
/** The ID that the reader says they had before its closing time. */
let hadInTime: string | undefined;

/** These take 200 MB. A longer list needs `tallyglass draw prove --all`. */
const MOST_PROOFS = 100_000;
const BOXES = ["published", "other-id"];
const KEEPS_TRYING = " This page keeps trying. You can also look the ID up at another mirror.";

const trustedChain = () => beacon.schedule?.chain ?? beacon.trusted;
const needsMirror = () => notice("warn", "Looking up an ID needs a mirror", "Choose one at the foot of this page.");

function say(status: Child, ...body: Child[]): void {
  // A verdict that has not changed is left alone, or it would be read aloud again at every answer.
  if (!status || !(status as Node).isEqualNode(byId("verdict").firstChild)) fill(byId("verdict"), status);
  fill(byId("outcome"), ...body);
  clearRecord();
}

function actions(
  { plan, id, link, result, hidden, listMatches, format, rules, tally }: Report,
  onPrint: () => void,
): Child[] {
  const print = result && button("print", "Print the record", onPrint);
  const names = fileNames(id ?? "", plan, format);
  const byClass = async () => save(await verifier!.run("betsByClass", rules!), names.classes);
  const winners = !!tally && button("save-classes", "Save the bets by class", byClass);
  if (!link) return [print && el("div.actions", print, winners)];
  const { receipt, named } = link;
  const provesAll = listMatches && proofMaker(report!) && plan!.entrants!.count <= MOST_PROOFS;
  const entries = async () => save(await verifier!.run("allProofs", plan!), names.entries);
  const isOrganiser = link.private && listMatches && !hidden;
  const proofs = async () => save(await verifier!.run("proofsToSave", plan!), names.proofs);
  const list = async () => save(await verifier!.run("listToSave"), link.public ? names.list : names.privateList);
  const buttons = [
    print,
    winners,
    provesAll && button("save-entries", "Save every proof of entry", entries),
    receipt && button("save-receipt", "Save the receipt", () => save(receipt, names.receipt)),
    (hidden || isOrganiser) && button("save-proofs", "Save the file of proofs", proofs),
    listMatches && !hidden && !isOrganiser && button("save-list", "Save the list", list),
  ];
  const naming = isOrganiser &&
    receipt && [
      el(
        "p.small",
        `Visitors see only entry numbers. To name all who were drawn, with any alternates, publish ${named ? "this link or " : ""}the receipt.`,
      ),
      named && copyable("named-link", "The link with their names", linkTo(beacon.url, { id: id!, fragment: named })),
    ];
  return [el("div.actions", ...buttons), ...(naming || [])];
}

/** Whoever holds a private draw's list, or a lotto's bets, can give each entrant a proof of entry. */
function proofMaker({ id, plan, link, hidden }: Report) {
  if (!plan || !(link?.private || hasBets(plan)) || hidden) return undefined;
  return async (entrant: string) =>
    save(await verifier!.run("proofOfEntry", plan, entrant), fileNames(id!, plan).entry);
}

function refuseList(message: string): void {
  verifier?.stop();
  report = {
    ...report!,
    files: report!.files.map((file) => (file.kind === "proofs" ? { ...file, state: "failed" } : file)),
    listMatches: undefined,
    result: undefined,
    failed: { step: "list", code: "invalid", message },
  };
  show();
}

/** What the reader typed: a draw's ID or link, or the hash of a plan with no registration. */
function readPublished(typed: string): Knowledge["published"] {
  const hash = typed.replace(/\s/g, "").toLowerCase();
  if (/^[0-9a-f]{64}$/.test(hash)) return { hash };
  try {
    return hash ? { id: readAddress(typed).id } : {};
  } catch (error) {
    return { unclear: (error as Error).message };
  }
}

function show(): void {
  if (!report) return;
  if (open) introduce(open, report);
  countDownTo(
    ["registered", "postmarked"].includes((report.answer ?? report.ticket)?.status ?? "") &&
      !report.failed &&
      !report.randomness
      ? report.due
      : undefined,
  );
  const published: Knowledge["published"] = open ?? readPublished(byId<HTMLTextAreaElement>("published").value);
  // A mirror that served this page is trusted with its code already. One that a saved copy merely asks is not.
  const chainSource = beacon.trusted ? "reader" : fromDisk ? "mirror" : "site";
  const soonest = open && beacon.info && earliestDraw(beacon.info, open.id, report.plan?.registration?.wait);
  const { headline, steps, tone } = verdict(report, {
    published,
    chainSource,
    soonest,
    hadId: hadInTime === report.id,
    culprit: failedFile(report)?.name,
  });
  showFiles(report);
  const [refused, fair] = [tone === "bad" || !!report.failed, tone === "good"];
  if (!refused) finish(report, published.id ?? published.hash);
  const drawn = refused ? [] : result(report);
  const placed = refused
    ? []
    : (report.entrants ?? []).filter(({ places, wins }) => wins || (places && report!.listMatches));
  const fates = placed.map((entrant) => el("p", el("strong", name(entrant.name)), ...fate(report!, entrant)));
  const claim = report.id
    ? "This result counts only if this is the draw that was announced."
    : "What the receipt claims. It may have been rigged.";
  const warning = !fair && !open && drawn.length > 0 && el("p.claim", claim);
  const focused = document.activeElement?.id;
  const search =
    !refused &&
    report.listMatches &&
    finder(
      report,
      (text) => verifier!.run("search", text, report!.rules!, report!.unnamed),
      refuseList,
      proofMaker(report),
    );
  const main =
    (drawn.length > 0 || search) &&
    el("div.drawn", warning, fates.length > 0 && el("div.hits", ...fates), ...drawn, search);
  const body = el(report.result?.bracket ? "div.report" : "div.report.pair", main, steps);
  body.classList.toggle("fair", fair);
  const facts = details(report, trustedChain(), files);
  const imports = (!refused && report.imported) || [];
  const write = (whole: Report) => writeRecord(whole, fair, [headline, steps, ...rowsOnPaper(imports), facts]);
  async function print() {
    write({ ...report!, result: await verifier!.run("wholeResult") });
    window.print();
  }
  // A bad link or file must not hide the result that the chain has.
  const alone =
    open &&
    report.failed &&
    (open.fragment || files.length > 0) &&
    button("id-alone", "Look up the ID alone", lookUpAlone);
  const vouch = () => {
    hadInTime = report!.id;
    show();
    byId("draw-title").focus({ preventScroll: true });
  };
  const asks = report.late && !refused && hadInTime !== report.id;
  const word = asks && el("div.actions", button("had-id", "I had this ID before its closing time", vouch));
  // It is only offered, since it names everybody, and others may be watching this screen.
  const held = open && !refused && (report.hidden || !report.listMatches) && report.hash && heldList(open.id);
  const own =
    held &&
    el(
      "div.actions",
      button("held-list", "Add the list that this browser holds", () => addFiles([held])),
    );
  const others = !report.failed && otherDraws(report, goToPart);
  say(
    headline,
    word,
    own,
    body,
    others,
    ...rowsOnScreen(imports),
    ...(refused ? [alone && el("div.actions", alone)] : actions(report, print)),
    facts,
  );
  if (focused) byId(focused)?.focus({ preventScroll: true }); // the result may come while somebody types their name
  if (drawn.length > 0) write(report);
}

function showTrouble({ code, message }: Failure): void {
  if (code === "invalid") {
    const lie = notice("bad", "This mirror sent a false answer for this draw", sentence(message), KEEPS_TRYING);
    if (!byId("wait-trouble").hasChildNodes()) fill(byId("wait-trouble"), lie);
  } else if (!report && code !== "not-yet" && code !== "overdue")
    say(notice("warn", "This mirror has not answered yet", sentence(message), KEEPS_TRYING));
}

function hear(news: News): void {
  if ("failure" in news) showTrouble(news.failure);
  if (!("report" in news)) return;
  report = news.report;
  show();
}

function withoutChain({ code, message }: Failure): Child {
  if (code !== "wrong-chain")
    return notice("warn", "This mirror has not answered yet", sentence(message), KEEPS_TRYING);
  const advice =
    "Its chain does not have the hash that you trust. Check that hash, at the foot of this page, or use another mirror.";
  return notice("warn", "This mirror cannot look the draw up", advice);
}

async function examineId({ id, fragment }: Address): Promise<void> {
  const { url, info } = beacon;
  if (!url) return say(needsMirror());
  awaitsMirror = !info;
  if (!info) return beacon.trouble && void say(withoutChain(beacon.trouble));
  verifier = new Verifier(hear);
  report = await verifier.run(looksLikeCode(id) ? "followTicket" : "followDraw", url, known(), id, fragment, files);
  fill(byId("wait-trouble"));
  show();
}

async function examineFiles(): Promise<void> {
  const { info } = beacon;
  awaitsMirror = isComparing();
  if (awaitsMirror) return;
  verifier = new Verifier();
  report = await verifier.run(
    "examine",
    files,
    info ? known() : trustedChain(),
    remembered(trustedChain()),
    info && beacon.url,
  );
  const next = successors(report);
  if (next.length === 0) return show();
  // An ID that has served goes with its draw, once another draw's sound receipt has come.
  const box = byId<HTMLTextAreaElement>("published");
  const { id, hash } = readPublished(box.value);
  if (settledBy() && (id ?? hash) === settledBy() && next.some(({ kind }) => kind === "receipt")) box.value = "";
  putFinishedAway();
  return examine();
}

async function examine(): Promise<void> {
  verifier?.stop();
  report = undefined;
  awaitsMirror = false;
  countDownTo();
  fill(byId("wait-trouble"));
  showFiles();
  if (!open && files.length === 0) return say(null);
  if (!open && !trustedChain()) {
    const trust = Object.assign(el("a", "give the hash that you trust"), { href: "#trust" });
    return say(
      notice("warn", "Which beacon should this draw have used?", "No mirror has said yet. You can ", trust, "."),
    );
  }
  if (beacon.conflict)
    return say(notice("bad", "No draw on this beacon can be checked", sentence(beacon.conflict.message)));
  if (!open || beacon.info || !beacon.trouble) say(notice("busy", "Checking…"));
  try {
    await (open ? examineId(open) : examineFiles());
  } catch (error) {
    say(notice("warn", "The check could not be made", sentence((error as Error).message)));
  }
}

function openDraw(address?: Address): void {
  open = address;
  document.body.classList.toggle("linked", !!open);
  byId("list").parentElement!.hidden = false;
  hintAtList();
  for (const box of BOXES) fill(byId(`${box}-trouble`));
  examine();
  if (!open) return placeInputs("wait");
  for (const box of BOXES) byId<HTMLTextAreaElement>(box).value = ""; // or the ID would count for the next draw too
  introduce(open);
  byId("draw-title").focus();
  document.body.scrollIntoView();
}

function goTo(address: Address): void {
  if (!fromDisk) history.pushState(null, "", linkTo(beacon.url, address));
  openDraw(address);
}

function goToPart(id: string): void {
  clearFiles();
  goTo({ ...open!, id });
}

function lookUpAlone(): void {
  clearFiles();
  goTo({ id: open!.id, fragment: "" });
}

/**
 * Takes what was typed into a box. A receipt that is loaded stays, and is held to what the mirror gives for the ID, unless
 * the reader has settled it by an ID of its own.
 */
function lookUp(typed: string, trouble: HTMLElement): void {
  const { id, hash, unclear } = readPublished(typed);
  const needsFiles = hash && (!!open || files.length === 0);
  const why = needsFiles ? "That is a hash. A draw that has no ID is checked from its receipt." : unclear;
  fill(trouble, why && notice("warn", "That cannot be looked up", needsFiles ? why : sentence(why)));
  if (!id) return;
  // The receipt has been compared with what was typed, and that verdict is all that can be had.
  if (!open && report?.kind === "receipt" && !beacon.url) return void fill(trouble, needsMirror());
  const next = readAddress(typed);
  if (id === open?.id && !next.fragment) return void fill(trouble, notice("plain", "That is the ID of this draw"));
  if (open && id !== open.id) clearFiles();
  if (settledBy() && id !== settledBy() && id !== report?.id) putFinishedAway();
  goTo(next);
}

/** Follows the address bar, but for a jump to a section of the page. */
function followAddress(): void {
  let next: Address | undefined;
  try {
    if (isAtDraw()) next = readAddress(location.href);
  } catch {
    // The box is left alone. What it holds counts as published, and so must come from the reader and not from a link.
    lookUp(location.href, byId("published-trouble"));
    byId("check").scrollIntoView();
    if (!open) return;
  }
  const isJump = location.hash !== "" && !next?.fragment;
  if (next?.id === open?.id && (isJump || next?.fragment === open?.fragment)) return;
  clearFiles();
  openDraw(next);
}

/** A jump has taken a link's documents out of the address bar, and a reload would lose them. */
function restoreAddress(): void {
  if (open?.fragment) history.replaceState(null, "", linkTo(beacon.url, open));
}

export function startCheck(): void {
  // On a phone, the verdict may be far from the box that a file was put into.
  startTray(() => examine().then(() => files.length > 0 && byId("verdict").scrollIntoView({ block: "nearest" })));
  for (const box of BOXES.map((id) => byId<HTMLTextAreaElement>(id))) {
    box.oninput = () => {
      fill(byId(`${box.id}-trouble`));
      if (!open) show();
    };
    box.onkeydown = (event) => {
      if (event.key !== "Enter") return;
      event.preventDefault();
      box.form!.requestSubmit();
    };
    box.form!.onsubmit = (event) => {
      event.preventDefault();
      lookUp(box.value, byId(`${box.id}-trouble`));
    };
  }
  // A draw's page hides these sections, so their links lead home.
  for (const link of document.querySelectorAll<HTMLAnchorElement>("nav .home")) {
    link.onclick = () => {
      if (!open) return;
      if (!fromDisk) history.pushState(null, "", ownMirror());
      clearFiles();
      openDraw();
    };
  }
  // A tab that has a whole link open sends its claim too, which must end when the organiser forgets that plan.
  openChannel().onmessage = ({ data }) => data === open?.id && lookUpAlone();
  if (!fromDisk) {
    addEventListener("popstate", followAddress);
    addEventListener("hashchange", restoreAddress);
    followAddress();
  }
  on("chain", examine);
  on("news", () => awaitsMirror && !isComparing() && examine());
  on("handover", examine); // it may show that the receipt's committee had retired
}
