# XS1: A renewal that was carried out again made a member erase its keys

**State:** fixed. **Found by:** a tester. **Test:** `TestAChangeIsOrderedOnlyForItsOwnPlace`

**How it showed.** On real processes, a member had renewed its keys twice. Thieves of node keys alone certified its first renewal again, copied from the lineage. The member took that handover, erased its true keys, and stopped (P19).

**Cause.** The fix of [DR1](DR1-unsigned-handover-erases-keys.md) checked that a change was signed, and not what it was signed for.

**Fix.** `spec.Committee.CheckOrdered` also checks the chain, a renewal's version and term, and a motion's number and last round.

**Cost.** Those rules can now never be made stricter for history that exists.
