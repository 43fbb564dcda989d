# YL4: Reads took the connections that were made for a stream

**State:** fixed. **Found by:** CI. **Test:** `TestOverloadedMirrorsGetFewHandshakes`

**How it showed.** Beside slow reads, a round came 200 ms late in 6 runs of 2,040. It did in none of 978 before the last change for [TG2](TG2-client-keeps-a-replaced-seal.md), which moved the ends of streams' requests.

**Cause.** One rule said both when a waiting stream is worth a handshake, and when it goes before the reads. It counts from the last dial, so a stream was no longer urgent once its new connection had come, and a read took that.
Two traces each showed four such dials in a row.

**Fix.** A stream's turn counts from when it began to wait. The test then passed 4,937 times of 4,937.

**Cost.** A read can wait for one more connection. TypeScript does not manage its connections.
