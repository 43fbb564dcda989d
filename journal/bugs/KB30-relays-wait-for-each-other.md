# KB30: Two relays that listed each other waited for each other's past

**State:** fixed. **Found by:** a review. **Test:** `TestARelayLinksARetiredCommitteesPastWithoutAMajority`

**How it showed.** By reading. Where each needed the other for a majority, each one's hearing of an old seal waited for the other's.

**Fix.** That of [RC2](RC2-relay-has-no-past.md), by which one mirror that has the past is enough.

**Cost.** Such a read can take 1.5 s more. If nobody has the records, the 503 can take 10 s.

**Not a bug.** The review also noted that a relay forgets a contradiction at a restart. It forgets the contradicted history with it, and then needs a majority or its pin, as any new relay does.
