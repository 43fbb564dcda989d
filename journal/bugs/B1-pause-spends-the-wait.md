# B1: A pause of the Go client let retired keys fool it

**State:** fixed. **Found by:** a tester. **Test:** `TestAPauseOfTheClientIsNoSilenceOfAnHonestServer`

**How it showed.** One mirror held a retired committee's keys, and the honest one was 60 ms away. `tallyglass get` was stopped for a second as it asked for
the lineages. It printed the forged round in 11 runs of 12, and never without the pause. Beside a mirror that only denied, a pause of 6 s made it call a
public round unpublished in 3 runs of 6.

**Cause.** As in [AT1](AT1-pause-spends-the-grace.md), the time that servers have ran on plain timers, which a pause uses up.

**Fix.** The wait for lineages, and the limit of every request, are counted in steps of 50 ms, so a pause of any length uses up one step. The limits on a
handshake are the transport's own, so a comparison that has failed over a long pause is made again at once.

**Cost.** A busy program gives silent servers longer.

**Not shown or mended.** By reading, a pause of over 5 s in the handshake of a plain read still makes that mirror count as silent for that read.

**Run.** The test fails without the fix. With real programs and pauses of 1 s and 11 s, over HTTP and HTTPS, none of 24 runs printed the forged round.
None of 6 denied the public one.
