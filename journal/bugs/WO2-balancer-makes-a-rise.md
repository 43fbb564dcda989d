# WO2: Two restored mirrors behind one address looked like a rise

**State:** fixed. **Found by:** a tester. **Test:** `TestAMirrorThatIsNoGuestEndsNoWait`, `TestEveryGuestMustAnswer`

**How it showed** (two runs of two). A listed mirror's only upstream was a balancer over two mirrors. Those were restored with three members of four, from snapshots a block apart.
The listed mirror had gone down 8 blocks earlier. It vouched for the old disks, and a round got two values (P1). With equal snapshots it did not.

**Cause.** A mirror passed on the height in its folder as its word. Two of those in turn, such as 15 and 16, are the rise that [YG1](YG1-stale-word-lifts-the-guard.md)'s fix waits for.

**Fix.** A mirror now gives those that follow it what a member does: in `Tallyglass-Decided`, only what it has followed since its start. So no disk holds a word. The saved height is only for members.
A word also counts only if it is the greatest so far from that address. The tester's script now gives one value (one run).

| option that lost, by reasoning | why |
| --- | --- |
| Send a number for each run of a server, and count only a rise within one | Every restart of an upstream would lose a block, which is [WO3](WO3-first-block-is-never-followed.md). |
| Only keep the greatest word | A first answer of 15 and then 16 still rises. |

**Cost.** One more header in a mirror's answer to `held`.

**What is left** (read, and not run). A mirror that was cut off, and never restarted, keeps its word. Behind one address with a restored one, that can look like a single rise.

**Since then,** [guests](../guests.md) have replaced the rule above. The stale mirror is no guest, and the absent one is awaited. No clock and no upstream's word is read.
