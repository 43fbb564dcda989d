# YG3: A mirror's folder that was filled from restored members let them fork

**State:** fixed. **Found by:** a tester. **Test:** `TestAMirrorHasAnotherIDAfterRestoreHasRefilledIt`, `TestAStoreKeepsItsIDOnlyWhileItForgetsNothing`

**How it showed.** Four members returned on snapshots, and both of their mirrors were emptied, as in [WL1](WL1-every-listed-mirror-emptied.md). But one mirror's folder was first filled from those members with `restore`.
The members voted, and 34 rounds got second values (P1). The twin was a mirror that was started on a copy of a member's data folder. It is a case of [M1](M1-old-disk-fork.md).

**Cause.** A folder with blocks and no file `followed` was taken for that of a mirror of an older release. Such a mirror says "unknown", which counts as an answer.

**Fix.** `mirror.MarkNew` writes a `followed` of 0, unless the folder has a sound one. It is called wherever the blocks cannot be an older mirror's:
- by a mirror whose folder lacks `genesis.json`, which mirrors of every release keep, and which members and `restore` do not write;
- by `restore`, before it fills an empty store, since a mirror that has lost its store may have kept its genesis.

No other command fills a store. An export has another layout, and reaches a mirror only as an archive that it fetches from.

| option that lost | why |
| --- | --- |
| Only `restore` writes the file | A copied folder still forks, as does one that an older `restore` filled. |
| `restore` always writes 0 | To mend one record would make a sound mirror look emptied. |
| Take every folder without the file for a new one | Mirrors that are upgraded in a halt would all look emptied. |

| on real processes, once each | before | after |
| --- | --- | --- |
| the folder is emptied, and filled with `restore` | two values | no vote |
| only `store` and `followed` are lost, and the same | two values | no vote |
| the folder is a copy of a restored member's | two values | no vote |
| the folder is left empty, as a control | no vote | – |
| no disk is old; every member and one mirror are filled with `restore` from the other mirror | – | went on |
| no disk is old; both mirrors are refilled in these ways while the beacon runs, and all members restart 8 s later | – | went on |

The scenarios `restore` and `draws-wipes` passed, once each.

**Cost.** WL1's halt now covers such mirrors too, until they see a block agreed. `restore` leaves the small file in a member's folder, where nothing reads it.

**What is left.** Blocks that are copied in by hand beside a `genesis.json` still pass for an older mirror's, as do those of a mirror whose `followed` is damaged.

**Since then,** [guests](../guests.md) have replaced the rule above. A store that was refilled or copied in has another ID.
