// A report in plain words: what is proved, what is false, and what only the reader can settle.
import type { Report } from "../worker/draws.js";
import { type Child, el, facts, groups, name, notice, type Tone } from "./dom.js";
import { counted, describe, moment, number, sentence } from "./words.js";

type Step = [Tone, text: string];

const REFUSALS = {
  malformed: "This file is damaged, or is not a receipt",
  "wrong-chain": "This draw uses a different beacon",
  list: "This is not the list that the draw was made from",
  result: "The result in this receipt is false",
};
const OTHER_CHAIN = "Anybody can start a beacon of their own and rig it. Ask the organiser why it is not this one.";

function refusal({ kind, failed, plan, hash }: Report, chain: string, published: string): HTMLElement | undefined {
  if (failed?.code === "wrong-chain" || (plan && plan.chain !== chain)) {
    return notice("bad", REFUSALS["wrong-chain"], OTHER_CHAIN, " ", failed && sentence(failed.message));
  }
  if (failed) {
    const title =
      failed.step !== "document" ? REFUSALS[failed.step] : failed.code === "malformed" && REFUSALS.malformed;
    return notice("bad", title || `This ${kind} is not valid`, sentence(failed.message));
  }
  if (isHash(published) && published !== hash) {
    const why =
      "Its hash differs from the one that you gave. With a plan made afterwards, an organiser can get any result.";
    return notice("bad", "This is not the plan that was published", why);
  }
  return undefined;
}

const isHash = (text: string) => /^[0-9a-f]{64}$/.test(text);

function acceptance({ kind, plan, entrant, result, listMatches }: Report, compared: boolean): HTMLElement {
  const due = moment(plan!.due);
  const caveat = compared
    ? `That holds if this hash, and no other, was published before ${due}.`
    : `One check is left for you: the organiser must have published this plan’s hash, and no other, before ${due}.`;
  const tone = compared ? "good" : "warn";
  if (entrant) {
    const title = el("span", name(entrant.name), ` is on this plan’s list, with ${counted(entrant.weight, "ticket")}`);
    return notice(tone, title, caveat, " This does not show who else is on it, or who won.");
  }
  if (kind === "plan") {
    const title = listMatches ? "This plan was made from this list" : "This is a plan, with no result yet";
    return notice(tone, title, `Its round is due on ${due}. Keep its hash, to compare with the receipt.`);
  }
  if (!result) return notice("warn", "Now add the list of entrants", "Without it, nobody can check the result.");
  return notice("good", compared ? "This draw checks out" : "This result follows from its plan", caveat);
}

function steps({ kind, plan, hash, failed, result, listMatches }: Report, published: string): Step[] {
  const judge = (passed: unknown, step: string, yes: string, no: string, open: string): Step =>
    passed ? ["good", yes] : failed?.step === step ? ["bad", no] : ["warn", open];
  const all: Step[] = [];
  if (kind === "receipt") all.push(["good", `The value is the beacon’s own, from the plan’s round.`]);
  if (kind === "proof") all.push(["good", "The name and its tickets are in the list that the plan fixed."]);
  else if (plan!.entrants) {
    all.push(
      judge(
        listMatches,
        "list",
        "The list is exactly the one that the plan fixed.",
        "The list differs from the one that the plan fixed.",
        "The list has not been checked.",
      ),
    );
  }
  if (kind === "receipt") {
    all.push(
      judge(
        result,
        "result",
        "Repeating the draw gives the same result.",
        "Repeating the draw gives a different result.",
        "The draw has not been repeated.",
      ),
    );
  }
  if (published === hash) all.push(["good", "The plan has the hash that you gave."]);
  else if (isHash(published)) all.push(["bad", "The plan does not have the hash that you gave."]);
  else if (published) all.push(["warn", "What you pasted is not a hash, which has 64 digits and letters a to f."]);
  else all.push(["warn", "Paste the hash that the organiser published, to compare it with the plan’s."]);
  return all;
}

const MARKS = { good: "Passed", bad: "Failed", warn: "Open", busy: "" };

export function verdict(report: Report, chain: string, published: string) {
  const refused = refusal(report, chain, published);
  const items = (report.plan ? steps(report, published) : []).map(([tone, text]) =>
    el(`li.${tone}`, el("span.unseen", `${MARKS[tone]}: `), text),
  );
  const limit =
    "No file can show when a plan was published, or that the list is complete and has nobody on it twice under two spellings.";
  const trust = Object.assign(el("a", "You need not take this page’s word."), { href: "#trust" });
  return {
    refused: Boolean(refused),
    headline: refused ?? acceptance(report, published === report.hash),
    steps:
      items.length > 0 &&
      el("div", el("h3", "What was checked"), el("ul.steps", ...items), el("p.small", limit, " ", trust)),
  };
}

export function details({ plan, hash, randomness, extra }: Report): Child {
  if (!plan) return null;
  const hex = (text: string) => el("span.hash", ...groups(text));
  return facts(
    plan.title !== "" && ["Title", name(plan.title)],
    ["Draw", describe(plan, extra)],
    ["Round", `${number(plan.round)}, due on ${moment(plan.due)}`],
    ["Plan’s hash", hex(hash!)],
    randomness !== undefined && ["Round’s value", hex(randomness)],
    ["Chain’s hash", hex(plan.chain)],
  );
}
