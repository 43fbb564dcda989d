// GAMES.md, section 2.
import { edKey, edVerify } from "../beacon/curve.js";
import { chainOf, type Round } from "../beacon/round.js";
import { fromHex, hash, toHex, u64, utf8 } from "../bytes.js";
import { check, invalid, malformed, TallyglassError } from "../errors.js";
import { type Document, hex, int, type Json, object, parse, string } from "../json.js";
import { labelBytes } from "../label.js";
import { Source, text } from "./source.js";

/** A server's signed word on a match's terms, its round and its secret. JSON.stringify gives what is sent. */
export interface Commitment {
  readonly chain: string;
  readonly round: number;
  readonly server: string;
  readonly name: string;
  readonly terms: string;
  readonly secret_hash: string;
  readonly signature: string;
}

const MAX_SIZE = 16_384;

/** @internal */
export const commitmentShape = object<Commitment>({
  chain: hex(32),
  round: int,
  server: hex(32),
  name: string,
  terms: string,
  secret_hash: hex(32),
  signature: hex(64),
});

/** @internal */
export function parseSmall(document: Document): Json {
  const bytes = typeof document === "string" && document.length <= MAX_SIZE ? utf8(document) : document;
  if (bytes?.length > MAX_SIZE) throw malformed(`a commitment has at most ${MAX_SIZE} bytes`);
  return parse(document);
}

/** Reads a commitment, and checks its signature. Only Match.accept shows that it came in time. */
export const parseCommitment = (document: Document): Commitment =>
  checkCommitment(commitmentShape(parseSmall(document), "commitment"));

/** @internal */
export function checkCommitment(c: Commitment): Commitment {
  check(c.round >= 1 && Number.isSafeInteger(c.round), `there is no round ${c.round}`);
  let id: string;
  try {
    id = commitmentId(c);
  } catch (error) {
    throw invalid((error as Error).message); // its texts are the server's fault, and not the caller's
  }
  const key = edKey(fromHex(c.server), "the server's key");
  check(edVerify(key, fromHex(id), fromHex(c.signature)), "the commitment's server has not signed it");
  return c;
}

/** The hash of all that a commitment says. Players are in the same match only if they have the same ID. */
export function commitmentId(c: Omit<Commitment, "signature">): string {
  const texts = [labelBytes("match's name", c.name), labelBytes("text of terms", c.terms)].map(text);
  return toHex(hash("match", fromHex(c.chain), u64(c.round), fromHex(c.server), fromHex(c.secret_hash), ...texts));
}

/** @internal */
export const hashOf = (secret: string) => toHex(hash("match-secret", fromHex(hex(32)(secret, "the secret"))));

/** @internal */
export function sourceOf(c: Commitment, round: Round, secret: string): Source {
  if (toHex(chainOf(round)) !== c.chain) throw new TallyglassError("wrong-chain", `the match is on chain ${c.chain}`);
  if (round.round !== c.round) throw new TypeError(`the match is dealt from round ${c.round}, not ${round.round}`);
  check(hashOf(secret) === c.secret_hash, "the secret is not the one that the server committed to");
  return new Source(hash("match-key", fromHex(commitmentId(c)), fromHex(secret), fromHex(round.randomness)));
}
