// One round, by number or by time, and who dealt into it.
import type { Info, Transcript } from "../../../js/src/index.js";
import type { Failure } from "../worker/rounds.js";
import { beacon, dueAt, known, on } from "./beacon.js";
import { byId, type Child, chips, el, facts, fill, groups, notice } from "./dom.js";
import { Verifier } from "./verifier.js";
import { duration, moment, number, sentence } from "./words.js";

let verifier: Verifier | undefined;
/** What picks the round that is shown, or is being checked. */
let chosen: ((info: Info) => number) | undefined;

function show(status: Child, ...body: Child[]): void {
  fill(byId("found-status"), status);
  fill(byId("found"), ...body);
}

function explain({ code, message }: Failure, info: Info, round: number, what: string): HTMLElement {
  const due = dueAt(info, round);
  if (code === "no-such-round") return notice("warn", "There is no such round", sentence(message));
  if (code === "conflict") return notice("bad", "This beacon has two histories", sentence(message));
  if (code === "unavailable" || code === "unknown")
    return notice("warn", `The mirror did not give ${what}`, sentence(message));
  if (code !== "not-yet" && code !== "overdue")
    return notice("bad", `The mirror lied about ${what}`, sentence(message));
  return code === "not-yet" && due > Date.now()
    ? notice(
        "warn",
        `Round ${number(round)} does not exist yet`,
        `It is due in ${duration(due - Date.now())}, on ${moment(due)}.`,
      )
    : notice(
        "warn",
        `Round ${number(round)} is late`,
        `It was due on ${moment(due)}, and this mirror does not have it.`,
      );
}

function dealers({ dealers }: Transcript, members: readonly string[]): Child[] {
  const names = dealers.map(({ name }) => name);
  const others = members.filter((name) => !names.includes(name));
  return [
    el("h3", `Dealt by ${names.length} of the ${members.length} members`),
    el(
      "p.small",
      "Each signed a secret of its own. Your browser checked the signatures, and that the secrets mix to this value.",
    ),
    chips("ul.chips.dealers", names),
    el("details", el("summary", `The other ${others.length}`), chips("ul.chips", others)),
  ];
}

async function find(choose: (info: Info) => number): Promise<void> {
  verifier?.stop();
  chosen = choose;
  const { url, info, conflict } = beacon;
  if (conflict) return show(notice("bad", "This beacon has two histories", sentence(conflict.message)));
  if (!info) return show(notice("warn", "Not connected to a mirror yet"));
  const wanted = choose(info);
  if (wanted < 1)
    return show(notice("warn", "There is no such round", `Round 1 is that of ${moment(dueAt(info, 1))}.`));
  show(notice("busy", `Checking round ${number(wanted)}…`));
  try {
    const found = await (verifier = new Verifier()).run("lookUp", url, known(), wanted);
    if ("failure" in found) return show(explain(found.failure, info, wanted, `round ${number(wanted)}`));
    const { round, members, withoutDealers } = found;
    show(
      notice("good", `Round ${number(wanted)} is verified`),
      facts(["Value", el("span.hash", ...groups(round.randomness))], ["Due", moment(round.due)], ["In UTC", round.due]),
      withoutDealers && explain(withoutDealers, info, wanted, "its dealers"),
      ...("dealers" in round ? dealers(round, members!) : []),
    );
  } catch (error) {
    show(notice("warn", "The round could not be checked", sentence((error as Error).message)));
  } finally {
    verifier?.stop();
  }
}

function findTyped(): void {
  const typed = byId<HTMLInputElement>("round").value.trim();
  if (/^#?\s*(\d+|\d{1,3}([,\s]\d{3})+)$/.test(typed)) return void find(() => Number(typed.replace(/\D/g, "")));
  verifier?.stop();
  chosen = undefined;
  show(notice("warn", "A round’s number is a whole number, such as 42"));
}

function followLink(address: string): void {
  const linked = /#round=(\d+)$/.exec(address)?.[1];
  if (!linked || !beacon.info) return;
  const input = byId<HTMLInputElement>("round");
  input.value = linked;
  findTyped();
  byId("by-number").querySelector("button")!.focus({ preventScroll: true });
  byId("lookup").scrollIntoView();
}

export function startLookup(): void {
  byId("by-number").onsubmit = (event) => {
    event.preventDefault();
    findTyped();
  };
  byId("by-time").onsubmit = (event) => {
    event.preventDefault();
    const time = +new Date(byId<HTMLInputElement>("time").value);
    // The round before may have been public at that time.
    find(({ genesis }) => Math.ceil((time - genesis.genesis_unix_ms) / genesis.period_ms));
  };
  const local = new Date(Date.now() - 60_000 * new Date().getTimezoneOffset());
  byId<HTMLInputElement>("time").value = local.toISOString().slice(0, 19);
  addEventListener("hashchange", ({ newURL }) => followLink(newURL));
  on("chain", () => {
    verifier?.stop();
    chosen = undefined;
    show(null);
    followLink(location.href);
  });
  on("handover", () => chosen && find(chosen)); // it may show that the round's committee had retired
}
