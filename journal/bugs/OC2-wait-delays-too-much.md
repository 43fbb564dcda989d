# OC2: The wait for a seller delayed results after an orderly reboot, and later sales too

**State:** fixed, and never released. **Found by:** a tester. **Test:** `TestABatchThatItsSellerEndedWaitsForNobody`, `TestClaimsThatAwaitTheirTurnHoldNoLaterSaleBack`, `TestATurnComesWellWithinTheWindow`, and the same three in `js/test/original.test.js`

| what was wrong | fix |
| --- | --- |
| A batch waited four blocks after a reboot, though its office had been closed and could sell no more. | When a batch ends, its twin's name gets `.last`. A batch with just that many draws waits for nobody. |
| A claim that awaited its turn counted among the two after which an office stops cutting. So tickets that were sold after the restart waited too. | Only claims that have been sent count. |
| The wait of at least 15 s could outlast a window, with blocks under 117 ms (calculated). | It is 64 blocks at most. |

[Copies of an office's folder](../copies-of-an-office.md#a-second-persons-trial) has the figures.
