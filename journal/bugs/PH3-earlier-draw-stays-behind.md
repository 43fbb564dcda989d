# PH3: A true draw was red after another had been checked

**State:** fixed. **Found by:** a tester. **Tests:** `web/test/given.test.js`

**How it showed.** A reader looked one draw up, went back, and added another's true files. Or they checked one draw's files, and looked another up.

**Cause.** The first draw's ID stayed in its box, or its files in the tray.

**Fix.** A look-up empties the box. Once a draw has been settled by its ID, that ID and its files go together, when another draw is looked up or its sound receipt comes.

**Cost.** Files that were never matched with an ID of their own stay, and are red beside another ID, since that is how a rigged receipt shows. So are settled ones while another ID is only typed.
