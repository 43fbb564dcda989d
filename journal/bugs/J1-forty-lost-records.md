# J1: 40 records that are lost in one vote stop agreement until somebody resumes

**State:** not a bug. **Found by:** a review. **Test:** `TestEveryRecordIsLost`

**What was admitted.** If 40 members lose their signing records during one vote, the rest are one short of a quorum, and an operator must resume.

**Why no design can do better.** That is one fault more than the 39 that the beacon promises to outlast. A block may have been decided by the 40, by 39 colluders and by two others. If those two are slow,
nobody can tell them from colluders that are silent, and all who do answer can say that nothing was decided. So whatever lets one of the 40 vote again by itself can give two values. The halt loses no round,
`status` names it, and the test follows its advice until the chain goes on.

The second half of the admission was that colluders can keep the rest from ever returning. That is [M4](M4-shunned-member.md). Nothing was changed or newly shown here.

A second tester checked this verdict by reading, and agrees.
