# OT12: A setup that failed while it made the keys could not be run again

**State:** fixed. **Found by:** a tester. **Test:** `TestCommandsThatAreCutShortHideNoKeysAndCanBeRepeated`

**How it showed.** After a full disk or a kill between `secret.key` and `public.json`, the second run said that the folder "holds other keys".

**Cause.** Three files were written in turn, and nothing told keys that were half made from a restored backup, which has no card either.

**Fix.** The card is written first, as `unfinished-card`, and gets its name last. A later run clears away only keys that match that card, beside a record that has signed nothing, and under the folder's lock.
Likewise, `keygen operator` removes a key whose public half it could not write, and a failed `renew` keeps the keys of a draft that exists, and leaves no empty `keys/renewed`.

**Cost.** None.

**What lost.** Renaming a whole folder into place fails where the key folder is a mount point.
