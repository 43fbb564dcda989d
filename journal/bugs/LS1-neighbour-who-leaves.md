# LS1: Neighbours who leave with their leases stall a mirror's copies

**State:** open. **Found by:** a reviewer. **Test:** `TestANeighbourWhoLeavesHoldsUpNoCopy`

**How it showed.** Two addresses on the mirror's own subnet took 300 leases each, and then left. A third client got no new round.

**Cause.** The kernel keeps a datagram for an absent neighbour while it calls for that, which takes 3 s by default. It charges the datagram to the sender's socket.
All copies leave by one socket, which waits when its buffer is full. Clients behind a router cannot cause this, but a rack that dies beside a relay can.
By the code, it lasts until those leases end, within a minute, and clients go back to streams meanwhile. That was not played.

**What is left to try.** Copies for the mirror's own subnets could have their own socket and sender, which would spare all other clients.
To spare the neighbours too, the mirror would have to read the kernel's table of them, and skip those that are absent. A socket that never waits would drop copies in every large sweep.
