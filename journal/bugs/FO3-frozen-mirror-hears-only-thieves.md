# FO3: A mirror whose clock froze is fooled if only thieves answer

**State:** open. **Found by:** a review. **Test:** `TestAFrozenClockFoolsNoMirrorWhoseHonestUpstreamIsSilent`

**How it shows.** A mirror's machine is frozen while its committee retires, and a quorum of those keys leaks. It wakes with its clock unmoved, and no honest upstream answers within 0.75 s.
It then serves the thieves' rounds, until its pin or a majority contradicts it. This is what [FO2](FO2-frozen-clock-holds-no-hearing.md) left. Its test used to pass when the harm happened.

**Cause.** A mirror that is on time takes an uncontested block from one upstream.

**Why no fix keeps P22.** A running mirror must go on when 39 of its 40 upstreams die. It sees the same bytes and the same clocks as a frozen one whose 39 honest upstreams are out of reach.

**What was not built.** A mirror with 79 upstreams could demand a majority or its pin for every block, and still outlast 39 faults. That would close this case for such lists alone. One unpinned upstream would no longer keep such a mirror going.
