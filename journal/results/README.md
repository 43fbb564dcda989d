This folder holds the data of [version 1's bias run](../version-1/bias.md), of 100,000 rounds at 120 members.
`bias-120.bits` has the chosen bit of every round, and `bias-120/` has the genesis and four transcripts that anybody can verify
with a build of version 1. The genesis has had another format since members can change.
[The results](../../docs/RESULTS.md) describe later commits, and [the journal](../README.md) has the history.

[`dieharder/`](dieharder/README.md) has every line of the statistical tests of the draws' generator.

[`machines.md`](machines.md) has the measurements that need several machines: five regions, large crowds, and 240 and 500 members.

[`fetching.md`](fetching.md) has how fast mirrors and members fetch the past, over slow and long links.

[`delivery.md`](delivery.md) has the lag and the cost on one machine, compared with older versions and with the floor.

[`speed.md`](speed.md) compares version 3 with version 2 and with the floor, on one machine.

[`upstreams.md`](upstreams.md) has the lag behind a mirror with 40 upstreams, in health and with 39 of them failing.

[`typescript.md`](typescript.md) has the TypeScript client under faults of mirrors, in Node and in two browsers.

[`storms.md`](storms.md) has 40,000 real clients under faults, and mirrors under floods and overload.

[`draws.md`](draws.md) has how the registration of draws stood up to faults, colluders and floods.

[`promises.md`](promises.md) has what the promise check and the outside checker found, with faults, changes of members and registered draws.

[`siege.md`](siege.md) has one member of 120 under every known attack at once, on the machine that the guide asks for.
