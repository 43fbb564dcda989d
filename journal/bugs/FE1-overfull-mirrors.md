# FE1: At mirrors with too few places, a starting crowd of readers stays late for longer

**State:** open. **Found by:** a developer. **Test,** expected to fail: `TestOverfullMirrorsKeepClientsOnTime`

**How it shows.** In `lab/storm`, 40,000 clients that wait and read start together at the same eight mirrors, which have 18,000 places each where the default is 38,000.
All are on time after 13 to 33 s, for three seeds. The limit is 15 s, and the rules before [feeds](../feeds.md) took 12 to 15 s. With 60,000 places, the new rules take 9 s and the old took 12 to 20 s. The default keeps the limit too.

**Cause.** Not found. Every client has its first round within 12 s, so some must lose their streams again, probably to connections for reads. The simulation's model of reads changed at the same time.
