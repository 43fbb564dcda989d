# RC2: With half of its list down, a relay had no past

**State:** fixed. **Found by:** two testers. **Test:** `TestARelayLinksARetiredCommitteesPastWithoutAMajority`

**How it showed.** After any renewal, a relay with one mirror of two dead gave 503 for older rounds, even those that it had served before. The other tester's name for it is SV7.

**Cause.** A retired committee's seal needed a majority, each time that its tile was fetched.

**Fix** (`internal/mirror/anchors.go`). If the hearing fails, or takes 1.5 s, the relay reads the seals from the nearest confirmed block down to that one, and follows their hashes. One good mirror is enough for that, and no key can forge it.
It remembers one confirmed hash in each 256 heights that it has passed, so it goes no long way twice.

Two other ways were refused. To go on if nobody contradicts, as clients do, would let retired keys forge the past. And a handover's header is no anchor, since a hearing confirms the committee that it names, and retired keys can name that in another header.

**Cost.** None while a majority answers. Without one, the first read of a distant round fetches all the seals between. A request gives that 10 s, and then gets 503. The next goes on from there. That was not timed on years of history.
