# KB31: A release that has dropped the protocol in force would start

**State:** not a bug. **Found by:** a review. **Test:** `TestAMemberThatIsBehindSaysSoAndSendsWhatItCan`

**How it showed.** It was read in [the journal](../upgrades.md), and has never shown.

**Cause.** No release has dropped a protocol, so no chain can put this one in that state.

**Fix.** None. A member whose release is too old runs on by design: it says so, and still sends its shares, which a refusal would take from the margin. The first release that drops a protocol must weigh the same.

**Cost.** None.

**Still untried.** The Dockerfile has never been built, and the units have never run under systemd.
