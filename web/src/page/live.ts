// The newest rounds, the countdown, and the warnings.
import type { Round } from "../../../js/src/index.js";
import { stall } from "./agreement.js";
import { beacon, dueAt, on } from "./beacon.js";
import { byId, el, fill, groups, notice, type Tone } from "./dom.js";
import { pageLink } from "./embed.js";
import { duration, number, sentence } from "./words.js";

/** How overdue a round may be, in milliseconds, before the beacon counts as late. */
const TOLERANCE = 3000;

type Warning = [Tone, title: string, detail: string];

/** How overdue the next round is by the time that has passed since the last came. No wrong clock changes that. */
const silence = () =>
  beacon.arrival ? performance.now() - beacon.arrival.at - beacon.schedule!.genesis.period_ms : -Infinity;

const overdue = () => Math.max(Date.now() - dueAt(beacon.schedule!, (beacon.rounds[0]?.round ?? 0) + 1), silence());

function condition(): { tone: Tone; label: string; warning?: Warning } {
  const { url, schedule, rounds, trouble, lie, conflict } = beacon;
  const next = (rounds[0]?.round ?? 0) + 1;
  const late = schedule && overdue() > TOLERANCE;
  const cutOff = trouble?.status === 503;
  if (!url) return { tone: "busy", label: "No mirror chosen" };
  if (conflict) {
    const detail =
      "Its members’ keys have signed two different changes of members, and nothing can show which is the true one. " +
      "This page has stopped. Trust no value until the operators have explained it.";
    return { tone: "bad", label: "Stopped", warning: ["bad", "This beacon has two histories", detail] };
  }
  if (lie) {
    const detail = `${sentence(lie.message)} It was thrown away: only verified rounds are shown. Use another mirror.`;
    return { tone: "bad", label: "Mirror lied", warning: ["bad", "This mirror sent a false answer", detail] };
  }
  if (trouble?.code === "wrong-chain") {
    const detail = "Its chain does not have the hash that you trust, so none of its rounds are shown.";
    return { tone: "bad", label: "Wrong beacon", warning: ["bad", "This mirror serves another beacon", detail] };
  }
  if (trouble?.code === "unknown") {
    const detail = "It may be behind, or be hiding one. Its rounds cannot be checked without it. Use another mirror.";
    return { tone: "warn", label: "Not checked", warning: ["warn", "This mirror lacks a change of members", detail] };
  }
  if (late && beacon.arrival?.isNext && silence() <= TOLERANCE && !stall) {
    const detail =
      "Your clock may be fast. If it is right, the beacon or this mirror is behind. Each round is verified.";
    return { tone: "warn", label: "Late", warning: ["warn", "Rounds are coming, but late by your clock", detail] };
  }
  if (trouble?.code === "unavailable" && (!schedule || (late && !cutOff))) {
    const detail = "Your connection may be down, or the mirror may be down or behind. This page keeps trying.";
    return { tone: "warn", label: "No answer", warning: ["warn", "This mirror is not giving new rounds", detail] };
  }
  if (!schedule || (next === 1 && !trouble && late)) return { tone: "busy", label: "Connecting" };
  if (stall && !late) {
    const title = stall.stopped
      ? "The members have stopped agreeing on new rounds"
      : "Agreement on new rounds is overdue";
    const detail =
      `This mirror reports that rounds will stop at about ${new Date(stall.endsAt).toLocaleTimeString()}, unless the ` +
      "operators mend it. Rounds that come until then are verified as usual. A draw just waits for its round.";
    return { tone: "bad", label: "About to stop", warning: ["bad", title, detail] };
  }
  if (late) {
    // No number in here: it would change, and be read aloud again, at every round of a backlog.
    const title = cutOff ? "The beacon is late, or this mirror has lost touch with it" : "The beacon is late";
    const detail =
      "The beacon stops rather than give a value that could be steered. A draw just waits for its round, and " +
      `stays fair. ${cutOff ? "Another mirror can tell you which it is." : "A clock that is fast causes this warning too."}` +
      (stall ? " This mirror also reports that the members are not agreeing on new rounds." : "");
    return { tone: "warn", label: "Late", warning: ["warn", title, detail] };
  }
  if (next === 1) return { tone: "busy", label: "Not started" };
  if (Date.parse(rounds[0].due) - Date.now() > schedule.genesis.period_ms + TOLERANCE) {
    const detail = "A round came before your clock says that it is due, so a draw’s countdown may be wrong.";
    return { tone: "warn", label: "Verified", warning: ["warn", "Your clock seems to be slow", detail] };
  }
  return { tone: "good", label: "Round verified in your browser" };
}

let shownWarning = "";
let paused = false;

/** Each change of the screen costs about as much as verifying a round. At over a second, a round on time comes first. */
const TICK = 1050;
let timer = 0;

function say(id: string, text: string): void {
  if (byId(id).textContent !== text) byId(id).textContent = text;
}

function tick(): void {
  clearTimeout(timer);
  timer = setTimeout(tick, TICK);
  const { tone, label, warning } = condition();
  byId("state").className = `pill ${tone}`;
  say("state", label);
  if (shownWarning !== String(warning)) fill(byId("warnings"), warning && notice(...warning));
  shownWarning = String(warning);

  const { schedule, rounds } = beacon;
  let text = paused ? "Paused" : "";
  if (schedule && !paused && (rounds[0] || Date.now() < dueAt(schedule, 1))) {
    const left = -overdue();
    if (left > 0) text = `${rounds[0] ? "Next" : "First"} round in ${duration(1000 * Math.ceil(left / 1000))}`;
    else text = left > -TOLERANCE ? "Next round is due now" : `Next round is ${duration(-left)} late`;
    const lasts = stall ? stall.endsAt - Date.now() : 0;
    if (lasts > 0 && left > -TOLERANCE) text = `Rounds stop in ${duration(lasts)}`;
  }
  say("countdown", text);
}

function drawBits(randomness: string): void {
  const paths = ["", ""];
  for (let i = 0; i < 256; i++) {
    const bit = (parseInt(randomness[i >> 2], 16) >> (3 - (i & 3))) & 1;
    paths[bit] += `M${4 * (i & 15) + 2} ${4 * (i >> 4) + 2}h0`;
  }
  byId("zeros").setAttribute("d", paths[0]);
  byId("ones").setAttribute("d", paths[1]);
}

const link = ({ round }: Round) => pageLink(number(round), `#round=${round}`);

function showRounds(): void {
  // The rounds hold still for a reader who is about to follow a link.
  const inUse = document.querySelector(".live a:is(:focus-visible, :active)");
  const [newest, ...earlier] = beacon.rounds;
  if (newest && (paused || inUse)) return;
  drawBits(newest?.randomness ?? "0".repeat(64));
  fill(byId("number"), newest ? link(newest) : "–");
  fill(byId("randomness"), ...(newest ? groups(newest.randomness) : []));
  const rows = earlier.map((round) =>
    el("li", link(round), el("span", new Date(round.due).toLocaleTimeString()), el("code", round.randomness)),
  );
  fill(byId("recent"), ...rows);
}

export function startLive(): void {
  on("news", showRounds);
  on("news", tick);
  byId("pause").onclick = () => {
    paused = !paused;
    byId("pause").textContent = paused ? "Resume" : "Pause";
    showRounds();
    tick();
  };
}
