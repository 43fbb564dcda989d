// The entry point in Node. The fetch of Node 20 throws outside any promise, and so ends the process, if a server closes
// its connection inside a trailer. So the client brings its own, with a pool of its own, since the parser is in there.
import { Agent, type Dispatcher, fetch as send } from "undici";
import { transport } from "./client/servers.js";

/** After a 421, fetch would repeat the request on a connection that nothing can close, and the program could not exit. */
function failing421(handler: Dispatcher.DispatchHandlers): Dispatcher.DispatchHandlers {
  const onHeaders = handler.onHeaders!.bind(handler);
  handler.onHeaders = (status, ...rest) => {
    if (status === 421) throw new Error("status 421");
    return onHeaders(status, ...rest);
  };
  return handler;
}

const dispatcher = new Agent().compose((dispatch) => (request, handler) => dispatch(request, failing421(handler)));
transport.fetch = (url, init) => send(url as string, { ...(init as object), dispatcher }) as Promise<never>;

export * from "./index.js";
