# AX5: Tests of the runbook's last step could fail on a busy machine

**State:** fixed. **Found by:** a tester. **Test:** `TestABackupOutlivesARenewalThatIsNotInForce`, `TestPlannedChanges`, `TestEmergencyChanges`

**How it showed.** On two overloaded cores, the first test failed once in two runs. It waited for a restored backup to open the sealed rounds, and none was left to open.

**Cause.** Its chain needed a block every 800 ms. On those cores, such a chain had no sealed round left at 45 looks of 122.

**Fix.** The test has blocks of 16 s and a lookahead of 80 s, and loses its machines only once rounds are sealed 30 s ahead. Its assertions are the same.

The other two waited for the doctor's leave, and then ran a step that asks the doctor again. An alarm in between would have failed them, though none came in 83 looks on the same cores.
They now repeat the step itself while its own doctor withholds leave. It must fail without leave, and succeed with it.
