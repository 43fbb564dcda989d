// A report in plain words: what is proved, what is false, and what only the reader can settle.
import type { Answers } from "../../../js/src/importer/index.js";
import { isTitle } from "../../../js/src/importer/titles.js";
import type { Report } from "../worker/report.js";
import { closingOf } from "./address.js";
import { now } from "./beacon.js";
import { type Child, el, facts, groups, name, notice, type Tone } from "./dom.js";
import { fate } from "./finder.js";
import { fatesOfRows } from "./questions.js";
import { needsFile, notDrawn, ticketSteps } from "./ticket.js";
import { fileList } from "./tray.js";
import { counted, describe, hasBets, moment, number, sentence } from "./words.js";

export type Step = [Tone, ...text: Child[]];
export type Headline = [Tone, title: Child, ...detail: Child[]];

/** What the reader knows besides the files. Nothing else may decide a verdict, or two readers could get different ones. */
export interface Knowledge {
  /** What they gave as published, or why that could not be read. */
  published: { id?: string; hash?: string; unclear?: string };
  /** Who named the chain: the reader, the site that served this page, or a mirror that a saved page asked. */
  chainSource: "reader" | "site" | "mirror";
  /** The soonest that an ID which was looked up can be drawn. */
  soonest?: number;
  /** They have said that they had the ID before its closing time. */
  hadId?: boolean;
  /** The name of the file that was refused, if it was one. */
  culprit?: string;
}

const OTHER_CHAIN = "Anybody can start a beacon of their own and rig it. Ask the organiser why it is not this one.";
const MIRRORS_WORD =
  "You have only the mirror’s word that this is the real beacon. Give the chain’s hash that you trust, below.";

const closes = ({ id }: Report) => moment(closingOf(id!));

const isLookedUp = (kind: Report["kind"]) => kind === "id" || kind === "ticket";

/** Whether the report is of what was published. It is undefined if that is still open. */
function isPublished({ kind, id, hash }: Report, { published }: Knowledge): boolean | undefined {
  if (kind === "list") return undefined; // no file has said yet which draw it is of
  if (published.hash) return published.hash === hash;
  if (!published.id) return undefined;
  // An ID does not fix the list, so it vouches only for a plan that comes with its stamp.
  return published.id === id && (kind === "receipt" || isLookedUp(kind) || undefined);
}

function failureTitle({ kind, failed, hidden, files }: Report): string {
  const { step, code } = failed!;
  const refused = files.find(({ state }) => state === "failed");
  if (!isLookedUp(kind) && step === "document" && (!refused || refused.plan)) return "These files cannot all be right";
  if (step === "list") return "This is not the list of a valid draw with this plan";
  // No hash fixes a salt, so a true result fails too beside a file of proofs that has been changed.
  if (step === "result" && hidden) return "Either the result or the file of proofs is false";
  if (step === "result") return `The result in this ${kind === "id" ? "link or file" : "receipt"} is false`;
  if (isLookedUp(kind)) return code === "malformed" ? "This link or file is damaged" : "This link or file is not valid";
  return code === "malformed"
    ? "This file is damaged, or is not a receipt"
    : `This ${refused?.kind === "proofs" ? "file of proofs" : (refused?.kind ?? kind)} is not valid`;
}

function refusal(report: Report, known: Knowledge): Headline | undefined {
  const { failed } = report;
  const blame =
    known.culprit && el("span", " That is in ", name(known.culprit), ". To check the rest without it, remove it.");
  const why = failed && el("span", sentence(failed.message), blame);
  if (failed?.code === "wrong-chain" && report.kind === "ticket" && !report.plan)
    return [
      "warn",
      "This ticket is of another chain",
      why,
      " Look it up at a mirror of that chain, if it is one that you trust.",
    ];
  if (failed?.code === "wrong-chain") return ["bad", "This draw uses a different beacon", OTHER_CHAIN, " ", why];
  if (failed?.code === "unknown")
    return ["warn", `This ${report.files.length > 0 || report.link?.hasFile ? "file" : "ID"} cannot be checked`, why];
  if (failed) return ["bad", failureTitle(report), why];
  if (isPublished(report, known) !== false) return undefined;
  const danger = "An organiser who may choose afterwards can get any result.";
  if (known.published.hash) {
    return ["bad", "This is not the plan that was published", "Its hash differs from the one that you gave. ", danger];
  }
  const other = report.id ? "Its ID differs from the one that you gave. " : "It is not a registered draw. ";
  return ["bad", "This is not the draw that was published", other, danger];
}

