// An organiser's list: how it was read, and the choice of another way.
import type { Entrant, Layout } from "../../../js/src/draw/index.js";
import type { Doubt } from "../worker/doubts.js";
import type { Reading } from "../worker/organise.js";
import { byId, type Child, el, fill, name, notice } from "./dom.js";
import { onChosen } from "./files.js";
import { Verifier } from "./verifier.js";
import { counted, number, sentence } from "./words.js";

/** The list that is on show, with the worker that holds it. It is unset during a reading, and after an error. */
export let loaded: { file: File; reading: Reading; verifier: Verifier } | undefined;

let file: File;
/** What the organiser has said of its layout. The rest is guessed. */
let chosen: Partial<Layout> = {};
let verifier: Verifier | undefined;
let [announce, onChange] = [() => {}, () => {}];

const select = (id: string) => byId<HTMLSelectElement>(id);

function showColumns({ layout, titles }: Reading): void {
  const named = titles.filter((title) => title !== "");
  const ticked = layout.name_columns ?? named.filter((title) => /^name$/i.test(title));
  const box = (value: string) =>
    Object.assign(el("input"), { type: "checkbox", value, checked: ticked.includes(value) });
  fill(byId("name-columns"), ...named.map((title) => el("label.choice", box(title), name(title))));
  // A column of this title counts whenever no other is chosen.
  const byDefault = named.find((title) => /^weight$/i.test(title));
  const options = named.map((title) => new Option(`As many as in “${title}”`, title));
  fill(select("weight-column"), !byDefault && new Option("One each", ""), ...options);
  select("weight-column").value = layout.weight_column ?? byDefault ?? "";
  for (const field of ["format", "encoding", "separator"] as const) select(field).value = layout[field] ?? "";
  byId("columns").hidden = named.length === 0;
  select("separator").disabled = layout.format !== "csv";
}

function summary({ layout, titles, list, error }: Reading): Child[] {
  if (!list) {
    const twice = /is repeated|looks the same/.test(error!);
    const hint = twice && " If these are two people, tick one more column that tells them apart.";
    const table = layout.format === "text" && !twice && " If it is a table, read the file another way, below.";
    return [notice("bad", "This list cannot be used as it is read now", sentence(error!), hint, table)];
  }
  const tickets = list.weight > list.count ? `, who hold ${counted(list.weight, "ticket")}` : "";
  const header = layout.format === "csv" && " The first row gave the titles, and is not in the draw.";
  const mend =
    titles.length === 1 && ` If “${titles[0]}” is an entrant, read the file another way: as a name on each line.`;
  const tone = list.doubts.length > 0 ? "warn" : "plain";
  return [
    notice(tone, counted(list.count, "entrant") + tickets, `It was read as ${list.description}.`, header, mend),
    list.doubts.length > 0 && question(list.doubts),
  ];
}

/** Every reading makes this anew, so an answer never counts for another file or layout. */
function question(doubts: Doubt[]): HTMLElement {
  const box = Object.assign(el("input"), { type: "checkbox", id: "read-rightly" });
  return el(
    "div",
    ...doubts.map(({ text }) => notice("warn", "Is this as you meant it?", text)),
    el("label.choice", box, "I have checked, and the list is right as it is read"),
  );
}

/** Whether the organiser has still to answer a question about the list. */
export const isInDoubt = () => byId<HTMLInputElement>("read-rightly")?.checked === false;

function ends({ list }: Reading): Child[] {
  if (!list) return [];
  const row = (entrant: Entrant) => el("tr", el("td", name(entrant.name)), el("td", number(entrant.weight)));
  const more = list.count - list.first.length - list.last.length;
  const gap =
    more > 0 && el("tr", Object.assign(el("td.small", `And ${number(more)} more, and then:`), { colSpan: 2 }));
  const head = el("thead", el("tr", el("th", "Name"), el("th", "Tickets")));
  return [el("table", head, el("tbody", ...list.first.map(row), gap, ...list.last.map(row)))];
}

/** `keepControls` spares the control that the organiser is using, and so its focus. */
async function read(choices: Partial<Layout>, { keepControls = false } = {}): Promise<void> {
  onChange();
  verifier?.stop();
  verifier = new Verifier();
  [chosen, loaded] = [choices, undefined];
  fill(byId("reading"), notice("busy", "Reading…"));
  try {
    const reading = await verifier.run("readList", file, chosen);
    if (!keepControls) showColumns(reading);
    fill(byId("reading"), ...summary(reading));
    fill(byId("first-rows"), ...ends(reading));
    byId("layout").hidden = false;
    if (reading.list) loaded = { file, reading, verifier };
  } catch (error) {
    fill(byId("first-rows"));
    fill(byId("reading"), notice("warn", "Choose the file again", sentence((error as Error).message)));
  }
  announce();
}

function chosenNames(): Partial<Layout> {
  const ticked = byId("name-columns").querySelectorAll<HTMLInputElement>(":checked");
  return { name_columns: [...ticked].map(({ value }) => value) };
}

export function startReading(onStart: () => void, onRead: () => void): void {
  [onChange, announce] = [onStart, onRead];
  onChosen(byId("entrants"), (next) => {
    file = next;
    byId("entrants-name").textContent = file.name;
    byId("entrants").parentElement!.classList.add("filled");
    byId("layout").hidden = true; // its choices are those of the file before
    read({});
  });
  select("format").onchange = () => read({ format: select("format").value });
  for (const field of ["encoding", "separator"]) {
    select(field).onchange = () => {
      const { name_columns: _names, weight_column: _weight, ...syntax } = chosen; // the titles may be others now
      read({ ...syntax, [field]: select(field).value });
    };
  }
  const choose = (columns: Partial<Layout>) => read({ ...chosen, ...columns }, { keepControls: true });
  byId("name-columns").onchange = () => choose(chosenNames());
  select("weight-column").onchange = () => choose({ weight_column: select("weight-column").value });
}
