// A client shuffles its servers. A test that must have the bad ones asked first undoes that with this.
import { Machine } from "../dist/client/feeds.js";

Math.random = () => 0.5;

/** Arranges URLs so that a new client asks them in the order given. */
export function inThisOrder(urls) {
  const { ranked } = new Machine({ mirrors: urls.length, period: 1, seed: 2 ** 31 });
  return urls.map((_, mirror) => urls[ranked.indexOf(mirror)]);
}