/** What the reader must still supply before a file counts for anything. */
function missing(report: Report, known: Knowledge): string | undefined {
  if (isPublished(report, known)) {
    if (known.chainSource === "mirror") return MIRRORS_WORD;
    if (!report.late || known.hadId) return undefined;
    return (
      `Its plan reached the chain only after its closing time, ${closes(report)}, and no announcement came before. So the chain ` +
      "cannot show that this ID existed by then. It counts only if you had it before that time, as on a ticket."
    );
  }
  if (!report.id) {
    return (
      "An organiser who makes a plan after the round can get any result, and the files look just like these. " +
      `Paste the hash that was published before ${moment(report.due!)}. A hash copied from these files, or from this ` +
      "page, proves nothing."
    );
  }
  if (report.kind !== "receipt") {
    return "Only the chain can show that this plan was registered. Give the draw ID above, and press Look up.";
  }
  return (
    "Its plan was registered before the round, and the result follows from it. But an organiser can register many " +
    `draws, and show the best. Give the draw ID that you had before its closing time, ${closes(report)}.`
  );
}

/** What keeps even a true result from being green. */
function doubt(report: Report): Headline | undefined {
  if (report.files.some(({ state }) => state !== "passed")) {
    return ["warn", "Not every file has been checked", "Add the draw’s plan, or remove those that are not checked."];
  }
  if (report.unbound) {
    const why =
      " holds the draw’s list, but its other rows, columns or sheets are not those that the plan fixed, " +
      "or it is a workbook that was saved again. ";
    const each = report.unbound.length > 1 && ": each";
    const orPlan = report.plan ? "" : " Or add the draw’s plan, which says how its file was read.";
    const advice = `Anybody could have changed it. Remove the file, and check with the plain list.${orPlan}`;
    return [
      "warn",
      "Your file may have more on it than the draw’s list",
      name(report.unbound.join(", ")),
      each,
      why,
      advice,
    ];
  }
}

/** Green is kept for a result that has passed every check, so that no picture of anything less can pass for one. */
function checksOut(report: Report): Headline {
  const what = report.ticket ? "code" : "ID";
  const condition = report.id
    ? `This ${what} can have no other result. It is your draw if you had the ${what} before its closing time, ${closes(report)}.`
    : `That holds if the hash that you gave, and no other, was published before ${moment(report.due!)}.`;
  const { out } = fatesOfRows(report.imported ?? []);
  const leftOut = out.filter(({ kind }) => kind !== "header");
  // The organiser says which row has the titles, and could so leave an entrant out.
  const header = out.find(({ kind, text }) => kind === "header" && !text.split(" | ").every(isTitle));
  const titles = header && ` It took row ${number(header.row)} of your file for the columns’ titles, as shown below.`;
  const rows =
    leftOut.length > 0 && el("b", ` The draw left out ${counted(leftOut.length, "row")} of your file, as shown below.`);
  const hidden = (report.imported ?? []).flatMap(({ hidden }) => hidden);
  const some = hidden.slice(0, 10).join(", ") + (hidden.length > 10 ? " and more" : "");
  const unseen = some && el("b", ` Your workbook hides something that counted: ${some}.`);
  const sizes = report.rules!.extensions && " Which of the plan’s sizes to stop at could be chosen after the round.";
  return (
    doubt(report) ?? [
      "good",
      "This draw checks out",
      condition,
      " One that first appeared later proves nothing.",
      sizes,
      rows,
      titles,
      unseen,
    ]
  );
}

