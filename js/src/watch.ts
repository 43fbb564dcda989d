// tallyglass/watch: rounds alone, with the least that a browser must load and compute before the first.
import { BaseChain, type Chain } from "./beacon/chain.js";
import { warmUp } from "./beacon/curve.js";
import { BRIEF_PATH, paramsOfEither, trustedHash } from "./beacon/genesis.js";
import { preload } from "./beacon/mcl.js";
import { BaseClient, type CallOptions, type Client, genesisQuery } from "./client/client.js";
import { type ClientOptions, Servers } from "./client/servers.js";
import { inSlices, type Steps } from "./steps.js";

export type { Round } from "./beacon/round.js";
export { StaleError } from "./client/client.js";
export { TallyglassError } from "./errors.js";

/** The calls of a Client that give rounds. They verify just the same. */
export interface Watcher extends Pick<Client, "get" | "latest" | "wait" | "watch" | "due" | "roundAt"> {
  readonly chain: Pick<Chain, "hash" | "period" | "progress">;
}

/**
 * Fetches the brief genesis of the chain with this hash. That binds the members' keys, and leaves the proofs of those keys
 * to the members, who refuse to run a chain with a false one. Client.connect checks them too.
 */
export async function connect(
  hash: string,
  urls: readonly string[],
  options: ClientOptions & CallOptions = {},
): Promise<Watcher> {
  const trusted = trustedHash(hash);
  const servers = new Servers(trusted, urls, options);
  const asked = servers.ask(
    genesisQuery(BRIEF_PATH, (body) => readChain(body, trusted)),
    options.signal,
  );
  void startLibrary();
  return watcherOf(new BaseClient(await asked, servers, options));
}

/** A type would not keep JavaScript from the other calls, whose receipts would then hold a genesis without members. */
function watcherOf(client: BaseClient): Watcher {
  const { chain } = client;
  return {
    get: client.get.bind(client),
    latest: client.latest.bind(client),
    wait: client.wait.bind(client),
    watch: client.watch.bind(client),
    due: client.due.bind(client),
    roundAt: client.roundAt.bind(client),
    chain: {
      hash: chain.hash,
      period: chain.period,
      get progress() {
        return chain.progress;
      },
    },
  };
}

let started: Promise<void> | undefined;

// This work only saves time later. If it fails, the check that needs it does it again, and says what is wrong.
const ignore = () => {};

/** @internal */
export const startLibrary = () =>
  (started ??= preload()
    .then(() => inSlices(warmUp()))
    .catch(ignore));

/** @internal A chain without the checks of transcripts and shares. Its keys are decoded while the first round is on its way. */
export function readChain(document: Uint8Array, trusted: string): Chain {
  const chain = new BaseChain(paramsOfEither(document, trusted));
  startLibrary()
    .then(() => inSlices(decodeKeys(chain)))
    .catch(ignore);
  return chain as Chain;
}

/** So many keys take about 5 ms. */
const SLICE = 16;

function* decodeKeys({ lineage }: BaseChain): Steps<void> {
  for (const [i, key] of lineage.newest.keys.entries()) {
    if (i % SLICE === 0) yield;
    key.point();
  }
}
