# S9: Short headers took a mirror to 1.7 GiB

**State:** fixed. **Found by:** a tester. **Test:** `TestARequestOfManyShortHeadersIsRefused`

**How it showed.** One address held 17,000 waiting requests, each with 1,000 empty headers.

**Cause.** A request's bytes were bounded, but each parsed header takes 64 bytes or more for as long as the request waits.

**Fix.** A request with over 128 headers and commas gets 431, and what was parsed is dropped. No browser or client sends so many.

**Runs.** The test fails on the old code. In the scene `many-headers` the mirror's peak was 93 MiB, and 369 MiB in its control, whose requests are kept.
