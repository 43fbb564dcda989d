// SPEC.md, section 3.
import { fromHex, hash, hashLong, toHex, u16, u64, utf8 } from "../bytes.js";
import { check, TallyglassError } from "../errors.js";
import { array, type Document, hex, int, object, parse, quote, string } from "../json.js";
import { checkNames, encodeSeat, keysOf, type Member, memberShape, type Seat } from "./member.js";

export interface Genesis {
  readonly genesis_unix_ms: number;
  readonly period_ms: number;
  readonly rounds_per_epoch: number;
  readonly cap: number;
  readonly lookahead_ms: number;
  readonly timeout_ms: number;
  readonly blocks_per_term: number;
  readonly form: string;
  readonly members: readonly Member[];
}

/** The genesis file, and the body of /v1/info. */
export interface Info {
  readonly chain: string;
  readonly genesis: Genesis;
}

/** The body of /v1/info?brief=true. In place of the members it has their certificate keys, and the hash of their seats. */
interface BriefInfo {
  readonly chain: string;
  readonly settings: Omit<Genesis, "members">;
  readonly certificate_keys: readonly string[];
  readonly members: string;
}

const settings = {
  genesis_unix_ms: int,
  period_ms: int,
  rounds_per_epoch: int,
  cap: int,
  lookahead_ms: int,
  timeout_ms: int,
  blocks_per_term: int,
  form: string,
};

export const infoShape = object<Info>({
  chain: hex(32),
  genesis: object<Genesis>({ ...settings, members: array(memberShape) }),
});

const briefShape = object<BriefInfo>({
  chain: hex(32),
  settings: object(settings),
  certificate_keys: array(hex(96)),
  members: hex(32),
});

export const BRIEF_PATH = "/v1/info?brief=true";

/** Holds a genesis to a hash, whether it is brief or not. A server of static files gives the whole for either. */
export function paramsOfEither(document: Document, trusted: string): Params {
  const value = parse(document);
  if (!(value instanceof Map && value.has("settings"))) return new Params(infoShape(value, "info"), trusted);
  const brief = briefShape(value, "info");
  return new Params({ chain: brief.chain, genesis: { ...brief.settings, members: [] } }, trusted, brief);
}

/** The last millisecond of the year 9999. */
export const END = 253402300799999;
const YEAR = 31622400000;
const FORMS = ["mixed", "raw"];

/** The form that documents give a hash, from one that a person may have pasted. */
export function trustedHash(text: string, what = "chain"): string {
  const tidy = typeof text === "string" ? text.trim().toLowerCase() : "";
  if (!/^[0-9a-f]{64}$/.test(tidy)) throw new TypeError(`a ${what} hash is 64 hexadecimal digits`);
  return tidy;
}

export const faultsOf = (n: number) => Math.floor((n - 1) / 3);

/** Steps 1 to 3, which every later committee must pass too. */
export function checkSettings(g: Genesis, n = g.members.length): void {
  const most = n - 2 * faultsOf(n);
  check(n >= 4 && n <= 1024, "a committee has 4 to 1024 members");
  check(g.rounds_per_epoch >= 1 && g.rounds_per_epoch <= most, `rounds_per_epoch must be 1 to ${most}`);
  check(g.cap >= 1 && g.cap <= 1024, "cap must be 1 to 1024");
  check(g.genesis_unix_ms <= END, "the genesis is after the year 9999");
  for (const key of ["period_ms", "lookahead_ms", "timeout_ms"] as const) {
    check(g[key] >= 1 && g[key] <= YEAR, `${key} must be from 1 ms to 366 days`);
  }
  check(g.blocks_per_term >= 1 && g.blocks_per_term <= 2 ** 40, "blocks_per_term must be 1 to 2^40");
  check(FORMS.includes(g.form), `the form ${quote(g.form)} is unknown`);
}

/** The hash of a committee. `rest` covers all but its certificate keys. */
export const committeeHash = (before: Uint8Array, since: number, keys: Uint8Array[], rest: Uint8Array) =>
  toHex(hash("committee", before, u64(since), hashLong("certificate-keys", ...keys), rest));

/** What never changes on a chain: a genesis that has the trusted hash, and what follows from it. */
export class Params {
  readonly genesis: Genesis;
  readonly B: number;
  readonly depth: number;
  readonly chain: Uint8Array;
  /** The first committee's members, their certificate keys, and its hash. A brief genesis gives no members. */
  readonly founders: readonly Seat[];
  readonly certificateKeys: readonly Uint8Array[];
  readonly firstCommittee: string;

  /** Makes the cheap checks, the hash among them, so that a forged genesis costs no curve arithmetic. */
  constructor(
    readonly info: Info,
    trusted: string,
    brief?: BriefInfo,
  ) {
    const g = (this.genesis = info.genesis);
    this.B = g.rounds_per_epoch;
    this.depth = 32 - Math.clz32(this.B - 1);
    this.founders = g.members.map((member) => ({ ...member, term: 0, level: 0 }));

    checkSettings(g, brief?.certificate_keys.length);
    checkNames(g.members);
    const keys = brief?.certificate_keys ?? g.members.flatMap(keysOf);
    check(new Set(keys).size === keys.length, "a key is used twice");

    const certificateKeys = (brief?.certificate_keys ?? g.members.map((m) => m.certificate_key)).map((key) =>
      fromHex(key),
    );
    this.certificateKeys = certificateKeys;
    const members = brief
      ? fromHex(brief.members)
      : hash("members", u16(g.members.length), ...this.founders.map(encodeSeat));
    this.firstCommittee = committeeHash(new Uint8Array(32), 0, certificateKeys, members);
    const times = [g.genesis_unix_ms, g.period_ms, g.rounds_per_epoch, g.cap, g.lookahead_ms, g.timeout_ms];
    this.chain = hash("chain", fromHex(this.firstCommittee), ...[...times, g.blocks_per_term].map(u64), utf8(g.form));
    check(toHex(this.chain) === info.chain, "the genesis does not have the hash that it claims");
    if (info.chain !== trusted) throw new TallyglassError("wrong-chain", `it is of another chain, ${info.chain}`);
  }

  due(round: number): number {
    return this.genesis.genesis_unix_ms + round * this.genesis.period_ms;
  }

  epochOf(round: number): number {
    return Math.floor((round - 1) / this.B);
  }

  get roundsPerBlock(): number {
    return this.genesis.cap * this.B;
  }

  /** A tile has the fewest whole blocks that hold 120 rounds. */
  get roundsPerTile(): number {
    return Math.ceil(120 / this.roundsPerBlock) * this.roundsPerBlock;
  }

  /** The last round that is due before the year 10000. */
  get lastRound(): number {
    return Math.floor((END - this.genesis.genesis_unix_ms) / this.genesis.period_ms);
  }
}
