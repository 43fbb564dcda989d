// SPEC.md, section 11: one handover, apart from its place in the lineage.
import { equal, fromHex, hash } from "../bytes.js";
import { check, malformed } from "../errors.js";
import { anyHex, array, type Document, int, object, parse } from "../json.js";
import { readChanges } from "./changes.js";
import { CertificateKey, Committee } from "./committee.js";
import { committeeHash } from "./genesis.js";
import { HEADER_SIZE, readHeader } from "./header.js";
import { isIncreasing } from "./member.js";
import { Reader } from "./reader.js";

export const MAX_HANDOVER = 627_224;

export function readHandover(text: string) {
  if (text.length > 2 * MAX_HANDOVER) throw malformed("a handover is too long");
  const reader = new Reader(fromHex(text), "a handover");
  const fields = {
    header: readHeader(reader.bytes(HEADER_SIZE)),
    certificate: reader.bytes(reader.u16()),
    going: reader.list(() => reader.u16()),
    // Keys are copied, since they outlive the rest.
    coming: reader.list(() => ({ number: reader.u16(), key: new CertificateKey(reader.bytes(96).slice()) })),
    changesHash: reader.bytes(32),
  };
  const brief = text.slice(0, 2 * reader.at);
  const changes = reader.bytes(reader.left);
  return { ...fields, text, brief, changes, requests: changes.length > 0 ? readChanges(changes) : undefined };
}

export type Handover = ReturnType<typeof readHandover>;

const answerShape = object<{ handovers: readonly string[]; total?: number; pins?: readonly string[] }>(
  { handovers: array(anyHex), total: int, pins: array(anyHex) },
  ["total", "pins"],
);

/** Reads a body of /v1/lineage. Its handovers are still to be read. A server that names no total may have any number. */
export const readAnswer = (document: Document) => ({ total: Infinity, ...answerShape(parse(document), "lineage") });

/** The committee that a handover brings in. These are the checks that need only hashing: steps 2 to 6, but for the certificate. */
export function successorOf(old: Committee, { header, going, coming, changesHash, changes }: Handover): Committee {
  const { params } = old;
  check(header.next !== header.committee, "the handover names no new committee");
  check(header.epoch < params.epochOf(params.lastRound + 1), "the handover is after the last round");

  check(isIncreasing([...going, old.n]), "the keys that go are out of order, or not the committee's");
  const keys = old.keys.filter((_, i) => !going.includes(i));
  check(isIncreasing(coming.map(({ number }) => number)), "the keys that come are out of order");
  const seen = new Set(old.keys.map(({ hex }) => hex));
  for (const { number, key } of coming) {
    check(!seen.has(key.hex), "a key that comes is not new");
    check(number <= keys.length, "a key that comes has a number beyond the list");
    seen.add(key.hex);
    keys.splice(number, 0, key);
  }
  check(keys.length >= 4 && keys.length <= 1024, "a committee has 4 to 1024 members");

  const [since, encoded] = [header.epoch + 1, keys.map(({ bytes }) => bytes)];
  const named = header.next === committeeHash(fromHex(old.hash), since, encoded, changesHash);
  check(named, "the handover's keys and changes are not those that its header names");
  check(changes.length === 0 || equal(hash("changes", changes), changesHash), "the changes are not the handover's");
  return new Committee(params, old.number + 1, since, header.next, keys);
}
