# KB24: Strangers can spend a server's rate and places

**State:** open. **Found by:** a review. **Test:** `TestAStrangerCannotSpendAnotherNetworksShareOfTheRate`, for the rate

**How it shows.** One stranger can spend all of a member's `max-rate`, and the past is then refused to everybody. One with several networks can fill a mirror, which then closes streams of rank 2 and later.
39 networks leave a member's port room for two mirrors. All of this was read and calculated, and not measured (P21, P22, P30, P50).

**Cause.** The rate is one bucket for all networks. Places are shared by network, and nothing tells a stranger's many networks from a crowd.

**What is left to try.** Share the rate by network, as the queues are. Nothing has been tried.
