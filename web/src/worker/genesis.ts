// The page uses this too, so it holds none of the verifier.
import { download } from "../../../js/src/client/http.js";

export const downloadGenesis = (url: string) => download(fetch, { url, signal: new AbortController().signal }, 2 << 20);
