# LR3: A member could hide its late shares by sending nonsense first

**State:** fixed before any release. **Found by:** a tester, by reading. **Test:** `TestNonsenseSentEarlyHidesNoLateShare`

**How it showed.** A member sent zeros for the next 64 rounds, and its real share 1.5 s late. The line said `last=[] missing=[]`.

**Cause.** The notes took any bytes for a share, and only the first counts. The machine drops what is no point, without blame, and takes the next.

**Fix.** Only a point of the curve is noted. The machine keeps such a share even if it is wrong, so its sender cannot end the wait later.
