# TB7: The page registered a form that was edited while it waited for the mirror

**State:** fixed. **Found by:** a review. **Test:** `web/test/organise.test.js`

**How it showed.** A tester read it in the code, and a test confirmed it. An organiser pressed Register before the mirror had answered, and went on typing. When the mirror answered, the page made a draw of the half-edited form.

**Cause.** The page remembered that the button had been pressed, and read the form only later.

**Fix.** Any edit ends the wait, as another list already did, and the page says to press Register again. That costs one more press.

**Run.** The test fails without the fix, and passes with it.

A second tester read the form's other waits, and found no field that is read after one.
