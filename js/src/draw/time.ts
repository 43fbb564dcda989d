// When a draw is to be, as an organiser writes it.
import { check, invalid } from "../errors.js";
import { quote } from "../json.js";

const DAY = 86_400_000;

/** Reads a delay such as 10m, 48h, 7d or 1d12h, as milliseconds. A day is 24 hours. */
export function parseDelay(text: string): number {
  const parts = /^(?:(\d{1,4})d)?(?:(\d{1,6})h)?(?:(\d{1,6})m)?(?:(\d{1,6})s)?$/.exec(text);
  check(parts && text !== "", `write a delay such as 10m, 48h, 7d or 1d12h, not ${quote(text)}`);
  return [DAY, 3_600_000, 60_000, 1000].reduce((sum, unit, i) => sum + unit * Number(parts[i + 1] ?? 0), 0);
}

const TIME_AND_ZONE =
  /^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d)(:\d\d(?:\.\d{1,3})?)? ?(Z|UTC|[+-](?:[01]\d|2[0-3]):[0-5]\d|[A-Z]\w+\/[\w/+-]+)$/;

/**
 * Reads a time with its zone, such as "2030-01-31 19:00 Europe/Berlin" or "2030-01-31T18:00:00Z". It refuses a time
 * that the clocks skip or show twice, and names such as CST, which mean several zones.
 */
export function parseTime(text: string): Date {
  const parts = TIME_AND_ZONE.exec(text);
  check(parts, `write a time with its zone, such as "2030-01-31 19:00 Europe/Berlin", not ${quote(text)}`);
  const [, day, clock, seconds = ":00", zone] = parts;
  const local = `${day}T${clock}${seconds}`;
  const wall = new Date(`${local}Z`);
  check(wall.toJSON()?.startsWith(local), `no calendar has the time ${quote(text)}`);
  if (!zone.includes("/")) return zone === "UTC" ? wall : new Date(local + zone);

  const offsets = offsetsOf(local, zone);
  check(offsets.length > 0, `${quote(text)} never comes, because the clocks go forward past it; choose another time`);
  const choices = `write ${local}${offsets[0]} for the first, or ${local}${offsets[1]} for the second`;
  check(offsets.length === 1, `${quote(text)} comes twice, because the clocks go back; ${choices}`);
  return new Date(local + offsets[0]);
}

/** The offsets at which a zone's clocks show a time such as 2030-10-27T02:30, in the order in which they come. */
export function offsetsOf(local: string, zone: string): string[] {
  const [offsetAt, wall] = [offsetsIn(zone), Date.parse(`${local}Z`)];
  const nearby = new Set([offsetAt(wall - DAY), offsetAt(wall + DAY)]);
  return [...nearby].filter((offset) => offsetAt(Date.parse(local + offset)) === offset);
}

/** A zone's offset at any time, such as "+02:00". */
function offsetsIn(timeZone: string): (time: number) => string {
  let format: Intl.DateTimeFormat;
  try {
    format = new Intl.DateTimeFormat("en", { timeZone, timeZoneName: "longOffset" });
  } catch {
    throw invalid(`there is no time zone ${quote(timeZone)}; name one such as America/New_York`);
  }
  return (time) => /GMT([+-]\d\d:\d\d)/.exec(format.format(time))?.[1] ?? "+00:00";
}
