// A client shuffles its servers. A test that must have the bad ones asked first undoes that with this.
import { Machine } from "../dist/client/follow.js";

Math.random = () => 0.5;

/** Arranges URLs so that a new client asks them in the order given. */
export function inThisOrder(urls) {
  const machine = new Machine({ mirrors: urls.length, period: 1, seed: 2 ** 31 });
  const [tried, arranged] = [[], []];
  for (const url of urls) {
    tried.push(machine.step(0, { kind: "read", tried }).actions[0].mirror);
    arranged[tried.at(-1)] = url;
  }
  return arranged;
}
