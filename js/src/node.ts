// The entry point in Node, where the client sends its requests itself, and has threads check a long lineage.
import { createHash } from "node:crypto";
import { certifier } from "./beacon/certificates.js";
import { native } from "./bytes.js";
import { transport } from "./client/servers.js";
import { Origin } from "./node/origin.js";
import { allSignedInThreads } from "./node/threads.js";

const origins = new Map<string, Origin>();

transport.fetch = (url, init) => {
  const { origin } = new URL(url as string);
  if (!origins.has(origin)) origins.set(origin, new Origin(new URL(origin)));
  return origins.get(origin)!.fetch(url as string, init!);
};

native.sha256 = (bytes) => createHash("sha256").update(bytes).digest();
Object.assign(certifier, { most: 1024, allSigned: allSignedInThreads });

export * from "./index.js";
