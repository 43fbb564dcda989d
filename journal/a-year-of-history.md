# A year of history, measured

[Checking history](checking-history.md), [scattered reads](scattered-reads.md) and [the kept lineage](keeping-the-lineage.md) were each timed on days or weeks of rounds, and before their attacks changed them.
Do the figures hold on a year, with weights of 128 bits, and do time and memory grow no faster than the data?

This ran on an otherwise idle machine of 32 virtual EPYC cores. The chain had 120 members, 15,768,000 rounds and 1,459 handovers. The tool evicts files' pages, but not their names, and the host may have cached the disk.
Each figure is one run, and the old code was not run beside it.

    tallylab years --bin TALLYGLASS --dir Y --rows export --cores 32    # and so on, row by row
    lab/scripts/old-reads.sh Y/mirror 15768000 mirror relay

| work | cores | rounds | rounds a second | MiB |
| --- | --- | --- | --- | --- |
| `export`, growing to a quarter, a half and a year | 32 | 3.9, 3.9 and 7.8 million | 248,000; 191,000; 185,000 | 430; 445; 512 |
| `verify` | 1 | 122,880; 245,760 | 11,200; 12,100 | 85; 86 |
| | 32 | 3.9 and 7.9 million | 259,000; 273,000 | 527; 535 |
| a refill, from its start | 1 | 272,070; 533,220 | 6,700; 8,100 | 177; 181 |
| transcripts | 1 | 7,680; 15,360 | 768; 768 | 139; 183 |
| | 32 | 122,880, twice | 14,000; 15,400 | 1,161; 1,082 |
| shares | 1 | 3,840; 7,680 | 241; 232 | 174; 214 |
| | 32 | 122,880, twice | 4,900; 4,900 | 3,007; 2,939 |

A night took 1.4, 2.1 and 1.8 s on 32 cores at those three ages, with 7, 11 and 10 s of CPU. So it grows slowly, and five years should stay within a minute even on one core (calculated: about 30 s, by the slope from the first age to the last).
Doubling the rounds cost no speed. The audits' memory rose by a quarter to a third on these short runs, and only 4,096 blocks had dealer sets, so a long audit's memory is not shown.

| reads, on one core | a second | p50; p99 at that rate |
| --- | --- | --- |
| a mirror, cold and uniform | 9,800 | 25; 55 ms |
| a mirror, by Zipf | 17,300 | 14; 30 ms |
| a relay, by Zipf | 1,170 | 165; 678 ms |
| a relay, uniform | 528 | 472; 762 ms |

None of 915,679 answers was wrong or refused.

| a client's first round, after 7,199 handovers | new, one core | new, eight cores | kept, one core | kept, eight cores |
| --- | --- | --- | --- | --- |
| Go | 5.8 s | 2.1 s | 0.42 s | 0.46 s |
| TypeScript, with Node's start | 27 s | 13.8 s | 1.5 s | 0.89 s |

On eight cores TypeScript used 68 s of CPU, where one core needed 27. So its threads waste more than half of their work, and we have not found out how.

**The export, `verify` and Go's kept lineage meet their goals. The rest miss.** Only two misses have a roofline behind them: transcripts, while a second library confirms each guess, and a new TypeScript client on one core.

## Following the guide as a newcomer

Each command of [the guide](../docs/guides/history.md) was run as written against a fresh `tallyglass devnet` of 7 members, at `68920fde`, and so was that of [the regulator's guide](../docs/guides/regulator.md), which no test runs.

- **At once, three of the six commands before "Serve it" failed,** each with status 2. `export` said when its first tile would come, and `verify` that there was no export. `audit --to 100` said only `the seal of height 3: … status 404: "height 3, from epoch 24 on, is not sealed yet"`, which does not tell a newcomer that round 100 is still to come. That message is not mended. The guide warned of the wait only for `export`, and now names both.
- **After 269 s all passed,** as did serving the folder with Python and reading it back. `last proof` was the `sha256sum` of `get 120`. A changed byte in a tile gave status 1 and the file's name, and the next `export` fetched the file that had been moved away.
- **`--to` with today's date is refused,** since it means the end of the day. The guide now says so.
- **The regulator's command could not run before 2030,** because it asked for that year: "the claims here end at …, before the first time that was asked for". It now has no dates. It then listed the one draw as `valid`, from the mirror and from an export with `--claims`.
- The Python server in the guide listened on every address. It is now bound to 127.0.0.1, and was tried so.
