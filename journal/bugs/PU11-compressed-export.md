# PU11: `verify` called a compressed export invalid

**State:** fixed. **Found by:** a tester. **Test:** `TestAFileThatIsStoredCompressedIsRead`

**How it showed.** An object store sent each file with `Content-Encoding: gzip`, and `verify` ended with status 1.

**Cause.** Servers and tools ask for no compression, and took the encoded body for the file.

**Fix.** Such a body is decoded. The answer's limit holds both before and after.

**Cost.** An upstream can fill an answer's limit with fewer bytes of its own.

**What is left.** In the tester's script, `verify` now ends with status 2. So it no longer calls the export invalid, but it does not verify it yet.
