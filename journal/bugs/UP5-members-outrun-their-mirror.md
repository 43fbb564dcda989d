# UP5: Restored members voted while their only mirror was catching up

**State:** fixed. **Found by:** a tester. **Test:** `TestAMirrorThatIsCatchingUpHasNotAnswered`

**How it showed.** Three real members of four returned on snapshots. Their one `restore-from` mirror started with them on an empty disk, and pinned a mirror that had every block. It held the true chain within 2 s, but they had voted by then, and rounds got second values (P1). That showed in 2 plain runs of 6, and in 4 of 5 with the pin paused briefly.

**Cause.** [XK1](XK1-empty-mirror-lifts-the-guard.md) let a mirror that says "catching up" count as having answered, since "nobody is then left to hear". But that mirror has yet to hear its own upstreams.

**Fix.** Such a mirror has not answered. The member still copies what it has, and asks again. Waiting 20 s more would only have made the race longer.

**An attempt that failed.** We first made no exception, since a mirror catches up from members that do not vote yet. But members with no round never say that there is none, so a real chain that started late never began. The rule now holds only once the member knows of a seal.

**Replayed** with a mirror and with a relay: no round got a second value, and all went on along the true chain.

**Cost.** A listed mirror that never catches up, as when its pin and half of its upstreams are dead, counts like a dead one.
`TestAQuorumOnOldDisksAsksItsMirrorBeforeItVotes` failed for that reason. Its "mirror" was a cut-off member, which says "catching up" for ever, so it demanded the very vote that forks here. That stand-in now answers as a mirror that has caught up. The test's checks and limits are unchanged.

**What is left.** Snapshots from before the chain's first seal can still outrun a mirror that is catching up. After that fork, members that moved on to the true chain went on serving their false rounds, and only logged that a seal names another. No test shows either, and both take [M1](M1-old-disk-fork.md) first.
