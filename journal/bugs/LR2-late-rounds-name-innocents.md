# LR2: The notes of late rounds blamed servers that had done nothing wrong

**State:** fixed before any release. **Found by:** a tester. **Test:** `TestAQuietMemberNamesNobody`, `TestAShortPauseIsNotLaidToTheUpstream`, `TestAMemberThatIsStillLinkingUpBlamesNobody`, `TestADiskThatHangsMakesNoShareMissing`

| how it showed | cause | fix |
| --- | --- | --- |
| A quiet member named healthy members as `last` or `missing`. | It gets most shares only once it asks, at 750 ms. | Its line says `quiet`, and names nobody. |
| A mirror that was paused until 0.9 s after a due time named its upstream. | The beat at 750 ms had overslept by under 200 ms, and by under a quarter of the wait. | A stall counts from 20 ms on, if the round would not have been late without it. |
| A member that started 150 ms before a due time counted a healthy member's share as missed. | That link was not up yet. | For 5 s after its start, it neither counts shares nor names anybody. |
| After a disk had hung for 200 rounds, every member had missed 72 shares. | Shares were noted up to 128 rounds beyond the newest that was served. | That counts from the newest that was checked. |
