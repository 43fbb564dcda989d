// What an import asks and what it left out: all of it, at once.
import type { Answers, Doubt, Imported, LeftOut } from "../../../js/src/importer/index.js";
import { type Child, el, name, scrolling } from "./dom.js";
import { counted, number } from "./words.js";

/** An answer that the organiser has given, in their words. */
export interface Said {
  about: string;
  label: string;
  answer: Answers;
}

/** Beyond so many, rows are plain lines in one box, which a browser can lay out by the hundred thousand. */
const MOST_ITEMS = 100;
/** A text that is longer than this scrolls. */
const LONG = 600;

const capital = (text: string) => text[0].toUpperCase() + text.slice(1);

const box = (label: string, lines: string[]) =>
  Object.assign(el("textarea"), { value: lines.join("\n"), readOnly: true, rows: 10, ariaLabel: label });

/** A double click counts once, since the next question moves under the pointer. */
const choice = (label: string, take: () => void, kind = "quiet") =>
  Object.assign(el(`button.${kind}`, name(capital(label))), {
    type: "button",
    onclick: ({ detail }: MouseEvent) => detail > 1 || take(),
  });

function question({ text, options }: Doubt, give: (said: Said) => void): HTMLElement {
  const words = el("p", name(capital(text)));
  const choices = options.map(({ label, answer }) => choice(label, () => give({ about: text, label, answer })));
  return el("li", text.length > LONG ? scrolling("The question", words) : words, el("div.actions", ...choices));
}

/** One answer for all the rows in doubt. It names those rows, so it can settle none that has not been shown. */
function forAllRows(doubts: readonly Doubt[], give: (said: Said) => void): Child {
  const offers = (["drop", "keep"] as const).map((verb) => {
    const rows = doubts
      .filter(({ kind }) => kind !== "end")
      .flatMap(({ options }) => options.flatMap(({ answer }) => answer[verb] ?? []));
    const [all, about] = [`${counted(rows.length, "row")} in doubt`, `rows ${rows.join(", ")}`];
    const label = verb === "drop" ? `leave out all ${all}` : `keep all ${all} that can count`;
    return rows.length > 1 && choice(label, () => give({ about, label, answer: { [verb]: rows } }));
  });
  return offers.some(Boolean) && el("div.actions", ...offers);
}

export function questions(doubts: readonly Doubt[], give: (said: Said) => void): Child {
  if (doubts.length === 0) return null;
  const rest = doubts.slice(MOST_ITEMS).map(({ text }) => capital(text));
  return el(
    "div.notice.warn.questions",
    el("strong", `${counted(doubts.length, "question")} to answer before you register`),
    el("ol", ...doubts.slice(0, MOST_ITEMS).map((doubt) => question(doubt, give))),
    rest.length > 0 && box("The other questions", rest),
    forAllRows(doubts, give),
  );
}

export function answersGiven(all: Said[], undo: (said: Said) => void): Child {
  const item = (said: Said) => {
    const about = said.about.length > LONG ? `${said.about.slice(0, LONG)}…` : said.about;
    const text = el("span", el("span.small", name(capital(about))), " ", el("strong", name(capital(said.label))));
    return el(
      "li",
      text,
      choice("undo", () => undo(said), "link"),
    );
  };
  return all.length > 0 && el("div.answers", el("h3", "Your answers"), el("ul.given", ...all.map(item)));
}

type Read = Pick<Imported, "leftOut" | "reading"> & Partial<Pick<Imported, "kept">>;

/** What became of the rows that are not simply entrants. Those whose tickets were added up are in the draw. */
export function fatesOfRows(imports: readonly Read[]) {
  const picked = (isAdded: boolean) =>
    imports.flatMap(({ leftOut, reading }) =>
      leftOut.filter(({ kind }) => isAdded === (kind === "repeat" && reading.repeats === "add")),
    );
  return { out: picked(false), kept: imports.flatMap(({ kept = [] }) => kept), added: picked(true) };
}

function groupsOfRows(imports: readonly Read[]): [title: string, rows: LeftOut[]][] {
  const words = {
    out: "left out of the draw",
    kept: "in the draw, though in doubt",
    added: "added to another of the same name",
  };
  return Object.entries(fatesOfRows(imports))
    .filter(([, rows]) => rows.length > 0)
    .map(([fate, rows]) => [`${counted(rows.length, "row")} ${words[fate as keyof typeof words]}`, rows]);
}

export const rowsOnScreen = (imports: readonly Read[]) => groupsOfRows(imports).map((group) => listOfRows(...group));

/** Paper is passed around, and a row may have a loser's name or anybody's address. So it gets only their numbers. */
export const rowsOnPaper = (imports: readonly Read[]) =>
  groupsOfRows(imports).map(([title, rows]) => el("p", `${title}: row ${rows.map(({ row }) => row).join(", ")}.`));

function listOfRows(title: string, rows: readonly LeftOut[]): Child {
  if (rows.length > MOST_ITEMS) {
    const lines = rows.map(({ row, text, why }) => `Row ${number(row)}, “${text}”: ${why}.`);
    return el("div.left-out", el("h3", title), box(title, lines));
  }
  const list = el(
    "ul",
    ...rows.map(({ row, text, why }) => el("li", `Row ${number(row)}, “`, name(text), `”: ${why}.`)),
  );
  return el("div.left-out", el("h3", title), rows.length > 8 ? scrolling(title, list) : list);
}
