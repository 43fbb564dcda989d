// The entry point in Node. The fetch of Node 20 throws outside any promise, and so ends the process, if a server closes
// its connection inside a trailer. So the client brings its own, with a pool of its own, since the parser is in there.
import { Agent, fetch as send } from "undici";
import { transport } from "./client/servers.js";

const dispatcher = new Agent();
transport.fetch = (url, init) => send(url as string, { ...(init as object), dispatcher }) as Promise<never>;

export * from "./index.js";
