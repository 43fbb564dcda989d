// An organiser's list: how it was read, and the choice of another way.
import type { Layout } from "../../../js/src/draw/index.js";
import type { Reading } from "../worker/organise.js";
import { byId, type Child, el, fill, name, notice } from "./dom.js";
import { onChosen } from "./files.js";
import { Verifier } from "./verifier.js";
import { counted, number, sentence } from "./words.js";

/** The list that is on show, with the worker that holds it. It is unset during a reading, and after an error. */
export let loaded: { file: File; reading: Reading; verifier: Verifier } | undefined;

let file: File;
let verifier: Verifier | undefined;
let announce: () => void;

const select = (id: string) => byId<HTMLSelectElement>(id);

function showColumns({ layout, titles }: Reading): void {
  const named = titles.filter((title) => title !== "");
  const box = (value: string) =>
    Object.assign(el("input"), { type: "checkbox", value, checked: layout.name_columns?.includes(value) });
  fill(byId("name-columns"), ...named.map((title) => el("label.choice", box(title), name(title))));
  // A column of this title counts whenever no other is chosen.
  const alwaysWeighted = named.some((title) => /^weight$/i.test(title));
  const options = named.map((title) => new Option(`As many as in “${title}”`, title));
  fill(select("weight-column"), !alwaysWeighted && new Option("One each", ""), ...options);
  select("weight-column").value = layout.weight_column ?? "";
  for (const field of ["format", "encoding", "separator"] as const) select(field).value = layout[field] ?? "";
  byId("columns").hidden = named.length === 0;
  select("separator").disabled = layout.format !== "csv";
}

function summary({ layout, titles, list, error }: Reading): Child[] {
  if (!list) {
    const twice = /is repeated|looks the same/.test(error!);
    const hint = twice && " If these are two people, tick one more column that tells them apart.";
    return [notice("bad", "This list cannot be used as it is read now", sentence(error!), hint)];
  }
  const tickets = list.weight > list.count ? `, who hold ${counted(list.weight, "ticket")}` : "";
  const header = layout.format === "csv" && " The first row gave the titles, and is not in the draw.";
  const mend =
    titles.length === 1 && ` If “${titles[0]}” is an entrant, read the file another way: as a name on each line.`;
  return [
    notice("plain", counted(list.count, "entrant") + tickets, `It was read as ${list.description}.`, header, mend),
  ];
}

function firstRows({ list }: Reading): Child[] {
  if (!list) return [];
  const rows = list.first.map((entrant) => el("tr", el("td", name(entrant.name)), el("td", number(entrant.weight))));
  const more = list.count - rows.length;
  const head = el("thead", el("tr", el("th", "Name"), el("th", "Tickets")));
  return [el("table", head, el("tbody", ...rows)), more > 0 && el("p.small", `And ${number(more)} more.`)];
}

/** `keepControls` spares the control that the organiser is using, and so its focus. */
async function read(chosen: Partial<Layout>, { keepControls = false } = {}): Promise<void> {
  verifier?.stop();
  verifier = new Verifier();
  loaded = undefined;
  fill(byId("reading"), notice("busy", "Reading…"));
  try {
    const reading = await verifier.run("readList", file, chosen);
    if (!keepControls) showColumns(reading);
    fill(byId("reading"), ...summary(reading));
    fill(byId("first-rows"), ...firstRows(reading));
    byId("layout").hidden = false;
    if (reading.list) loaded = { file, reading, verifier };
  } catch (error) {
    fill(byId("first-rows"));
    fill(byId("reading"), notice("warn", "Choose the file again", sentence((error as Error).message)));
  }
  announce();
}

function chosenSyntax(): Partial<Layout> {
  const [format, encoding, separator] = ["format", "encoding", "separator"].map((id) => select(id).value);
  return { format, encoding, separator: format === "csv" ? separator : "" };
}

function chosenColumns(): Partial<Layout> {
  const ticked = byId("name-columns").querySelectorAll<HTMLInputElement>(":checked");
  return { name_columns: [...ticked].map(({ value }) => value), weight_column: select("weight-column").value };
}

export function startReading(onRead: () => void): void {
  announce = onRead;
  onChosen(byId("entrants"), (chosen) => {
    file = chosen;
    byId("entrants-name").textContent = file.name;
    byId("entrants").parentElement!.classList.add("filled");
    byId("layout").hidden = true; // its choices are those of the file before
    read({});
  });
  select("format").onchange = () => read({ format: select("format").value });
  select("encoding").onchange = select("separator").onchange = () => read(chosenSyntax());
  byId("columns").onchange = () => read({ ...chosenSyntax(), ...chosenColumns() }, { keepControls: true });
}
