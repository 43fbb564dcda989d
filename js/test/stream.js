// What a server answers at /v1/stream: SPEC.md, section 10.

export const GREETING = `retry: 1000\n\nevent: head\ndata: 9 ${"00".repeat(32)}\n\n`;

/** The event that a compact stream has for a round's JSON. */
export function copyOf(text) {
  const { round, proof } = JSON.parse(text);
  return `id: ${round}\ndata: ${proof.opening}\n\n`;
}

/**
 * Yields the text of a compact stream, piece by piece. roundOf(number) gives a round's JSON, or nothing while it is still
 * to come. pause() lets a moment pass, and throws once the reader has gone.
 */
export async function* streamOf(searchParams, period, roundOf, pause) {
  let next = Number(searchParams.get("from"));
  yield GREETING;
  for (let left = Number(searchParams.get("count")); left > 0; left--) {
    const repeatAt = Date.now() + (period * 9) / 8;
    while (!roundOf(next) && Date.now() < repeatAt) await pause();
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
