# DR2: Colluders made one hearing fetch 2.4 GB

**State:** fixed. **Found by:** a review. **Test:** `TestAPeerCannotMakeHearingsReadTheLineageAgainAndAgain`, `TestAnUpstreamCannotMakeHearingsReadTheLineageAgainAndAgain`

**How it showed.** In a unit test at 120 members with 120 handovers, 39 colluders with no stolen key had one hearing make 4,680 calls for 2,455 MB. Mirrors had it too.

**Cause.** There were two. A known handover was told by its header alone, so its changes, lists and certificate could be padded. And any source could have itself read from the genesis, one handover a page, in every hearing.

**Fix.** Both rules are in `fetch.Hearings`, which members, mirrors and relays share.

- A known handover must say what the held one does, in as many bytes (`spec.Handover.IsCopyOf`). The review had named changes and lists. The certificate could hold 64 KB as well.
- Pages that end before the newest handover are charged, from a request's second on. Each buys a rest of a second, and of another for each 8 KB. A source that has not rested is read no further than that second page.

| option that lost | why |
| --- | --- |
| Demand full pages | It would make the size of a page a rule between releases, and a full true lineage could still be sent in every hearing. |
| One read from the genesis an hour | One lost packet would keep a fooled member from an honest peer's proof for an hour. |
| Leave an overdrawn source out of hearings | An honest upstream that is a moment behind at a handover is read from the genesis too. It would then be unheard just when it is needed. |

**Cost.** An honest source whose proof of a fork lies beyond its second page may have to rest before it can repeat it: about 100 s after 600 renewals (calculated).
A hostile source can still answer each of a request's few calls with junk of the largest size. No account pays for that, but it no longer grows with the lineage, and [DR3](DR3-hearings-at-will.md) bounds the hearings.
