# XK2: A backup named the wrong chain, and could not be restored

**State:** fixed. **Found by:** a tester. **Test:** `TestABackupIsNotLabelledWithAChainOnWhichItsKeysHaveNoSeat`

**How it showed.** On a machine with two chains, `keys backup --keys DIR` saved one chain's renewed keys under the other's settings. `keys restore` on a new machine then refused it as another chain's (P97).

**Cause.** The fix of [OT7](OT7-restore-of-another-backup.md) labelled any renewed keys with the genesis at hand.

**Fix.** A backup gets a label only from a seat in that chain, or from the keys' own card.

**Cost.** Any other backup has none, and a restore only warns that it is not sure of the chain.
