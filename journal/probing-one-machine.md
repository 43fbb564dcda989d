# Probing one machine: what sets the lag, and the return after a crash

Under the brief's load, lag p99 was near 190 ms, and clients needed over 10 s to return after all mirrors had crashed. Our guess for the first was the eight copies that each client gets of a round.
**That guess was wrong: the reads and the busy mirrors set the lag.** For the second, new rules for dialling brought 4.7 to 6.8 s.

Figures are measured unless they are called calculated. *Released* is e9cccf82. It and a prototype had throwaway probes, which wrote times to files, and `perf` sampled the cores.
[The servers' own notes](where-the-time-goes.md) have since taken the probes' place. The machines were idle virtual ones of 32 cores, whose host took up to 12%.

    tallylab bench --members 120 --uplink none --lookahead 166s --warmup 14s --read-warmup 4s --rounds 12 \
        --mirrors 24 --rate 300000 --waiters 40000 --shipped --clients 8 --faults crash

The prototype lets *one copy* or *two copies* come, and rests the other streams. Its clients take surplus TLS hellos back, and the load was changed to do the same.

## A healthy round
Released had a lag p99 of 192 ms. **The calculated limit is about 57:** a round needs 12 ms to reach a mirror's disk, and by the profiles a copy costs the mirror 21 µs and the waiter 15, which for 40,000 is 45 ms of 32 cores.
No core is then left for reads. Each costs its two ends about 60 µs, so their rush of 545,000 a second would need 33 cores by itself.

A cell has the ms until half, 90% and the last had finished, in the median of twelve rounds.

|phase|released|one copy|released, no reads|
|---|---|---|---|
|first member has it|12|14|7|
|all members (most are quiet, and off the path)|231/250/270|231/252/268|221/233/242|
|mirrors have it|16/21/28|18/25/33|8/9/10|
|checked and synced|25/41/57|29/44/59|12/19/25|
|first rank written|71/142/207|86/156/261|50/76/101|
|all written|768/936/991|387/421/440|462/508/517|
|waiters have verified|62/126/255|69/126/258|44/75/114|

For released, these are the cores that were computing, sending and doing other kernel work. After the comma come the threads that waited for a core.

|ms|members|mirrors|load's readers|load's waiters|192 real clients|
|---|---|---|---|---|---|
|0–100|1.2/0.3/0.7, 16|5.1/7.5/1.8, 31|1.9/2.3/1.2, 5|4.1/0.3/2.7, 34|1.8/0/0.1, 13|
|100–500|1.2/0.2/0.6, 25|5.1/8.0/2.2, 39|2.3/2.6/1.3, 8|3.7/0.2/2.5, 42|0.6/0/0.1, 9|
|500–2,000|0.5/0/0.2, 5|5.1/5.1/2.1, 18|2.8/3.4/1.7, 2|1.4/0/1.8, 13|0.1/0/0.1, 1|

The disk never took over 0.1 core. With its waits for a core, a mirror's sync took 6, 20 and 59 ms.

**The last were the busy ones,** in all eight rounds that we examined. A busy mirror has 5,560 first copies for four threads, and the others 1,130 for two.
A mirror's thread got a core for a third of the time that it wanted one, and after the first 50 ms the mirror's own reads shared that.

## A crash of all mirrors
Times are seconds after the kill, and the mirrors are started again at 1 s. The calculated limit is about 1 s after that, as 43,000 resumed handshakes come to 26 core-seconds.

|phase|released's best run|one copy's best run|
|---|---|---|
|all dead|0.9|1.1|
|listening|1.8/2.1/2.3|1.2/1.2/1.3|
|serving|2.7/3.3/3.9|1.5/1.6/1.8|
|caught up|3.2/3.7/4.3|2.0/2.2/2.4|
|waiters have a round|5.1/8.5/11.1|3.5/5.1/6.5|
|handshakes within 10 s|121,000|58,000|

The cores are given as above.

|released, s|members|mirrors|readers|waiters|
|---|---|---|---|---|
|0–1|0.9/0.2/1.1, 33|0/0/8.1, 0|0.9/0.1/1.2, 6|2.8/0/10.7, 44|
|1–4|0.8/0.2/0.8, 22|8.2/0.3/2.6, 36|1.0/0.1/1.0, 4|7.3/0.8/6.7, 46|
|4–10|0.6/0.1/0.4, 16|9.1/1.1/4.0, 37|0.8/0.2/0.4, 3|8.9/1.0/3.3, 44|

The first second goes on closing sockets. **Each mirror then checked every member's key proofs, and did so twice.** With that left out, half were on time in 0.9 s, where they had needed 2.2.
The last waiters stood in line behind other clients' surplus hellos. The mirrors dropped 276,000 hellos, and only 44% of the handshakes resumed a session.

## Every run
None had a wrong answer. *Back* is from the restart until every waiter was on time. A run with ‡ had five healthy rounds, and any other twelve. Runs that share a letter were made in turns.

|variant|host took, %|lag p50/p99|median round's read p99|back, s|reads lost, millions|
|---|---|---|---|---|---|
|released|0.2|62/192|668|||
|released‡|0|59/207|557|10.0|2.9|
|released, a|11.4|98/348|never|over 27|7.0|
|released, a|4.7|77/246|811|22.1|5.4|
|released, a|2.5|72/227|827|12.7|4.3|
|**one copy, a**|2.3|71/190|356|5.4|0.8|
|**one copy, a**|5.8|75/205|373|6.8|1.3|
|**one copy, a**|8.8|84/246|492|6.0|1.2|
|released‡, b|0.4; 0|64/182; 57/158|532; 430||0|
|**one copy**‡, b|0.4; 0.1|62/166; 68/199|244; 287||0|
|**two copies**|0|65/197|317|4.7|0|
|eight copies, crash rules, quick restart‡|3.4|74/240|680|6.7|1.1|
|quick restart alone‡|0|63/219|516|12.3|3.6|
|released, other faults first|11.9|99/340|never|21.9|12.4|
|first draft, likewise: one; two|1.3; 2.9|69/199; 80/248|371; 530|20.0; 18.3|4.6; 4.8|
|second draft, alternating head starts|6.1; 1.7|81/219; 69/172|500; 332|5.5; 5.4|1.1; 1.0|
|*Other loads:* no reads, released; one copy|0.1|44/100; 47/102||||
|stubs (`floor`)|3.0|43/213|1,786|||
|released with `--leases`|0|median round's p99 99||2.9|0|

The row of leases flatters, because that crowd has no sockets and never dials. When the prototype's runs ended, under half of its resting streams had rejoined.
In runs b, the mirrors used 9.8 cores with one copy, and otherwise 11.5 and 10.7. Giving rank 0 a head start of 150 ms, and not 50, won 11 of 12 pairs of rounds, by a median of 16 ms at p99.

Runs b also had two faults. A cell has the p99 and the slowest lag of the round that was struck.

|fault|released|one copy|
|---|---|---|
|a busy mirror hangs|283/410; 262/397|211/299; 209/320|
|**the round is 400 ms late for all,** and wakes every standby|680/926; 713/827|704/1,098; 680/983|

With the first draft, that late round had 819 and 1,475. We tried no other delay.

## What a handshake costs
This is bare `crypto/tls` on loopback, in µs at the server and at the client, as medians of three runs. Mirrors already refused ML-KEM, and their session tickets already outlasted a restart.

|kind|full|resumed|
|---|---|---|
|**P-256 with an ECDSA certificate, as today**|329/416|276/339|
|X25519|350/447|313/369|
|ML-KEM hybrid|482/639|415/542|
|Ed25519 certificate|312/387||
|RSA-2048 certificate|1,476/397||
|TLS 1.2|315/425|147/194|
|no TLS|63/82||

## The prototype in `lab/storm`
The scenarios were not changed, and released passes them all. These are the prototype's failures.

|scenario|one copy|two copies|
|---|---|---|
|`long-halt` must cost no more than health: streams|1.74 cores against 0.40|1.74 against 0.61|
|the same on leases|0.68 against 0.59|0.68 against 0.61|
|`halt` on leases: 0.5 s|0.92 s|passes|
|a death at full mirrors: 0.3 s|2.18 s|passes|

Released costs 1.73 cores in that halt, and 1.86 in health. The last two rows failed with 1 and 2 seeds of 20. Released failed them with 0 and 4, and by less.
When 39 of 40 mirrors withhold, the longest lag is 0.49 s, against 0.50. A hung mirror costs 0.13 s with one copy, and 0.10 with two or eight.

## What failed
- **One copy broke the client's tests.** It handed out rounds under a replaced certificate (`TestAClientThatIsFollowingGivesNoReplacedSeal`), and failed `TestStreamsCloseWhenNobodyWaits`.
- **One copy or two broke more.** After an outage the client opened six connections, of three allowed. Rounds in `TestWatchHasNoGaps` were up to 2.75 s late, of 1 s allowed. A handshake that never ends once cost 4.2 s, of 3 allowed. The transcripts were not renewed.
- **Standbys without a connection** failed 47 of 61 scenarios, in a rough version, and a client waited 7.2 s when 39 of 40 withheld.
- **The first draft only dialled one mirror at a time.** Its search still came to all eight.
- **Racing new streams at rank 0** gave a busy mirror no relief, in one small pair of runs.

Standbys on leases were never built.

## Ranking the hellos gained nothing
Three rules alone brought everybody back in 5.1 to 5.7 s, with the client's tests passing: a mirror checks its genesis once, clients take surplus hellos back, and they rejoin slowly.
On top of those, each dial named its rank by ALPN, and mirrors served low ranks first. *Unranked* mirrors ignored the names. *Stagger* puts 150 ms between refused dials, and adds the late search with no feed.
The load ran the same rules, without hearings. Ranked and unranked runs took turns, the host took up to 1%, and no answer was wrong.

|variant|back, s|reads lost, millions|
|---|---|---|
|**unranked**|5.1; 5.7; 5.7|0.17; 0.24; 0.12|
|ranked|5.5; 6.7; 5.8|0.29; 0.83; 0.02|
|unranked, stagger|6.5; 5.6; 5.5|0.89; 0.44; 0.71|
|ranked, stagger|5.8; 7.2; 5.5|0.93; 0.56; 0.35|

The mirrors did obey the ranks. Yet every run had 50,000 to 57,000 handshakes in 10 s, and 148,000 to 215,000 dropped hellos, with stagger or without. We did not find out why.

The tests of `client`, `internal/httpd` and `lab/storm` passed unchanged. `TestWatchHasNoGaps` and the hung handshake passed 900 times, but with stagger the former failed twice in 900.
Three other tests failed: the transcripts were stale, [YP1](bugs/YP1-waves-outrun-the-pauses.md) no longer showed, and the architecture page lacked the new package.

The healthy rounds of these runs went through three head starts for rank 0, in an order that was not balanced. Lag is in ms.

|head start|rounds|lag p99, median (range)|
|---|---|---|
|50 ms|24|181 (133–252)|
|150 ms|18|157 (121–186)|
|150 ms, with a thread for 200 copies|24|148 (117–188)|
