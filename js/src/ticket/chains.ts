// The one setting that names the beacon and its chain for draws.
import { type CallOptions, Client } from "../client/client.js";
import { type Answer, find } from "../draw/find.js";
import { filled } from "../draw/plan.js";
import { malformed } from "../errors.js";
import { type Document, hex, object, parse, string } from "../json.js";
import { parseCode } from "../registry/code.js";
import { codeOn } from "./parts.js";

interface Entry {
  readonly chain: string;
  readonly urls: readonly string[];
}

type Options = Omit<NonNullable<Parameters<typeof Client.connect>[2]>, "signal">;

const entryShape = object<Entry>({ chain: hex(32), urls: filled(string) });
const fileShape = object<{ beacon?: Entry; draws?: Entry }>({ beacon: entryShape, draws: entryShape }, [
  "beacon",
  "draws",
]);

/** The chains that one set of operators runs. It connects to each when that is first needed. */
export class Chains {
  readonly #entries: Entry[];
  readonly #options: Options;
  readonly #clients = new Map<Entry, Client>();

  /** Take the file from a source that you trust, since its hashes are all the trust there is. */
  constructor(file: Document, options: Options = {}) {
    const { beacon, draws } = fileShape(parse(file), "the file of chains");
    this.#entries = [draws, beacon].filter((entry) => !!entry);
    this.#options = options;
    if (this.#entries.length === 0) throw malformed('the file of chains has neither "beacon" nor "draws"');
  }

  /** A client of the chain on which to sell postmarked tickets. One for draws seals its rounds too late. */
  async forPostmarks({ signal }: CallOptions = {}): Promise<Client> {
    return this.#connect(this.#entries.at(-1)!, signal);
  }

  /** A client of the chain on which to register new draws. */
  async forDraws({ signal }: CallOptions = {}): Promise<Client> {
    return this.#connect(this.#entries[0], signal);
  }

  /** A client of the chain that a ticket's code names. */
  async forTicket(code: string, { signal }: CallOptions = {}): Promise<Client> {
    const entry = this.#entries.find(({ chain }) => chain.startsWith(parseCode(code).chain)) ?? this.#entries[0];
    codeOn(entry.chain, code);
    return this.#connect(entry, signal);
  }

  /** Looks a draw's ID up on every chain, since an ID names none. It is void only if each of them has said so. */
  async find(id: string, { signal }: CallOptions = {}): Promise<Answer & { readonly client: Client }> {
    const asked = this.#entries.map(async (entry) => {
      const client = await this.#connect(entry, signal);
      return { ...(await find(client, id, { signal })), client };
    });
    const claimed = asked.map((one) => one.then((answer) => (answer.stamp.claim ? answer : Promise.reject(answer))));
    return Promise.any(claimed).catch(async () => {
      const answers = await Promise.all(asked);
      const pending = answers.filter((answer) => answer.status === "pending");
      return pending.sort((a, b) => +a.asOf - +b.asOf)[0] ?? answers[0];
    });
  }

  async #connect(entry: Entry, signal?: AbortSignal): Promise<Client> {
    const options = { ...this.#options, signal };
    const client = this.#clients.get(entry) ?? (await Client.connect(entry.chain, entry.urls, options));
    if (!this.#clients.has(entry)) this.#clients.set(entry, client);
    return this.#clients.get(entry)!;
  }
}
