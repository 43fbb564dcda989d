# NR6: A learned address was lost for good when its line left the list

**State:** fixed. **Found by:** a tester. **Test:** `TestAnAddressIsLearnedAgainOnceItsLineIsDeleted`

**How it showed.** A real member moved, and all learned that. An operator deleted the line with its dead address from `peers.json`, and that member then knew no address for it (P96).

**Cause.** Any change of a line overrules what was learned, and a record that the book holds was not considered again. [OT9](OT9-old-peers-file-overrules.md) is the other half of this.

**Fix.** A name with no line has no ruling, so its record is taken as a move again, with a probe and a hearing.

**Cost.** One hearing.
