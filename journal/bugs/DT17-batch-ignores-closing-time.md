# DT17: `ticket batch` gave a second day's draw the first day's codes

**State:** fixed. **Found by:** a tester. **Test:** `cmd/tallyglass/testdata/guide_tickets.txt`

**How it showed.** With the same plans, the same folder and another `--closes`, it printed the old codes, with status 0.

**Cause.** It compared only the plans before it went on with a saved batch.

**Fix.** It refuses another `--closes`. With `--in`, it refuses a batch that has been drawn, that closed over an hour ago, or whose delay was over a minute different. The batch's file holds no delay,
so that is worked out from its ID's minute. With no closing time it goes on, as before.

**Cost.** A run with `--in` that is repeated over an hour after closing must leave that flag out, as the error says.
