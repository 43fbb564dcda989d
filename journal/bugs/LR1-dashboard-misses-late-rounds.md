# LR1: The dashboard and the alerts missed late rounds

**State:** fixed. **Found by:** a tester. **Test:** `TestALateRoundIsNamed`, `TestALateRoundShowsThoughTheNextIsQuick`, and the cases of `TallyglassLateRounds` in `deploy/prometheus/alerts_test.yml`

**How it showed.** Three rounds came 1.8 s late while the dashboard showed 8 ms. Nor did any panel or log name the two members who made 20 other rounds 0.8 s late.

**Cause.** The only measure was a gauge of the newest round's lag. A scrape every 10 s sees one round in five, and the alert took the median of those.

**Fix.** Every round is counted in a histogram, and a late one is logged with its phase and with who was last. The gauge stays, since only it shows a halt while that lasts.
[The decision](../where-the-time-goes.md) has the design, and a run with a real Prometheus.
