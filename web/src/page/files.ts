// Files and text on their way in and out of the page. None of them passes through a server.
import type { Plan } from "../../../js/src/draw/index.js";
import { looksLikeCode } from "../../../js/src/registry/code.js";
import { el } from "./dom.js";

export function onChosen(input: HTMLInputElement, take: (file: File) => void): void {
  input.onchange = () => {
    const file = input.files?.[0];
    if (!file) return;
    input.value = ""; // so that the same file, once mended, can be chosen again
    take(file);
  };
}

export function save(file: Blob, name: string): void {
  const href = URL.createObjectURL(new Blob([file], { type: "application/octet-stream" }));
  Object.assign(el("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

export const button = (id: string, label: string, onclick: () => void) =>
  Object.assign(el("button.quiet", label), { id, type: "button", onclick });

/** The names under which a draw's files are saved, and asked for. */
export function fileNames(id: string, plan?: Plan, format = plan?.entrants?.format) {
  // A plan's name has only the Latin letters of its title.
  const words = /[^\P{L}\p{sc=Latin}]/u.test(plan?.title ?? "") ? plan!.title.toLowerCase() : plan?.registration?.name;
  const name =
    [...(words ?? "").replace(/[^\p{L}\p{M}\p{N}_-]+/gu, "-")].slice(0, 63).join("") || `draw-${id.slice(0, 21)}`;
  const ending = format === "text" ? "txt" : "csv";
  const list = `${name}-list.${ending}`;
  return {
    list,
    link: `${name}-link.txt`,
    // An organiser who chose Public by mistake has both files, and must not publish the wrong one.
    linkWithoutNames: `${name}-link-without-names.txt`,
    privateList: plan?.drums ? `${name}-bets.txt` : `${name}-list-keep-private.${ending}`,
    announced: `${name}-announced.json`,
    entries: `${name}-proofs-of-entry${plan?.drums ? "" : "-keep-private"}.jsonl`,
    classes: `${name}-bets-by-class.csv`,
    entry: `${name}-proof-of-entry.json`,
    plan: `${name}-plan.json`,
    proofs: `${name}-proofs.json`,
    receipt: `${name}-receipt.json`,
  };
}

/** A labelled text with a button that copies it. */
export function copyable(id: string, label: string, value: string, { isId = false } = {}): HTMLElement {
  const box = isId
    ? Object.assign(el("textarea.mono.whole-id"), { rows: looksLikeCode(value) ? 2 : 1 })
    : el("input.mono");
  const input = Object.assign(box as HTMLInputElement, { id, value, readOnly: true });
  const copy = el("button", "Copy");
  const form = el("form.field.copyable", Object.assign(el("label", label), { htmlFor: id }), input, copy);
  form.onsubmit = async (event) => {
    event.preventDefault();
    input.select();
    try {
      await navigator.clipboard.writeText(value);
    } catch {
      if (!document.execCommand("copy")) return; // plain HTTP has no navigator.clipboard; the text stays selected
    }
    copy.textContent = "Copied";
  };
  return form;
}
