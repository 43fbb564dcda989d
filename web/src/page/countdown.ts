// The wait for a registered draw's round.
import { byId } from "./dom.js";
import { counted } from "./words.js";

/** How overdue a round may be, in milliseconds, before the reader is told. */
const TOLERANCE = 4000;

let timer = 0;

function clock(milliseconds: number): string {
  const seconds = Math.ceil(milliseconds / 1000);
  const days = Math.floor(seconds / 86_400);
  return `${days > 0 ? `${counted(days, "day")}, ` : ""}${new Date(1000 * seconds).toISOString().slice(11, 19)}`;
}

/** Counts down to a time, or hides the clock if there is none. */
export function countDownTo(due?: number): void {
  clearInterval(timer);
  byId("wait").hidden = due === undefined;
  if (due === undefined) return;
  const tick = () => {
    const left = due - Date.now();
    const overdue = left < -TOLERANCE ? "This mirror has not given its round yet. The result stays fixed." : "Drawing…";
    byId("wait-label").textContent = left > 0 ? "The draw is in" : overdue;
    byId("wait-clock").textContent = clock(Math.max(0, left));
  };
  tick();
  timer = setInterval(tick, 200);
}
