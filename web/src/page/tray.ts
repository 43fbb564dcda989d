// The files that a reader has given. A file leaves only in plain sight, so no verdict can be beside one that it ignores.
import type { Kind, Standing } from "../worker/given.js";
import type { Report } from "../worker/report.js";
import { byId, type Child, el, fill, name } from "./dom.js";

export let files: File[] = [];

/**
 * The last draw in whose files nothing was false. They make way for another draw's, and no other file does. `settledBy`
 * is the ID or the hash by which the reader has had its whole result.
 */
let finished: { plan: string; files: File[]; settledBy?: string } | undefined;
let putAway: File[] = [];
let announce: () => void;

const KINDS: Record<Kind, string> = {
  receipt: "Receipt",
  plan: "Plan",
  proof: "Proof of entry",
  proofs: "File of proofs",
  list: "List",
  ticket: "Ticket",
  tickets: "This ticket among others",
  bundle: "Bundle",
};
const STATES: Record<Standing["state"], string> = { open: "not checked", passed: "checked", failed: "refused" };

export const fileList = (some: File[]): Child[] => some.flatMap((file, i) => [i > 0 && ", ", name(file.name)]);

export const failedFile = (report: Report) => files[report.files.findIndex(({ state }) => state === "failed")];

function row(file: File, standing?: Standing): HTMLElement {
  const remove = Object.assign(el("button.link", "Remove"), { type: "button", ariaLabel: `Remove ${file.name}` });
  remove.onclick = () => {
    change(files.filter((other) => other !== file));
    (byId("files").querySelector("button") ?? byId("list")).focus();
  };
  const words = standing && `${standing.kind ? KINDS[standing.kind] : "File"}, ${STATES[standing.state]}`;
  const text = el("span", el("code", name(file.name)), " ", el("span.small", words));
  return el(standing?.state === "failed" ? "li.bad" : "li", text, remove);
}

/** Lists the files, each with what a report says of it. */
export function showFiles(report?: Report): void {
  const focused = [...byId("files").querySelectorAll("button")].indexOf(document.activeElement as HTMLButtonElement);
  fill(
    byId("files"),
    files.length > 0 && el("ul.given", ...files.map((file, i) => row(file, report?.files[i]))),
    putAway.length > 0 && el("p.small", "Put away, as the files of the draw before: ", ...fileList(putAway), "."),
  );
  byId("files").querySelectorAll("button")[focused]?.focus({ preventScroll: true });
}

function change(next: File[]): void {
  [files, putAway] = [next, []];
  announce();
}

export const addFiles = (more: File[]) => change([...files, ...more]);

export function clearFiles(): void {
  [files, putAway, finished] = [[], [], undefined];
}

/** Notes that nothing in a report is false. */
export function finish({ hash, id, result }: Report, published?: string): void {
  const earlier = finished?.plan === hash ? finished?.settledBy : undefined;
  const isSettled = result && published && [id, hash].includes(published);
  if (hash) finished = { plan: hash, files, settledBy: isSettled ? published : earlier };
}

export const settledBy = () => finished?.settledBy;

const isOld = (file: File) => finished?.files.includes(file);

export function putFinishedAway(): void {
  [files, putAway, finished] = [files.filter((file) => !isOld(file)), files.filter(isOld), undefined];
}

/** The documents of another draw that have come since one was finished. */
export function successors(report: Report): Standing[] {
  const isOther = ({ plan }: Standing, i: number) => plan && plan !== finished?.plan && !isOld(files[i]);
  return files.some(isOld) ? report.files.filter(isOther) : [];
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
    addFiles(dropped);
    byId("check").scrollIntoView();
  });
}

export function startTray(onChange: () => void): void {
  announce = onChange;
  for (const box of ["receipt", "list"].map((id) => byId<HTMLInputElement>(id))) {
    box.onchange = () => {
      const chosen = [...box.files!];
      box.value = ""; // so that the same file, once mended, can be chosen again
      if (chosen.length > 0) addFiles(chosen);
    };
  }
  acceptDrops();
}
