// An organiser's list: how it was imported, and their say in that.
import type { Answers, Entry, Game } from "../../../js/src/importer/index.js";
import { withAnswer } from "../../../js/src/importer/reading.js";
import type { Reading } from "../worker/importing.js";
import { byId, type Child, el, fill, name, notice } from "./dom.js";
import { button, onChosen, save } from "./files.js";
import { answersGiven, questions, rowsOnScreen, type Said } from "./questions.js";
import { Verifier } from "./verifier.js";
import { counted, number, sentence } from "./words.js";

/** The import that is on show, with the worker that holds its list. It is unset during an import, and after an error. */
export let loaded: { reading: Reading; verifier: Verifier } | undefined;
export let isReading = false;

/** A file, or the names that were pasted. */
let source: File | string = "";
let said: Said[] = [];
let verifier: Verifier | undefined;
let form: { game: () => Game; onStart: () => void; onRead: () => void };

export const hasSource = () => source !== "";

/** What the last import was of. */
let noun: "entrant" | "bet" = "entrant";

const select = (id: string) => byId<HTMLSelectElement>(id);

/** These decide what the rows and the columns are, so no other answer outlasts a change of them. */
const SYNTAX = ["encoding", "separator", "sheet"];
const isOfSyntax = ({ answer }: Said) => SYNTAX.some((key) => key in answer);

function give(next: Said): void {
  const [key] = Object.keys(next.answer);
  const isReplaced = (old: Said) => key !== "keep" && key !== "drop" && key in old.answer;
  said = [...said.filter((old) => !isReplaced(old) && (!isOfSyntax(next) || isOfSyntax(old))), next];
  read();
}

function undo(old: Said): void {
  said = said.filter((other) => other !== old && (!isOfSyntax(old) || isOfSyntax(other)));
  read();
}

function showControls({ columns, reading }: Pick<Reading, "columns" | "reading">): void {
  const places = columns.map((title, i) => [title, String(i + 1)]);
  const box = (value: string) =>
    Object.assign(el("input"), {
      type: "checkbox",
      id: `column-${value}`,
      value,
      checked: reading.names!.includes(value),
    });
  fill(byId("name-columns"), ...places.map(([title, value]) => el("label.choice", box(value), name(title))));
  for (const [id, none, some, value] of [
    ["weight-column", "One each", "As many as in", reading.tickets],
    ["seed-column", "The first rows", "By the numbers in", reading.seed],
  ]) {
    fill(
      select(id!),
      new Option(none, "none"),
      ...places.map(([title, value]) => new Option(`${some} “${title}”`, value)),
    );
    if (value === "in-name") select(id!).add(new Option("As many as beside each name", value));
    select(id!).value = value ?? "none";
  }
  byId("columns").hidden = columns.length < 2;
  byId("seed-column").parentElement!.hidden = byId<HTMLInputElement>("seeds").disabled || !form.game().seeds;
  select("header-row").closest("details")!.hidden = noun === "bet";
  select("header-row").value = String(reading.header ?? 0);
  select("separator").value = reading.separator ?? "none";
  select("separator").parentElement!.hidden = reading.separator === undefined;
}

function summary({ count, weight, description, doubts, seeds, list }: Reading): Child {
  if (!description) return null;
  const tickets = weight > count ? `, who hold ${counted(weight, "ticket")}` : "";
  const seeded = seeds.length > 0 && el("span", " Seeded, in order: ", name(seeds.join(", ")), ".");
  const title = `${list ? "" : "So far, "}${counted(count, noun)}${tickets}`;
  return notice(doubts.length > 0 ? "warn" : "plain", title, name(`It was read with ${description}.`), seeded);
}

function ends({ count, first, last, list }: Reading): Child[] {
  if (count === 0) return [];
  const row = (entrant: Entry) => el("tr", el("td", name(entrant.name)), el("td", number(entrant.weight)));
  const more = count - first.length - last.length;
  const gap =
    more > 0 && el("tr", Object.assign(el("td.small", `And ${number(more)} more, and then:`), { colSpan: 2 }));
  const head = el("thead", el("tr", el("th", noun === "bet" ? "Bet" : "Name"), el("th", "Tickets")));
  return [
    el("table", head, el("tbody", ...first.map(row), gap, ...last.map(row))),
    list &&
      el(
        "div.actions",
        button("save-plain", "Save the plain list", () => save(list.file, "plain-list.csv")),
      ),
  ];
}

