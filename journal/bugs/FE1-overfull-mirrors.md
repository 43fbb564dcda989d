# FE1: At mirrors with too few places, a starting crowd of readers stays late for longer

**State:** fixed. **Found by:** a developer. **Test:** `TestOverfullMirrorsKeepClientsOnTime`

**How it showed.** In `lab/storm`, 40,000 clients that wait and read start together at the same eight mirrors, which have 18,000 places each where the default is 38,000.
All are on time after 13 to 33 s, for three seeds. The limit is 15 s, and the rules before [feeds](../feeds.md) took 12 to 15 s. With 60,000 places, the new rules take 9 s and the old took 12 to 20 s. The default keeps the limit too.

**Cause.** A mirror that is yet to be joined holds its rank. So a client whose third dial was answered first asked for its only stream at rank 2, for up to a minute. A full mirror closes that rank first.

**The fix.** A dial holds no rank against a stream that was dialled later. For eight seeds all are on time after 8.5 to 12.1 s, where three had just taken 23 to 31 s.
