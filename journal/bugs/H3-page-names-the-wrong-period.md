# H3: The page named the wrong period for a registration after a motion

**State:** fixed. **Found by:** a tester. **Test:** `the soonest closing time goes by the lookahead that the newest motion has set`

**How it showed.** A motion lengthened the lookahead from 4 s to 100 s. An organiser came back within the period that the page had named, and the draw was void.

**Cause.** The page, `soonestClosing` and the TypeScript client's pace of registering all took the lookahead from the genesis. Go had been mended in [G10](G10-lookahead.md).

**Fix.** They share `lookaheadOf`, which goes by the newest motion. The page draws its waiting cards again when the changes come. It costs nothing.
Until a mirror has given the changes, the times are still those of the last lookahead that is known, and no page can foresee a motion that is yet to be carried.

**Run.** The test fails on cf67b38. It covers the shared rule, and not the page's card. In Chromium, with real members and the motion, the page named a period that ends 96 s sooner, and an organiser who came back 15 s before its end had the draw registered.
