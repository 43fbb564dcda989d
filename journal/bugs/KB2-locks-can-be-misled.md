# KB2: A sender whose only mirror has retired keys locks its file to them

**State:** open. **Found by:** a review. **Test:** `TestTheOnlyMirrorGetsNoBidWithRetiredKeys`, which is expected to fail

**How it shows.** The mirror hides a handover, and forges a seal with the keys of the committee that retired. It reads at once what is locked to that.

**Why no fix is possible.** Take two worlds: in one that committee is still in office and the mirror is honest, and in the other it has retired and the mirror has its keys. A sender who knows only the chain's hash and that mirror
gets the same bytes in both, at the same times. So it locks in both or in neither. Only knowledge from elsewhere tells them apart, and the libraries use what they have: they wait for a majority of a longer list
(`TestOneMirrorWithRetiredKeysGetsNoBid`), and go by any later committee that they know. Refusing a list of one would stop every sender who runs their own mirror, and a thief can offer two names.

Two other limits of locks were reviewed with it. Both need more faults than the beacon is promised to bear.

- **In a halt, colluders may read a file first.** Honest members release their shares when the round is due. If too few are up to open it, their shares and the colluders' may still be enough. No member can know beforehand
  whether the others will follow, so no rule of release avoids that. It is after the deadline, when no more files are taken.
- **If every server has lost a sealed block, its files stay shut.** The key was only in that block's shares. Any second way to open a file would open it early too. The sender still has the contents.
