# UC2b: When datagrams stopped, a distant Go client had over 5 s without a round

**State:** fixed in part. **Found by:** a tester. **Test:** `TestADistantClientThatLosesItsDatagramsKeepsThePromise`; `TestAVeryDistantClientThatLosesItsDatagramsKeepsThePromise` is expected to fail

**How it showed.** A firewall began to drop UDP. With round trips of 100 to 300 ms, gaps reached 6.3 s (P30, P101).

**Causes.** With an ask open, the client set no timer for the moment at which a lease fell silent, and noticed up to 2 s late. It gave each ask 250 ms and about two round trips.
And it relied on a lease that it could not renew, until that ran out.

**Fix.** It wakes at that moment. An ask gets 250 ms or one round trip, whichever is longer, and the first mirror is asked as soon as the round is overdue. A lease gives way to a stream after seven asks in vain,
and replaces one only if its last ask was granted. In the tester's script, the longest of 15 gaps is now 4.0 s.

**Cost.** A round that is 0.6 s late costs one ask from each client, which used to come at 0.75 s.

**What is left.** A new stream takes four or five round trips, so at distances much over 300 ms the gap still passes 5 s.

**Failed attempts,** both in `lab/storm`. Dialling after one ask made needless handshakes at distant mirrors. Asking the first mirror once a round was 0.3 s late made a million clients wait 5.2 s.
