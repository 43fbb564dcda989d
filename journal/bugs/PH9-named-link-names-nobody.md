# PH9: The link with the winners' names showed none

**State:** fixed in part. **Found by:** a tester. **Tests:** `web/test/given.test.js`

**How it showed.** For a private list of 28 or more, that link was amber and had no name until the file of proofs was added.

**Cause.** The file of proofs no longer fitted in the link, and the page shows no name that it has not verified.

**Fix.** The link carries the proofs of entry of those drawn, and the claim gives their places.

**What is left:** with weights the places depend on every entry, so such a link still needs the file of proofs. So does one whose proofs pass 4,000 characters.
