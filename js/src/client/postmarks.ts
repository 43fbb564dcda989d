// Getting a slip's postmark. No server's refusal is believed.
import type { Chain } from "../beacon/chain.js";
import { checkPostmark, type Slip, slipBytes } from "../beacon/postmark.js";
import { fromHex, toHex } from "../bytes.js";
import { malformed, type ServerFailure, TallyglassError } from "../errors.js";
import { anyHex, parse } from "../json.js";
import type { Handovers } from "./handovers.js";
import { MAX_ROUND, orAbort } from "./http.js";
import { isServers } from "./reads.js";
import type { Servers } from "./servers.js";

/** How long a server has before another is asked too. It must hear from a quorum, so a read's waves would be too quick. */
const PATIENCE = 700;

/** Over half of the servers say that the slip's key has used its round or its numbers. */
export class SlipUsed extends TallyglassError {}

/** Asks the servers in turn, for as long as any is left and the signal allows. */
export async function askForPostmark(
  { chain, servers, handovers }: { chain: Chain; servers: Servers; handovers: Handovers },
  slip: Slip,
  signature: Uint8Array,
  signal: AbortSignal,
): Promise<string> {
  const path = `/v1/postmarks?slip=${toHex(slipBytes(slip))}${toHex(signature)}`;
  const [unasked, failures, ended] = [servers.inOrder(), [] as ServerFailure[], new AbortController()];
  const running = new Set<number>();
  const attempt = async (mirror: number) => {
    const fields = parse(await servers.getter(mirror, ended.signal, { method: "POST" })(path, MAX_ROUND));
    if (!(fields instanceof Map)) throw malformed("the answer must be an object");
    const postmark = anyHex(fields.get("postmark") ?? null, "the postmark");
    await handovers.following(servers.getter(mirror, ended.signal), () =>
      checkPostmark(chain.lineage, slip, fromHex(postmark)),
    );
    servers.lines.noteWinner(
      mirror,
      [...running].filter((other) => other !== mirror),
    );
    return postmark;
  };
  let timer: ReturnType<typeof setTimeout> | undefined;
  const first = new Promise<string | undefined>((resolve, reject) => {
    const askNext = () => {
      clearTimeout(timer);
      const mirror = unasked.shift();
      if (mirror === undefined) return failures.length === running.size ? resolve(undefined) : undefined;
      running.add(mirror);
      timer = setTimeout(askNext, PATIENCE);
      attempt(mirror).then(resolve, (error) => {
        if (ended.signal.aborted || !isServers(error)) return reject(error);
        failures.push({ url: servers.urls[mirror], error });
        askNext();
      });
    };
    askNext();
  });
  try {
    const postmark = await orAbort(first, signal).catch((error) =>
      signal.aborted ? undefined : Promise.reject(error),
    );
    if (postmark) return postmark;
  } finally {
    clearTimeout(timer);
    ended.abort();
  }
  const isUsed = 2 * failures.filter(({ error }) => error.status === 409).length > servers.urls.length;
  const why = failures.map(({ url, error }) => `${url}: ${error.message}`).join("; ") || "no answer in time";
  const message = `cannot get a postmark for round ${slip.round}: ${why}`;
  throw new (isUsed ? SlipUsed : TallyglassError)("unavailable", message, failures);
}
