# PU11: `verify` called a compressed export invalid

**State:** fixed. **Found by:** a tester. **Test:** `TestAFileThatIsStoredCompressedIsRead`

**How it showed.** An object store sent each file with `Content-Encoding: gzip`, and `verify` ended with status 1.

**Cause.** Servers and tools ask for no compression, and took the encoded body for the file.

**Fix.** Such a body is decoded. The answer's limit holds for what comes out, and a slightly larger one for what goes in.

**Cost.** An upstream can fill an answer's limit with fewer bytes of its own.

**Failed attempt.** The first fix gave both the same limit. `verify` knows a lineage's exact length, and gzip makes a short file longer, so it ended with "unexpected EOF". The tester's script now ends with status 0.
