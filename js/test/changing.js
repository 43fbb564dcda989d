// Servers of the chain "changing" of the vectors. Its committees begin at rounds 1, 9, 13 and 21.
import { Client } from "tallyglass";
import { answerOfLineage } from "./lineage.js";
import { inThisOrder } from "./order.js";
import { chainFor, handoversOf, text, vectors } from "./vectors.js";

export const input = (file, name) => vectors(file).find((c) => c.name === name).input;
export const knowing = (known) => chainFor({ chain: "changing", known, brief: true });
export const [info, hash, handovers] = [text("chains/changing"), knowing(0).hash, handoversOf("changing")];

export const documents = {
  "/v1/info": info,
  "/v1/rounds/1": input("round", "of a committee that has retired since"),
  "/v1/epochs/0/seal": input("seal", "of a committee that has retired since"),
  "/v1/rounds/6": input("round", "before a handover that is not known"),
  "/v1/rounds/9": input("round", "after renewals"),
  "/v1/rounds/13": input("round", "of a larger committee"),
  "/v1/rounds/13/transcript": input("transcript", "of a larger committee"),
  "/v1/epochs/2/seal": input("seal", "evidence of a renewed committee"),
  "/v1/epochs/4/seal": input("seal", "evidence of a larger committee"),
  "/v1/epochs/6/seal": input("seal", "of a committee that is not known"),
  "/v1/epochs/6/shares": input("shares", "of a larger committee"),
};

// The first committee's keys, kept after it retired, make these.
export const fork = JSON.parse(input("lineage", "a second successor")).handovers;
export const forged = {
  "/v1/rounds/9": input("round", "by a retired committee"),
  "/v1/epochs/4/seal": input("seal", "by a retired committee"),
};

// They also make these, of the committee's own time.
export const rewritten = {
  "/v1/rounds/1": input("round", "another value by a retired committee, for its own time"),
  "/v1/epochs/0/seal": input("seal", "other values by a retired committee, for its own time"),
};

/** A server has the pins of its own seals, and of the true ones if its lineage is true. */
const pinOf = (server) => (height) => {
  const path = `/v1/epochs/${2 * (height - 1)}/seal`;
  const seal = server.own?.[path] ?? (server.lineage[0] === handovers[0] ? documents[path] : undefined);
  const { pin = "", evidence = "" } = JSON.parse(seal ?? "{}");
  return pin + evidence;
};

/** Each server has a lineage, which it gives one handover at a time, and may have documents of its own. */
export function network(...servers) {
  const clock = { now: +knowing(0).due(30) };
  const asked = [];
  const fetch = async (address, { headers }) => {
    const { hostname, pathname, search, searchParams } = new URL(address);
    const [server, path] = [servers[hostname.slice(1)], pathname.replace(`/chains/${hash}`, "")];
    if (path.endsWith("/seal")) await server.beforeSeal?.(path);
    if (path !== "/v1/lineage") return new Response(server.own?.[path] ?? documents[path]);
    asked.push({ server: hostname, search, headers });
    await server.before?.();
    if (server.answer) return new Response(server.answer(searchParams));
    const pins = searchParams.get("heights")?.split(",").map(pinOf(server));
    if (pins) await server.beforeSeal?.();
    return Response.json({ ...JSON.parse(answerOfLineage(server.lineage, searchParams, 1)), pins });
  };
  const [urls, options] = [inThisOrder(servers.map((_, i) => `http://s${i}`)), { fetch, now: () => clock.now }];
  const client = (known, more) => new Client(knowing(known), urls, { ...options, ...more });
  return {
    client,
    connect: (more) => Client.connect(hash, urls, { ...options, ...more }),
    asked,
    clock,
    urls,
    options,
  };
}

/** What a server gives that holds the first block with other certificates. */
export function swapped() {
  const other = input("seal", "other pinned certificates of the same headers");
  const round = JSON.parse(documents["/v1/rounds/1"]);
  const { header, certificate } = round.proof;
  round.proof.certificate = JSON.parse(other).epochs[0].slice(header.length, header.length + certificate.length);
  return { "/v1/epochs/0/seal": other, "/v1/rounds/1": JSON.stringify(round) };
}