function ofFiles(report: Report, known: Knowledge): Headline {
  const { kind, entrants: [entrant] = [], result, listMatches, id, due } = report;
  if (kind === "list" && report.files.some((file) => file.kind === "ticket"))
    return [
      "warn",
      "Now give your ticket’s code above, and press Look up",
      "Use the code that you had before its closing time. One copied from a receipt proves nothing.",
    ];
  if (kind === "list") return ["warn", "Now add the receipt, or look up the ID"];
  const open = missing(report, known);
  const tone = open ? "warn" : "plain";
  if (kind === "proof") {
    const list = ` is on ${open ? "this" : "the published"} plan’s list, with ${counted(entrant.weight, "ticket")}`;
    const limit = "This does not show who else is on it, who won, or that the draw was fair. ";
    const next = id ? "To learn how the draw went, give its ID above, and press Look up." : open;
    return [tone, el("span", name(entrant.name), list), limit, next];
  }
  if (kind === "plan") {
    const title = listMatches ? "This plan was made from this list" : "This is a plan, with no result yet";
    if (id) return [tone, title, open];
    return [tone, title, `It says that its round is due on ${moment(due!)}. If that is still to come, keep its hash.`];
  }
  if (!result) return ["warn", "Now add the list of entrants", "Without it, nobody can check the result."];
  return open ? ["warn", "This draw is not shown to be fair", open] : checksOut(report);
}

/** An answer of "none yet" cannot be proved for the present, but only up to a time. */
function notYet(asOf: Date, soonest = 0): Headline {
  const notBefore = Math.max(+asOf, soonest);
  if (notBefore > now()) {
    const proved = `This mirror shows no plan for this ID so far. Its draw cannot be before ${moment(notBefore)}.`;
    return ["plain", "Not registered yet, as far as this mirror shows", proved, " This page keeps looking."];
  }
  return [
    "warn",
    `Not registered as of ${moment(+asOf)}`,
    "This mirror shows nothing newer, so the draw may be over by now. It may be behind or be hiding something, or " +
      "the beacon may have halted. Look the ID up at another mirror.",
  ];
}

function ofId(report: Report, known: Knowledge): Headline {
  const { answer, result, listMatches, rules, link } = report;
  const open = missing(report, known);
  const needsList = !listMatches && !!rules?.entrants && !hasBets(rules);
  const file = link!.private ? "file of proofs" : "list";
  const addList = ` No server holds the ${file}. The organiser publishes it, as a file or inside a link. Add it here to see`;
  switch (answer!.status) {
    case "pending":
      return [...notYet(answer!.asOf, known.soonest), open && ` ${open}`];
    case "void":
      return [
        "bad",
        "This draw is void",
        sentence(answer!.why),
        " It can never have a result on this chain. An ID of another chain, such as the operators’ chain for draws, is looked up at that chain’s mirrors. ",
        open,
      ];
    case "registered":
      return [
        open ? "warn" : "plain",
        `Registered, and to be drawn on ${moment(report.due!)}`,
        "Nobody can change the entrants or the rules now. The result will appear here by itself.",
        needsList && `${addList} who is in it.`,
        open && ` ${open}`,
      ];
  }
  const [entrant] = report.entrants ?? [];
  if (needsList && entrant?.places) {
    const fates = report.entrants!.flatMap((entrant) => [name(entrant.name), ...fate(report, entrant), " "]);
    const rest = ` That holds if you had the ID before its closing time, ${closes(report)}. Only the ${file} shows the other entries.`;
    const by = report.files.length > 0 ? "Your proof of entry shows this." : "The link’s proofs of entry show this.";
    return [open ? "warn" : "plain", el("span", ...fates), by, rest, open && ` ${open}`];
  }
  if (needsList && entrant) {
    const why = result
      ? "The ID alone gives only the start of the result, which does not settle how you fared."
      : "Who was drawn depends on everybody’s tickets, which your proof does not hold.";
    const title = el("span", name(entrant.name), ` was in the draw. Now add the ${file}`);
    return ["warn", title, why, `${addList} how you fared.`, open && ` ${open}`];
  }
  if (needsList) {
    const proved = result ? "These places on the list were drawn." : "The result is fixed, but depends on the list.";
    return ["warn", `Drawn. Now add the ${file}`, proved, `${addList} who won.`, open && ` ${open}`];
  }
  return open ? ["warn", "This draw is not shown to be fair", open] : checksOut(report);
}

