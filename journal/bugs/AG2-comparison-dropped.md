# AG2: A first wait dropped a slow mirror from the comparison of lineages

**State:** fixed. **Found by:** a tester. **Test:** `TestASlowHandshakeDoesNotCancelTheComparison`

**How it showed.** A forger with retired keys and an honest mirror were listed, and the honest one's handshake took 1 s. Five seconds after a first `Wait`
for a past round, 3 of 3 Go clients still gave the forged round. After a first `Get`, all had stopped.

**Cause.** After half a second, a first `Wait` withdrew its request for the lineage from the two mirrors that it would follow, since their streams ask too.
But a wait for a past round is a read, and opens no stream. So that mirror was not heard until the next comparison, an hour later.

**Fix.** The request is left to the streams only if the wait begins with them. It costs nothing.

**Run.** The test fails without the fix. With real programs, none of 3 clients gave the forged round after those five seconds. The first answer can still be
forged, which is the open part of [G3](G3-retired-keys.md).

A second tester found that a mirror which the comparison has missed in any other way was still left out for an hour ([B2](B2-lineage-asked-after-an-hour.md)).
