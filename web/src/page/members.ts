// Who makes the rounds, and who joined, left and renewed their keys.
import type { Changes, Committee } from "../../../js/src/index.js";
import { beacon, dueAt, on, sitting } from "./beacon.js";
import { byId, type Child, chips, el, facts, fill } from "./dom.js";
import { counted, duration, moment, number } from "./words.js";

/** Older changes, and longer lists of names, are folded away. */
const [OPEN_CHANGES, OPEN_NAMES] = [4, 12];

function names(all: readonly string[], selector = "ul.chips"): Child {
  if (all.length <= OPEN_NAMES) return chips(selector, all);
  return el("details", el("summary", counted(all.length, "member")), chips(selector, all));
}

function whatChanged({ joined, left, renewed, takenBack, settings }: Changes): HTMLElement {
  const row = (title: string, all: readonly string[], kind: string): [string, Child] | false =>
    all.length > 0 && [title, names(all, `ul.chips.${kind}`)];
  const setting = (title: string, value?: number): [string, Child] | false => !!value && [title, duration(value)];
  return facts(
    row("Joined", joined, "joined"),
    row("Left", left, "left"),
    row("Renewed keys", renewed, "renewed"),
    row("Seat given new keys by vote", takenBack, "taken-back"),
    setting("Values fixed ahead by", settings.lookahead_ms),
    setting("Timeout for voting", settings.timeout_ms),
  );
}

function entry(committee: Committee, now: Committee): HTMLElement {
  const { firstRound, size, changes } = committee;
  const coming = committee.number > now.number;
  const round = Object.assign(el("a", `round ${number(firstRound)}`), { href: `#round=${firstRound}` });
  return el(
    "li",
    el("strong", moment(dueAt(beacon.schedule!, firstRound))),
    el("p.small", coming ? "Agreed, and takes effect at " : "From ", round, `, with ${counted(size, "member")}`),
    changes ? whatChanged(changes) : el("p.small", "The mirror has not said yet who changed."),
  );
}

function history(now: Committee): Child[] {
  const entries = beacon.committees.slice(1).map((committee) => entry(committee, now));
  if (entries.length === 0) return [el("p.small", "No member or key has changed since the beacon began.")];
  const [newer, older] = [entries.slice(-OPEN_CHANGES).reverse(), entries.slice(0, -OPEN_CHANGES).reverse()];
  return [
    el("p.small", "The members of the time signed each change. Your browser checked them all, back to the first."),
    el("ol.changes", ...newer),
    older.length > 0 &&
      el("details", el("summary", counted(older.length, "earlier change")), el("ol.changes", ...older)),
  ];
}

let shown: { committees: Committee[]; now?: Committee } | undefined;

function show(): void {
  const [{ committees }, now] = [beacon, sitting()];
  // Drawing again would close whatever the reader has unfolded.
  if (shown?.committees === committees && shown.now === now) return;
  shown = { committees, now };
  if (!now) return void fill(byId("committees"), el("p.small", "They are shown once a round has been verified."));
  fill(
    byId("committees"),
    el("h3", `${counted(now.size, "member")} now, of whom ${number(now.quorum)} make each value`),
    now.members && names(now.members, "ul.chips.sitting"),
    el("h3", "Changes"),
    ...history(now),
  );
}

export function startMembers(): void {
  on("news", show);
}
