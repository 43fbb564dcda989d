// What has become of a ticket of a series, a batch or a slip, in plain words.
import { codeText, parseCode } from "../../../js/src/registry/code.js";
import type { Report } from "../worker/report.js";
import { now } from "./beacon.js";
import { type Child, el } from "./dom.js";
import { button } from "./files.js";
import type { Headline, Step } from "./verdict.js";
import { moment, number, sentence, timetable } from "./words.js";

function withheld({ ticket, plan, randomness }: Report): Headline {
  const { why, signed, owed } = ticket!;
  if (randomness && !plan)
    return [
      "warn",
      "Now add this ticket’s receipt",
      "Its round is out. Until its organiser gives you the receipt, the ticket is withheld.",
    ];
  return [
    "warn",
    "This ticket is withheld",
    sentence(why!),
    " That is no reason to draw again.",
    signed && " The ticket has its organiser’s signature, so keep its file as evidence.",
    owed && " Below is the only result that it can have. That is not shown to be fair.",
  ];
}

/** The headline of a postmarked ticket's code that has come without the ticket. */
export function needsFile({ kind, id, plan }: Report): Headline | undefined {
  if (kind !== "ticket" || plan || !parseCode(id!).slip) return undefined;
  return ["warn", "Now add this ticket’s file", "It is postmarked, so its file holds its proof, and no mirror does."];
}

/** The headline of any ticket that has no fair result, or none yet. */
export function notDrawn(report: Report): Headline | undefined {
  const { status, why, asOf, closes, due, proved } = report.ticket!;
  if (status === "withheld") return withheld(report);
  if (status === "void") return ["bad", "This ticket is void", sentence(why!), " It can never have a result."];
  if (status === "pending") {
    return Math.max(+asOf!, +closes) > now()
      ? [
          "plain",
          "Waiting to be registered",
          "This mirror shows no series or batch for this code so far. This page keeps looking.",
        ]
      : [
          "warn",
          `Not registered as of ${moment(+asOf!)}`,
          "This mirror shows nothing newer, so look the code up at another.",
        ];
  }
  if (status === "drawn") return undefined;
  if (report.randomness)
    return ["warn", "Now add the list of entrants", "The round is out, and the result depends on the list."];
  const rest = proved
    ? "The result will appear here by itself."
    : "Its organiser still owes the receipt that shows this ticket in it.";
  return [
    "plain",
    `Waiting for its draw on ${moment(+due!)}`,
    status === "postmarked" ? "It is postmarked. " : `Its ${report.series ? "series" : "batch"} is registered. `,
    rest,
  ];
}

export function ticketSteps({ ticket, series }: Report): Step[] {
  if (ticket!.postmarked)
    return [["good", "A quorum of the members postmarked this ticket before anybody could know the value."]];
  const whole = series ? "series" : "batch";
  return [
    ["good", `The ${whole} was registered before anybody could know the value.`],
    ticket!.proved
      ? ["good", `The ${whole} holds this ticket.`]
      : ["warn", "The batch is not shown to hold this ticket."],
  ];
}

/** Leads from one draw of a series to the others. */
export function otherDraws({ id, series }: Report, goTo: (code: string) => void): Child {
  if (!series) return null;
  const [place, step] = [parseCode(id!), 1000 * series.step];
  const go = (part: number) =>
    goTo(codeText({ ...place, part, closes: new Date(+place.closes + (part - place.part) * step) }));
  const onSale = () =>
    Math.max(0, Math.min(series.parts - 1, place.part + Math.floor((now() - +place.closes) / step) + 1));
  return el(
    "div",
    el("p.small", `${sentence(timetable(series))} They count from 0, and this is number ${number(place.part)}.`),
    el(
      "div.actions",
      place.part > 0 && button("draw-before", "The draw before", () => go(place.part - 1)),
      place.part < series.parts - 1 && button("draw-after", "The draw after", () => go(place.part + 1)),
      button("draw-on-sale", "The next to close", () => go(onSale())),
    ),
  );
}
