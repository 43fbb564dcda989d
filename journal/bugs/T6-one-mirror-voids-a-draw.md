# T6: One hostile mirror made a draw void in TypeScript

**State:** fixed. **Found by:** a tester. **Test:** `registers as soon beside servers that never end an answer as beside ones that refuse at once`, `sends the same claim once a block to every server, and believes none of them`

**How it showed.** The first of three mirrors sent known handovers one at a time, and slowly. `register` ended as `void`, though the other two were well.

**The cause.** `Registry.settle` asked one server at a time, and sent the claim only after that server had answered. It is W4 and W6 in TypeScript.

**The fix.** Each server has two loops of its own. One sends the claim once a block, and the other looks the draw up, in turn with the other servers.
No loop waits for another, so no limit on a server's turn is needed. A first attempt had such a limit, of 45 s, but 39 hostile mirrors could still have kept the result from the caller for half an hour.

**The cost.** Each mirror gets one request a block for each claim that is waiting. These requests do not share the two places of reads, so many draws that are awaited at once open more connections.

The second test replaces one that expected the claim at one server a block. Both fail on 023d439. The tester's case passes over real sockets, and so does its control.

A second tester registered draws beside a mirror that answered 421, and all were registered.
