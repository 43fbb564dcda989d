// What a server answers at /v1/stream: SPEC.md, section 10.

/**
 * Yields the text of a stream, piece by piece. roundOf(number) gives a round's JSON, or nothing while it is still to
 * come. pause() lets a moment pass, and throws once the reader has gone.
 */
export async function* streamOf(searchParams, period, roundOf, pause) {
  let next = Number(searchParams.get("from"));
  yield "retry: 1000\n\n";
  for (let left = Number(searchParams.get("count")); left > 0; left--) {
    const beatAt = Date.now() + (period * 5) / 4;
    while (!roundOf(next) && Date.now() < beatAt) await pause();
    const round = roundOf(next);
    yield round ? `id: ${next++}\ndata: ${round.trim()}\n\n` : ":\n\n";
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
