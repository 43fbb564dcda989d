// What a server answers at /v1/stream: SPEC.md, section 10.

export const headOf = (sealed, committee) => `event: head\ndata: ${sealed} ${committee}\n\n`;
export const GREETING = `retry: 1000\n\n${headOf(9, "00".repeat(32))}`;

/** The events that an endless stream has for a seal. */
export function piecesOf(height, { epochs, pin, evidence }) {
  const parts = Buffer.from(epochs.join("") + pin + evidence, "hex")
    .toString("base64")
    .match(/.{1,448}/g);
  return parts.map((part, i) => `event: seal\ndata: ${height} ${i} ${parts.length} ${part}\n\n`);
}

/** The event that a compact stream has for a round's JSON. */
export function copyOf(text) {
  const { round, proof } = JSON.parse(text);
  return `id: ${round}\ndata: ${proof.opening}\n\n`;
}

/**
 * Yields the text of a compact stream, piece by piece. roundOf(number) gives a round's JSON, or nothing while it is still
 * to come. pause() lets a moment pass, and throws once the reader has gone. An endless stream also brings what `chain`
 * has: the seal(height) of blocks of so many `rounds`, if that exists yet, and the hash of its newest committee().
 */
export async function* streamOf(searchParams, period, roundOf, pause, chain) {
  let next = Number(searchParams.get("from"));
  const isEndless = searchParams.has("seals");
  const heightOf = (round) => Math.ceil(round / chain.rounds);
  let [height, told] = [chain && heightOf(next)];
  function* news(ahead) {
    if (!isEndless || !chain) return;
    if (told !== chain.committee()) yield headOf(height + 7, (told = chain.committee()));
    for (; height <= heightOf(next) + ahead && chain.seal(height); height++)
      yield piecesOf(height, chain.seal(height)).join("");
  }
  yield isEndless && chain ? "retry: 1000\n\n" : GREETING;
  for (let left = isEndless ? Infinity : Number(searchParams.get("count")); left > 0; left--) {
    const repeatAt = Date.now() + (period * 9) / 8;
    while (!roundOf(next) && Date.now() < repeatAt) {
      yield* news(2);
      await pause();
    }
    yield* news(1);
    if (roundOf(next)) next++;
    const round = next > 1 && roundOf(next - 1);
    yield round ? copyOf(round) : ":\n\n";
  }
}

/** An answer of fetch, whose body comes in pieces. Like a real one, it fails when the request is aborted. */
export function responseOf(pieces, signal) {
  const start = (body) => signal.addEventListener("abort", () => body.error(signal.reason));
  const pull = async (body) => {
    const { done, value } = await pieces.next();
    if (done) body.close();
    else body.enqueue(Buffer.from(value));
  };
  return new Response(new ReadableStream({ start, pull }));
}

export const tick = (signal) => new Promise((resolve) => setTimeout(resolve, 10)).then(() => signal.throwIfAborted());
