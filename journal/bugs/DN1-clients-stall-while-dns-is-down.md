# DN1: While DNS was down, clients stalled beside healthy mirrors

**State:** fixed. **Found by:** a tester. **Test:** `TestClientsMirrorsAndMembersReachAPeerWhileDNSIsDown`, `TestANameKeepsItsAddressesUntilANameServerSaysOtherwise`; their twins in `js/test/dial.test.js` and `js/test/node.test.js`

**How it showed.** 24 Go clients watched three mirrors, and the name server went silent. After 160 s all had missed rounds, and the worst had had none for 94 s.

**Cause.** A client closes and opens connections in its ordinary work, and each new one needed a look-up.

**Fix.** A name keeps its last addresses until a name server gives others, or says that it is gone. [Dialling](../dialling.md) has the options, the costs and the limits.
