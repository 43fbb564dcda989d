# KB9: Three hundred members under attack opened no round on 32 cores

**State:** open. **Found by:** the benchmark. **Test:** `TestThreeHundredMembersOutlastAnAttackOn32Cores`

    taskset -c 0-31 go test ./cmd/tallylab -run ThreeHundred -crowded -timeout 1h

**How it showed.** With 99 attackers, [no round ever opened](../three-hundred-members.md) (P95). Healthy runs had gaps of up to 5.3 s while the host took over a fifth of the cores' time, and of 2.1 s when it took none.

**Cause.** Each member had a tenth of a core, and the second block was not done when the attack began. With half a core each, on 76 machines, the longest gap was 4.3 s. [KB11](KB11-flood-slows-heights.md) shows how full cores make a slow height slower.

**What was tried.** Nothing, and a longer warm-up is the first thing to try. The test repeats the failed run's settings, but has not itself been played.
