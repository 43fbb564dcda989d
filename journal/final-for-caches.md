# When an answer is final for caches

**The problem.** Seals and shares were marked `immutable` as soon as they existed. But a resume can replace a block that nobody shows to it. The new block has other shares, and may pick
other certificates for the block before ([X8](bugs/X8-two-seals-of-one-block.md)). On four real members, after such a resume, the mirror refused none of that block's 10 rounds,
and the shipped nginx refused all 10, and would have done so for a year. Clients ask again when a seal does not fit ([AX2](bugs/AX2-seal-in-memory-keeps-rounds-out.md)), and got the cached one.

**The rule.** A block is *settled* once one of its rounds is out, since no resume may then replace it. Shares are final when their block is settled. A seal is final when the *next* block is.

| option | verdict |
| --- | --- |
| Tell operators to purge caches after a resume. | No. A browser's cache or a reader's own proxy is out of their reach. |
| A seal is final once its own rounds are out. | It passed the reproduction. But a seal also holds the next block's first header, and in a long halt that block is the tip, which a resume may replace. |
| A seal is final once the next block is sealed. | The reproduction loses blocks on every server, so a seal alone does not stop a resume. |
| A lifetime of a few seconds until then | It would spare the mirror, but adds a third policy and a timer. It can be added if seals ever show in a mirror's load. |
| Final once the next block is settled | Built. It is one comparison with the store's head. |

**The cost.** A cache passes every request for a live seal on to its mirror, which has it in memory. A waiting client makes one a minute, so 40,000 add about 670 reads a second to
the brief's 300,000 (calculated). Rounds and the whole past are cached as before.

**What was run.** `TestNoCacheKeepsWhatAResumeCanStillChange` fails without the change. The reproduction on real processes now reads all 10 rounds through nginx.

The head alone proved too little, and rounds needed a rule too ([SV1](bugs/SV1-replaced-seal-is-immutable.md)).