function ofTicket(report: Report, known: Knowledge): Headline {
  const [early, open] = [notDrawn(report), missing(report, known)];
  if (early) return [...early, open && ` ${open}`];
  return open ? ["warn", "This draw is not shown to be fair", open] : checksOut(report);
}

const VALUE_STEPS: Record<Knowledge["chainSource"], Step> = {
  reader: ["good", "The value is from the draw’s round of the beacon that you trust."],
  site: ["good", "The value is from the draw’s round of the beacon that this site serves."],
  mirror: ["warn", "The value is from the draw’s round of a beacon that only the mirror vouches for."],
};

function otherChoices({ sheet, encoding, decimal }: Answers): string {
  return [
    sheet && ` Only the sheet “${sheet}” counts.`,
    encoding && ` Its text is taken to be in ${encoding}.`,
    decimal && ` Its decimal mark is taken to be “${decimal}”.`,
  ].join("");
}

/** Where a list may not mean what its reader takes it to. */
function listNotes({
  readAs,
  imported,
  unbound,
  otherColumns = [],
  looksLikeTable,
  hidden,
  format,
  rules,
}: Report): Step[] {
  if (hidden) {
    return [
      ["plain", "The list is private, so nothing here shows that the other entries are real people, each there once."],
    ];
  }
  if (imported) {
    return imported.map((read) => [
      "plain",
      name(`Your file gives that list when it is read with ${read.description}.${otherChoices(read.reading)}`),
      !unbound && " The plan fixes the rest of it too.",
      fatesOfRows([read]).out.length > 0 && " The rows that it leaves out are given below.",
    ]);
  }
  const titles = otherColumns.map((title) => `“${title}”`).join(", ");
  const others = titles && ` Only tickets change anybody’s chances. These do not: ${titles}.`;
  if (format === "csv") return [["plain", `The list was read as ${readAs}.${others}`]];
  if (!looksLikeTable || hasBets(rules!)) return [];
  return [["warn", "The list looks like a table, but the plan reads each whole line as a name with one ticket."]];
}

function listSteps(report: Report): Step[] {
  const { rules, failed, listMatches, hidden, entrants = [], kind } = report;
  if (failed?.step === "list" && !rules!.entrants)
    return [["bad", "The plan fixes no file of bets. To check the numbers alone, remove the list."]];
  if (failed?.step === "list" && failed.code !== "unknown")
    return [
      [
        "bad",
        "The list differs from the one that the plan fixed. If it is the organiser’s spreadsheet, try the plain list that was saved with the draw.",
      ],
    ];
  if (!rules!.entrants) return report.id ? [["plain", "The plan fixes no file of bets."]] : [];
  const entry = (failed ? [] : entrants).map((entrant): Step => [
    "good",
    name(entrant.name),
    ` is entry ${number(entrant.position + 1)} of the list that the plan fixed.`,
  ]);
  if (listMatches) {
    const what = hidden ? "The proofs are of exactly the list" : "The list is exactly the one";
    return [...entry, ["good", `${what} that the plan fixed.`], ...listNotes(report)];
  }
  if (kind === "proof") return entry;
  if (!hasBets(rules!)) return [...entry, ["warn", "The list has not been checked."]];
  return [
    ...entry,
    ["plain", "The plan fixes a file of bets. The numbers do not depend on it, and it has not been checked."],
  ];
}

