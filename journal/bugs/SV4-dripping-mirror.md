# SV4: One mirror kept a relay from old rounds

**State:** fixed. **Found by:** a tester. **Test:** `TestARelaysPastOutlastsBadMirrorsAndReaders`

**How it showed.** The mirror that was asked first gave one true record for each request, 85 ms late. Old reads took 10 s and got 503, beside two good mirrors.

**Cause.** Any answer with a record made its server the first to be asked again. The next try also began anew.

**Fix.** After a short answer the next server is asked first, and only for what is lacking.

**Cost.** None. Each such mirror can still cost one read 200 ms.
