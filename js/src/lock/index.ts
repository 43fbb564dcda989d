// Sealed bids and moves: files that nobody can open before a round, and anybody can afterwards. A lock reaches only one
// lookahead ahead, and rests on an assumption that nobody outside the project has reviewed. See docs/guides/games.md.
import { randomBytes } from "@noble/hashes/utils.js";
import { Decrypter, Encrypter, type Identity, type Recipient, Stanza } from "age-encryption";
import { chainOf, type Round, splitEpoch } from "../beacon/round.js";
import type { Seal } from "../beacon/seal.js";
import { concat, toHex } from "../bytes.js";
import type { CallOptions, Client } from "../client/client.js";
import { sleep } from "../client/http.js";
import { check, invalid, malformed, TallyglassError } from "../errors.js";
import { checkClock, checkSecret, deadline } from "../secrecy.js";
import { argumentsOf, hashLabel, type Target, unwrap, wrap } from "./wrap.js";

export { deadline } from "../secrecy.js";

/**
 * Encrypts contents to a round that is within the lookahead, and not past its deadline. Otherwise it fails as not-yet
 * or too-late. If the round is not sealed yet, it waits for that, which takes up to a block.
 * The label says whose file it is, and for what. The file shows the contents' length, so give all bids the same.
 */
export async function lock(
  client: Client,
  round: number,
  label: string,
  contents: Uint8Array | string,
  options?: CallOptions,
): Promise<Uint8Array> {
  if (typeof contents !== "string" && !(contents instanceof Uint8Array)) {
    throw new TypeError("the contents are a string or a Uint8Array");
  }
  const encrypter = new Encrypter();
  encrypter.addRecipient(await recipient(client, round, label, options));
  const file = await encrypter.encrypt(contents);
  checkClock(client.chain, round, Date.now()); // a large file takes seconds
  return file;
}

/** How often a seal that is about to come is asked for. */
const SEAL_PAUSE = 250;

async function awaitSeal(client: Client, round: number, options?: CallOptions): Promise<Seal> {
  const { chain } = client;
  for (const due = chain.due(round); ;) {
    try {
      return await client.seal(round, options);
    } catch (error) {
      if (!(error instanceof TallyglassError && error.is("not-yet"))) throw error;
      const refusal = (why: string) =>
        new TallyglassError("not-yet", `round ${round} is not sealed yet${why}`, error.failures);
      const reach = await client.lookahead(options); // a motion may have changed it
      if (+due - Date.now() > reach) {
        throw refusal(
          `: it is due at ${due.toISOString()}, and a lock reaches only about ${Math.round(reach / 1000)} s ahead`,
        );
      }
      if (+deadline(chain, round) - Date.now() < SEAL_PAUSE) {
        throw refusal(", and it is now too late for it; choose one later in its block");
      }
    }
    await sleep(SEAL_PAUSE, options?.signal);
  }
}

/** The same for an Encrypter of age-encryption, which takes streams. Give that no other recipient. */
export async function recipient(client: Client, round: number, label: string, options?: CallOptions) {
  const [{ chain }, labelHash] = [client, hashLabel(label)];
  await checkSecret(client, round, options);
  const seal = await awaitSeal(client, round, options);
  const { rounds_per_epoch: B, cap } = chain.info.genesis;
  const at = 2 * 96 * ((round - 1) % B);
  const v = splitEpoch(seal.epochs[Math.floor((round - 1) / B) % cap], B).vs.slice(at, at + 2 * 96);
  const target = { chain: chain.hash, round, v, labelHash };
  const wrapFileKey = (fileKey: Uint8Array) => {
    checkClock(chain, round, Date.now());
    return [new Stanza(argumentsOf(target), wrap(target, concat(randomBytes(16), fileKey)))];
  };
  return { wrapFileKey } satisfies Recipient;
}

/** Opens a file. Take the round and the label from the rules of the auction or game, and never from the file. */
export async function unlock(round: Round, label: string, file: Uint8Array): Promise<Uint8Array> {
  inspect(file).check(toHex(chainOf(round)), round.round, label);
  const decrypter = new Decrypter();
  decrypter.addIdentity(identity(round, label));
  return decrypter.decrypt(file).catch(() => {
    throw invalid("the locked file was altered or cut short, or was not made with this round's key");
  });
}

/** The same for a Decrypter. That gives a stream's start before it has checked the end, so act only on the whole. */
export function identity(round: Round, label: string): Identity {
  const chain = toHex(chainOf(round));
  const target: Target = { chain, round: round.round, v: round.proof.v, labelHash: hashLabel(label) };
  const isOurs = ({ args }: Stanza) => args.join(" ") === argumentsOf(target).join(" ");
  const unwrapFileKey = ([stanza, other]: Stanza[]) =>
    stanza && !other && isOurs(stanza) ? unwrap(target, round.proof.opening, stanza.body) : null;
  return { unwrapFileKey };
}

/** What a locked file says of itself. Only opening the file shows that it is true. */
export interface Header {
  readonly chain: string;
  readonly round: number;
  /** Refuses a file that is not for these. An auction can call it while the sender can still mend a mistake. */
  check(chain: string, round: number, label: string): void;
}

// A lock's header has one shape, which is narrower than age's. So no two libraries can differ on a file.
const B64 = "[A-Za-z0-9+/]";
const HEADER = new RegExp(
  "^age-encryption\\.org/v1\n-> tallyglass ([1-9][0-9]{0,14}) ([0-9a-f]{64}) ([0-9a-f]{64})\n" +
    `${B64}{64}\n${B64}{64}\n${B64}{43}\n--- ${B64}{43}\n`,
);
const MAX_HEADER = 512;

export function inspect(file: Uint8Array): Header {
  if (!(file instanceof Uint8Array)) throw new TypeError("a locked file is a Uint8Array");
  const fields = HEADER.exec(String.fromCharCode(...file.subarray(0, MAX_HEADER)));
  if (!fields) throw malformed("the file does not begin as a locked one does; it is binary, so never copy it as text");
  const own = { round: Number(fields[1]), chain: fields[2] };
  return {
    ...own,
    check(chain, round, label) {
      if (own.chain !== chain) throw new TallyglassError("wrong-chain", `the file is locked to chain ${own.chain}`);
      check(own.round === round, `the file is locked to round ${own.round}, not ${JSON.stringify(round)}`);
      check(fields[3] === hashLabel(label), "the file has another label, so it may be a copy of somebody else's");
    },
  };
}
