# AX1: A retired quorum's keys can give a round other bytes, though not another value

**State:** open. **Found by:** a tester. **Test:** expected to fail, `TestRetiredKeysCannotSwapARoundsCertificate`

**How it shows.** A server with a retired quorum's keys seals a true block of that committee's time again, with other certificates of the same headers. Beside a prompt honest server,
`tallyglass get` printed round 1 with such a certificate 16 times in 24, and never with the honest server alone. The value was right each time, since the headers fix it. But all clients should get the same bytes (P2).

**Cause.** Since [X8](X8-two-seals-of-one-block.md), clients compare only headers. Before that, this was a conflict, and so was the second seal that a resume can leave behind.

**Why it is open.** The two seals alone cannot tell a forger's from the members'. The first header of the next sealed block can, so a client would have to fetch and compare that block too, and then read the round again.
That was not built. X8's fix was kept, since without it a server that has no keys can stop a client for good after a resume, and with it no value or draw is wrong.
