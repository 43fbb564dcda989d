// The ID that a reader looks up, or the files that they give, on their way to a verdict.
import { closingTime } from "../../../js/src/registry/id.js";
import type { Report } from "../worker/draws.js";
import type { Failure, News } from "../worker/rounds.js";
import { type Address, isAtDraw, linkTo, ownMirror, readAddress } from "./address.js";
import { beacon, fromDisk, isComparing, known, on, remembered } from "./beacon.js";
import { countDownTo } from "./countdown.js";
import { byId, type Child, el, fill, name, notice } from "./dom.js";
import { button, copyable, fileNames, onChosen, save } from "./files.js";
import { openChannel } from "./kept.js";
import { clearRecord, writeRecord } from "./record.js";
import { finder, result } from "./result.js";
import { details, type Knowledge, verdict } from "./verdict.js";
import { Verifier } from "./verifier.js";
import { describe, hasBets, moment, sentence } from "./words.js";

const files: { receipt?: File; list?: File } = {};
/** The last drop had more files than boxes for them. No verdict is given, since it would seem to speak for them all. */
let surplus: File[] | undefined;
/** The draw that is being looked up, if one is. */
let open: Address | undefined;
let verifier: Verifier | undefined;
let report: Report | undefined;
/** The files wait for the mirror's lineage, which may show that a receipt's committee had retired. */
let awaitsLineage = false;
/** The last list that a receipt has shown to be its own. */
let listOfReceipt: File | undefined;

const trustedChain = () => beacon.info?.chain ?? beacon.trusted;
const needsMirror = () => notice("warn", "Looking up an ID needs a mirror", "Choose one at the foot of this page.");

function tooMany(rivals: File[]): Child {
  const names = rivals.flatMap((file, i) => [i > 0 && ", ", name(file.name)]);
  const rule = "This page checks one receipt or plan at a time, with one list or file of proofs. ";
  return notice("warn", "None of these files has been checked", rule, "Drop them again with only one of: ", ...names);
}

function say(status: Child, ...body: Child[]): void {
  // A verdict that has not changed is left alone, or it would be read aloud again at every answer.
  if (!status || !(status as Node).isEqualNode(byId("verdict").firstChild)) fill(byId("verdict"), status);
  fill(byId("outcome"), ...body);
  clearRecord();
}

function actions({ plan, id, link, result, hidden, listMatches, format }: Report): Child[] {
  const print = result && button("print", "Print the record", () => window.print());
  if (!link) return [print && el("div.actions", print)];
  const { receipt, file, named } = link;
  const names = fileNames(id!, plan, format);
  const isOrganiser = link.private && listMatches && !hidden;
  const proofs = async () => save(hidden ? file! : await verifier!.run("proofsAgain", plan!), names.proofs);
  const buttons = [
    print,
    receipt && button("save-receipt", "Save the receipt", () => save(receipt, names.receipt)),
    (hidden || isOrganiser) && button("save-proofs", "Save the file of proofs", proofs),
    file && !hidden && !isOrganiser && button("save-list", "Save the list", () => save(file, names.list)),
  ];
  const naming = isOrganiser &&
    receipt && [
      el(
        "p.small",
        `Visitors see only entry numbers. To name those who were drawn, publish ${named ? "this link or " : ""}the receipt.`,
      ),
      named && copyable("named-link", "The link with their names", linkTo(beacon.url, { id: id!, fragment: named })),
    ];
  return [el("div.actions", ...buttons), ...(naming || [])];
}

/** Puts the boxes for files before a part of the page. If they are there already, they keep the focus. */
function placeInputs(before: string): void {
  if (byId("inputs").nextElementSibling !== byId(before)) byId(before).before(byId("inputs"));
}

/** What the reader of an ID sees in place of the general instructions. */
function introduce({ id }: Address, { plan, rules, link, answer }: Partial<Report> = {}): void {
  fill(byId("draw-title"), name(plan?.title || "A draw"));
  byId("draw-rules").textContent = rules ? sentence(describe(rules)) : "";
  byId("draw-id").textContent = id;
  byId("draw-closes").textContent = moment(+closingTime(id));
  const isRegistered = answer?.status === "registered" || answer?.status === "drawn";
  const wantsList = isRegistered && rules?.entrants && (!link!.hasFile || link!.private);
  byId("list").parentElement!.hidden = !wantsList && !files.list;
  placeInputs(rules && hasBets(rules) ? "other" : "outcome"); // a lotto's numbers need no file, so they come first
  if (!wantsList || files.list) return;
  const names = fileNames(id, plan);
  const named = plan && !hasBets(plan) && `${link!.private ? names.proofs : names.list}, from the organiser`;
  const hint =
    named || `${hasBets(rules) ? "The bets" : "The entrants"}, or your own proof of entry, from the organiser`;
  byId("list-name").textContent = link!.hasFile ? "Only for the organiser: the link holds the proofs" : hint;
}