function resultStep({ kind, result, failed, hidden }: Report): Step {
  if (failed?.step === "result" && hidden) return ["bad", "The file of proofs does not give the result’s names."];
  if (failed?.step === "result") return ["bad", "Repeating the draw gives a different result."];
  if (!result) return ["warn", "The draw has not been repeated."];
  return [
    "good",
    isLookedUp(kind) ? "This browser made the draw itself." : "Repeating the draw gives the same result.",
  ];
}

function comparisonStep(report: Report, known: Knowledge): Step {
  const { unclear, hash } = known.published;
  if (unclear) return ["warn", sentence(unclear)];
  const [same, what] = [isPublished(report, known), hash ? "hash" : "ID"];
  if (same) return ["good", `The plan has the ${what} that you gave.`];
  if (same === false) return ["bad", `The plan does not have the ${what} that you gave.`];
  return ["warn", `It has not been compared with the ${report.id ? "draw" : "hash"} that was published.`];
}

function steps(report: Report, known: Knowledge): Step[] {
  const { kind, id, randomness, hash } = report;
  if (!hash && !(report.ticket && report.round)) return [];
  const all = report.ticket ? ticketSteps(report) : [];
  if (id && (isLookedUp(kind) || kind === "receipt")) {
    if (hash)
      all.push([
        "good",
        "The plan was registered before anybody could know the value, and no other counts for its ID.",
      ]);
    all.push(["good", "Its round is after the closing time."]);
    if (report.announced)
      all.push(["good", `The chain held this ID by ${moment(report.announced)}, before it closed.`]);
    const word = known.hadId && " You have said that you had its ID in time.";
    if (report.late)
      all.push([word ? "plain" : "warn", "The plan reached the chain only when the draw had closed.", word]);
  }
  if (randomness) all.push(VALUE_STEPS[known.chainSource]);
  if (report.rules) all.push(...listSteps(report));
  if (randomness) all.push(resultStep(report));
  return isLookedUp(kind) ? all : [...all, comparisonStep(report, known)];
}

const MARKS = { good: "Passed", bad: "Failed", warn: "Open", plain: "Note", busy: "" };

export function verdict(report: Report, known: Knowledge) {
  const headline =
    refusal(report, known) ??
    needsFile(report) ??
    (report.ticket ? ofTicket : report.kind === "id" ? ofId : ofFiles)(report, known);
  const items = steps(report, known).map(([tone, ...text]) =>
    el(`li.${tone}`, el("span.unseen", `${MARKS[tone]}: `), ...text),
  );
  const when = report.id ? "" : "when a plan was published, or ";
  const limit = `No file can show ${when}that the list is complete and has nobody on it twice under two spellings.`;
  const unsure =
    report.kind === "id"
      ? "The organiser may have chosen this site, and you need not take its word."
      : "You need not take this page’s word.";
  const trust = Object.assign(el("a", unsure), { href: "#trust" });
  return {
    tone: headline[0],
    headline: notice(...headline),
    steps:
      items.length > 0 &&
      el(
        "div",
        el("h3", "What was checked"),
        el("ul.steps", ...items),
        el("p.small", report.rules?.entrants && `${limit} `, trust),
      ),
  };
}

export function details(report: Report, chain: string, files: File[]): Child {
  const { plan, rules, hash, id, round, due, randomness, extra, ticket } = report;
  if (!hash && !ticket) return null;
  const hex = (text: string) => el("span.hash", ...groups(text));
  return facts(
    !!plan?.title && ["Title", name(plan.title)],
    rules && ["Draw", describe(rules, extra)],
    id !== undefined && [ticket ? "Ticket’s code" : "Draw ID", el("code", id)],
    id !== undefined && ["Closing time", closes(report)],
    round !== undefined && ["Round", `${number(round)}, due on ${moment(due!)}`],
    files.length > 0 && ["Files given", el("span", ...fileList(files))],
    !!hash && ["Plan’s hash", hex(hash)],
    !!ticket?.organiser && ["Organiser’s key", hex(ticket.organiser)],
    randomness !== undefined && ["Round’s value", hex(randomness)],
    ["Chain’s hash", hex(chain)],
  );
}
