// The printed record of a draw. It must fit one page, whatever was drawn.
import type { Report } from "../worker/draws.js";
import { linkTo } from "./address.js";
import { beacon, fromDisk } from "./beacon.js";
import { byId, type Child, el, fill, name } from "./dom.js";
import { listItem, partsOf } from "./result.js";
import { moment, number } from "./words.js";

/** The result is set in three columns. These are its lines in all, and the characters that surely fit in one. */
const LINES = 66;
const WIDTH = 26;
const HEADING_LINES = 9;

/** Characters beyond Latin, Greek and Cyrillic may be twice as wide. */
const linesOf = (text: string) => Math.ceil(text.replace(/[^\0-\u052f]/gu, "xx").length / WIDTH);

function resultOnOnePage(report: Report, title: string): Child[] {
  const parts = partsOf(report);
  let [left, omitted] = [LINES + HEADING_LINES - 3 * linesOf(title), 0];
  const shown = parts.flatMap(({ title, items, total }) => {
    left -= HEADING_LINES;
    const fitting = items.filter((item) => (left -= linesOf(listItem(item).textContent)) >= 0);
    omitted += total - fitting.length;
    return fitting.length > 0 ? [el("h3", title), el("ol", ...fitting.map(listItem))] : [];
  });
  return [...shown, omitted > 0 && el("p.claim", `${number(omitted)} more do not fit on this page.`)];
}

export function clearRecord(): void {
  fill(byId("record"));
}

/** The verdict, the steps and the facts are copies of those on the screen, so paper can claim no more than it does. */
export function writeRecord(report: Report, fair: boolean, [verdict, ...rest]: Child[]): void {
  const copy = (part: Child) => part instanceof Node && part.cloneNode(true);
  const title = report.plan?.title || "A draw";
  const again = report.id && beacon.url ? `, at ${linkTo(beacon.url, { id: report.id, fragment: "" })}` : "";
  const where = fromDisk ? "a saved copy of the page" : `the page of ${beacon.url}`;
  fill(
    byId("record"),
    el("p.small", "Tallyglass: the record of a draw"),
    el("h1", name(title)),
    copy(verdict),
    el(fair ? "div.report.fair" : "div.report", ...resultOnOnePage(report, title), ...rest.map(copy)),
    el(
      "p.small",
      `Checked on ${moment(Date.now())}, by ${where}. Paper proves nothing: to be sure, check the draw again${again}.`,
    ),
  );
}