/** A header or a footer can look just like a name, so only the organiser can say that the list has neither. */
export function confirmation(places: number, goOn: () => void): Child {
  const { count, ends } = loaded!.reading;
  const span = ends.flatMap((end, i) => [i ? " The last is “" : " The first is “", name(end.name), "”."]);
  const short = places > count && ` You draw ${number(places)}, so all are drawn, and the last places stay empty.`;
  const leave = ({ row, name: text }: Entry, i: number) =>
    button(i ? "drop-last" : "drop-first", i ? "Leave out the last" : "Leave out the first", () => {
      give({ about: `row ${row}, “${text}”`, label: "leave it out", answer: { drop: [row] } });
      byId("register").focus();
    });
  return el(
    "div",
    notice(
      "warn",
      `Is it right that you have ${counted(count, noun)}?`,
      "It cannot be mended afterwards.",
      ...span,
      short,
    ),
    el("div.actions", button("confirm-list", "Yes, register the draw", goOn), ...ends.map(leave)),
  );
}

function show(status: Child, reading?: Reading): void {
  const active = document.activeElement;
  const wasAnswering = byId("asked").contains(active);
  fill(byId("reading"), status);
  fill(
    byId("asked"),
    reading && questions(reading.doubts, give),
    answersGiven(said, undo),
    ...rowsOnScreen(reading ? [reading] : []),
  );
  fill(byId("first-rows"), ...(reading ? ends(reading) : []));
  if (reading) {
    showControls(reading);
    byId("layout").hidden = !reading.description;
  }
  // The focus goes to no answer, since a key that is held down would give it.
  if (wasAnswering) byId("asked").focus({ preventScroll: true });
  else if (active?.id) byId(active.id)?.focus({ preventScroll: true });
}

/** Imports the list again. That is needed whenever an answer or the kind of draw changes. */
export async function read(): Promise<void> {
  form.onStart();
  verifier?.stop();
  [loaded, isReading] = [undefined, source !== ""];
  if (!isReading) return show(null);
  verifier = new Verifier();
  fill(byId("reading"), notice("busy", "Reading…"));
  for (const old of byId("asked").querySelectorAll("button")) old.onclick = null; // they are of the reading before
  try {
    noun = form.game().drums ? "bet" : "entrant";
    const answers = said.reduce((all: Answers, { answer }) => withAnswer(all, answer), {});
    loaded = { reading: await verifier.run("readList", source, answers, form.game()), verifier };
    show(summary(loaded.reading), loaded.reading);
  } catch (error) {
    if (byId("layout").hidden) showControls({ columns: [], reading: { separator: "" } }); // another way may read it
    byId("layout").hidden = false;
    const advice = said.length > 0 && " If an answer of yours is the cause, undo it.";
    show(notice("bad", "This list cannot be used as it is", sentence((error as Error).message), advice));
  }
  isReading = false;
  form.onRead();
}

/** No answer ever counts for another list. */
export function take(next: File | string): void {
  [source, said] = [next, []];
  const label = byId("entrants-name");
  label.dataset.usual ??= label.textContent;
  label.textContent = next instanceof File ? next.name : label.dataset.usual;
  label.parentElement!.classList.toggle("filled", next instanceof File);
  if (next instanceof File || !next) byId<HTMLTextAreaElement>("pasted").value = "";
  byId("layout").hidden = true;
  read();
}

function chooseNames(): void {
  const ticked = [...byId("name-columns").querySelectorAll<HTMLInputElement>(":checked")];
  const label = ticked.map((box) => box.parentElement!.textContent).join(", with ") || "not chosen";
  give({ about: "the name", label, answer: { names: ticked.map(({ value }) => value) } });
}

export function startReading(listener: typeof form): void {
  form = listener;
  onChosen(byId("entrants"), take);
  byId("pasted").oninput = () => take(byId<HTMLTextAreaElement>("pasted").value);
  byId("name-columns").onchange = chooseNames;
  for (const [id, key] of Object.entries({
    "weight-column": "tickets",
    "seed-column": "seed",
    separator: "separator",
  })) {
    const control = select(id);
    control.onchange = () =>
      give({ about: `the ${key}`, label: control.selectedOptions[0].text, answer: { [key]: control.value } });
  }
  byId("header-row").onchange = () => {
    const header = Math.max(0, Math.floor(Number(select("header-row").value)));
    give({ about: "the titles", label: header > 0 ? `row ${header}` : "none", answer: { header } });
  };
}
