# PR8: A parent domain's cookies shut the page

**State:** fixed. **Found by:** a tester. **Test:** `TestAParentDomainsCookiesShutNothing`, `TestAHeadIsReadWithoutWhatIsMeantForOthers`

**How it showed.** A browser with 3.8 KB of cookies got 431.

**Cause.** A request could have 4 KiB in all.

**Fix.** It may have 32 KiB, of which only the headers that are used are kept. [The journal](../fair-to-the-last-piece.md#a-head-is-read-without-what-is-meant-for-others) has the options.
