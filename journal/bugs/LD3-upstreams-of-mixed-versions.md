# LD3: A mirror with upstreams of mixed versions was thought never to serve the latest round

**State:** not a bug. **Found by:** a review. **Test:** none, since it takes the binaries of two releases.

**What was run.** Four members of commit `4b12f14` ran as real processes, with an old and a new mirror. Three more mirrors followed those: a new one on both, a new one on the old one alone, and an old one on both.
The members were stopped, and the new mirror on both was restarted in the halt. Then two members were upgraded, and later a third. Last, an empty new mirror followed one new and one old member.
Every mirror served the members' latest round whenever a quorum ran. Without a quorum all gave 503, as the members did.

**Where the suspicion holds.** Servers of the earlier commit `023d439` refuse `latest?held=true`, which a mirror needs from one upstream after its start ([S1](S1-one-word.md)).
In the same play with that commit, a new mirror gave 503 for `latest` until one of its upstreams was both new and caught up, and served it from then on.
That is why the changelog says to upgrade upstreams before the mirrors that follow them.
