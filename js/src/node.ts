// The entry point in Node, where the client sends its requests itself.
import { transport } from "./client/servers.js";
import { Origin } from "./node/origin.js";

const origins = new Map<string, Origin>();

transport.fetch = (url, init) => {
  const { origin } = new URL(url as string);
  if (!origins.has(origin)) origins.set(origin, new Origin(new URL(origin)));
  return origins.get(origin)!.fetch(url as string, init!);
};

export * from "./index.js";
