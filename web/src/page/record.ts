// The printed record of a draw. The verdict and its facts come first, and then the result, on as many pages as it takes.
import type { Report } from "../worker/report.js";
import { linkTo } from "./address.js";
import { beacon, fromDisk } from "./beacon.js";
import { bracketOf, roundsOnPaper } from "./bracket.js";
import { byId, type Child, el, fill, name } from "./dom.js";
import { betsByClass, listItem, partsOf } from "./result.js";
import { moment, number } from "./words.js";

function resultOnPaper(report: Report): Child[] {
  const lists = partsOf(report).flatMap(({ title, items, total }) => {
    const list = el("ol");
    for (const item of items) list.append(listItem(item));
    const cut = items.length < total && `These are the first ${number(items.length)} of ${number(total)}.`;
    return [el("h3", title), cut && el("p.claim", cut), list];
  });
  const matches = report.result?.bracket;
  const pieces =
    matches && matches.length === partsOf(report)[0].total ? bracketOf(matches, roundsOnPaper(matches)) : [];
  const title = (i: number) => (pieces.length > 1 ? `Bracket, part ${i + 1} of ${pieces.length}` : "Bracket");
  // A piece may have a sheet to itself.
  const whose = () => el("span.small", " ", name(report.plan?.title || "A draw"), ` ${report.id ?? report.hash}`);
  const sections = pieces.map((piece, i) => el("section", el("h3", title(i), whose()), piece));
  return [...lists, ...betsByClass(report), ...sections];
}

export function clearRecord(): void {
  fill(byId("record"));
}

/** The verdict, the steps and the facts are copies of those on the screen, so paper can claim no more than it does. */
export function writeRecord(report: Report, fair: boolean, [verdict, ...rest]: Child[]): void {
  const copy = (part: Child) => part instanceof Node && part.cloneNode(true);
  const again = report.id && beacon.url ? `, at ${linkTo(beacon.url, { id: report.id, fragment: "" })}` : "";
  const where = fromDisk ? "a saved copy of the page" : `the page of ${beacon.url}`;
  const checked = `Checked on ${moment(Date.now())}, by ${where}.`;
  fill(
    byId("record"),
    el("p.small", "Tallyglass: the record of a draw"),
    el("h1", name(report.plan?.title || "A draw")),
    copy(verdict),
    el(
      fair ? "div.report.fair" : "div.report",
      ...rest.map(copy),
      el("p.small", `${checked} Paper proves nothing: to be sure, check the draw again${again}.`),
      ...resultOnPaper(report),
    ),
  );
}