function refuseList(message: string): void {
  verifier?.stop();
  report = {
    ...report!,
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
  countDownTo(report.answer?.status === "registered" && !report.failed ? report.due : undefined);
  const published = open ?? readPublished(byId<HTMLInputElement>("published").value);
  // A mirror that served this page is trusted with its code already. One that a saved copy merely asks is not.
  const chainSource = beacon.trusted ? "reader" : fromDisk ? "mirror" : "site";
  const { headline, steps, tone } = verdict(report, { published, chainSource });
  const [refused, fair] = [tone === "bad" || !!report.failed, tone === "good"];
  const drawn = refused ? [] : result(report);
  const claim = report.id
    ? "This result counts only if this is the draw that was announced."
    : "What the receipt claims. It may have been rigged.";
  const warning = !fair && !open && drawn.length > 0 && el("p.claim", claim);
  const search =
    !refused &&
    report.listMatches &&
    finder(report, (text) => verifier!.run("search", text, report!.unnamed), refuseList);
  const main = (drawn.length > 0 || search) && el("div.drawn", warning, ...drawn, search);
  const body = el(report.result?.bracket ? "div.report" : "div.report.pair", main, steps);
  body.classList.toggle("fair", fair);
  const facts = details(report, trustedChain());
  const focused = document.activeElement?.id;
  // A bad link or file must not hide the result that the chain has.
  const alone = open && report.failed && button("id-alone", "Look up the ID alone", lookUpAlone);
  say(headline, body, ...(refused ? [alone && el("div.actions", alone)] : actions(report)), facts);
  if (focused) byId(focused)?.focus({ preventScroll: true }); // the result may come while somebody types their name
  if (drawn.length > 0) writeRecord(report, fair, [headline, steps, facts]);
}

function showTrouble({ code, message }: Failure): void {
  const advice = " This page keeps trying. You can also look the ID up at another mirror.";
  if (code === "invalid" || code === "malformed") {
    const lie = notice("bad", "This mirror sent a false answer for this draw", sentence(message), advice);
    if (!byId("wait-trouble").hasChildNodes()) fill(byId("wait-trouble"), lie);
  } else if (!report && code !== "not-yet" && code !== "overdue")
    say(notice("warn", "This mirror has not answered yet", sentence(message), advice));
}

function hear(news: News): void {
  if ("failure" in news) showTrouble(news.failure);
  if (!("report" in news)) return;
  report = news.report;
  show();
}

async function examineId({ id, fragment }: Address): Promise<void> {
  const { url, info } = beacon;
  if (!url) return say(needsMirror());
  if (!info) return;
  verifier = new Verifier(hear);
  report = await verifier.run("followDraw", url, known(), id, fragment, files);
  fill(byId("wait-trouble"));
  show();
}

async function examineFiles(receipt: File): Promise<void> {
  const { info, trusted } = beacon;
  awaitsLineage = isComparing();
  if (awaitsLineage) return;
  verifier = new Verifier();
  report = await verifier.run("examine", receipt, files.list, info ? known() : trusted, remembered(trustedChain()));
  if (report.kind === "receipt" && report.listMatches) listOfReceipt = files.list;
  // A draw that binds no list would refuse the one that the last draw has left, which nobody has offered for this one.
  if (files.list && files.list === listOfReceipt && report.failed?.step === "list" && !report.rules!.entrants) {
    choose("list");
    return examine();
  }
  show();
}

async function examine(): Promise<void> {
  verifier?.stop();
  report = undefined;
  awaitsLineage = false;
  countDownTo();
  fill(byId("wait-trouble"));
  if (surplus) return say(tooMany(surplus));
  if (!open && !files.receipt) return say(files.list && notice("warn", "Now add the receipt, or look up the ID"));
  if (!open && !trustedChain()) {
    const trust = Object.assign(el("a", "give the hash that you trust"), { href: "#trust" });
    return say(
      notice("warn", "Which beacon should this draw have used?", "No mirror has said yet. You can ", trust, "."),
    );
  }
  if (beacon.conflict)
    return say(notice("bad", "No draw on this beacon can be checked", sentence(beacon.conflict.message)));
  say(notice("busy", "Checking…"));
  try {
    await (open ? examineId(open) : examineFiles(files.receipt!));
  } catch (error) {
    say(notice("warn", "The check could not be made", sentence((error as Error).message)));
  }
}

function choose(slot: keyof typeof files, file?: File): void {
  const label = byId(`${slot}-name`);
  label.dataset.empty ??= label.textContent;
  files[slot] = file;
  surplus = undefined;
  label.textContent = file?.name ?? label.dataset.empty;
  byId(slot).parentElement!.classList.toggle("filled", !!file);
}

function openDraw(address?: Address): void {
  open = address;
  document.body.classList.toggle("linked", !!open);
  byId("list").parentElement!.hidden = false;
  examine();
  if (!open) return placeInputs("wait");
  introduce(open);
  byId("draw-title").focus();
  document.body.scrollIntoView();
}

function goTo(address: Address): void {
  if (!fromDisk) history.pushState(null, "", linkTo(beacon.url, address));
  openDraw(address);
}

function clearFiles(): void {
  choose("receipt");
  choose("list");
}

function lookUpAlone(): void {
  clearFiles();
  goTo({ id: open!.id, fragment: "" });
}

/** Takes what was typed into a box. A receipt that is loaded stays, and is held to what the mirror gives for the ID. */
function lookUp(typed: string, trouble: HTMLElement): void {
  const { id, hash, unclear } = readPublished(typed);
  const needsFiles = hash && !files.receipt;
  const why = needsFiles ? "That is a hash. A draw that has no ID is checked from its receipt." : unclear;
  fill(trouble, why && notice("warn", "That cannot be looked up", needsFiles ? why : sentence(why)));
  if (!id) return;
  // The receipt has been compared with what was typed, and that verdict is all that can be had.
  if (!open && report?.kind === "receipt" && !beacon.url) return void fill(trouble, needsMirror());
  if (open) clearFiles();
  goTo(readAddress(typed));
}

/** Follows the address bar. A jump to a section of the page loses a link's documents from it, but not from the page. */
function followAddress(): void {
  let next: Address | undefined;
  try {
    if (isAtDraw()) next = readAddress(location.href);
  } catch {
    // The box is left alone. What it holds counts as published, and so must come from the reader and not from a link.
    lookUp(location.href, byId("published-trouble"));
    byId("check").scrollIntoView();
  }
  const isJump = location.hash !== "" && !next?.fragment;
  if (next?.id === open?.id && (isJump || next?.fragment === open?.fragment)) return;
  clearFiles();
  openDraw(next);
}

/** A file's name begins with the draw's, which may hold any word, so the last word that tells is the one that counts. */
function slotOf({ name }: File): keyof typeof files {
  const word = name
    .toLowerCase()
    .match(/receipt|plan|proofs|hidden/g)
    ?.pop();
  return /\.json$/i.test(name) && word !== "proofs" && word !== "hidden" ? "receipt" : "list";
}

function takeDropped(dropped: File[]): void {
  const groups = ["receipt", "list"].map((slot) => dropped.filter((file) => slotOf(file) === slot));
  const rivals = groups.find((group) => group.length > 1);
  if (rivals) clearFiles();
  else for (const file of dropped) choose(slotOf(file), file);
  surplus = rivals;
}

function acceptDrops(): void {
  const highlight = (on: boolean) => document.body.classList.toggle("dragging", on);
  addEventListener("dragover", (event) => {
    if (!event.dataTransfer?.types.includes("Files")) return;
    event.preventDefault();
    highlight(true);
  });
  addEventListener("dragleave", () => highlight(false));
  addEventListener("drop", (event) => {
    const dropped = [...(event.dataTransfer?.files ?? [])];
    if (dropped.length === 0) return;
    event.preventDefault();
    highlight(false);
    const target = event.target as Element;
    const box = target.closest?.("[type=file]") ?? (target.closest?.("#organise") && byId("entrants"));
    if (box instanceof HTMLInputElement && !box.matches(":disabled") && dropped.length === 1) {
      box.files = event.dataTransfer!.files;
      box.dispatchEvent(new Event("change"));
      return;
    }
    takeDropped(dropped);
    examine();
    byId("check").scrollIntoView();
  });
}

export function startCheck(): void {
  for (const slot of ["receipt", "list"] as const) {
    onChosen(byId(slot), (file) => {
      choose(slot, file);
      examine();
    });
  }
  byId("published").oninput = show;
  for (const box of ["published", "other-id"].map((id) => byId<HTMLInputElement>(id))) {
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
  acceptDrops();
  if (!fromDisk) {
    addEventListener("popstate", followAddress);
    followAddress();
  }
  on("chain", examine);
  on("news", () => awaitsLineage && !isComparing() && examine());
  on("handover", examine); // it may show that the receipt's committee had retired
}
