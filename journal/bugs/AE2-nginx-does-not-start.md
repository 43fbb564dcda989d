# AE2: The shipped nginx did not start on Debian

**State:** fixed. **Found by:** a tester. **Test:** `TestNginxsCacheNeedsNoFolderToBeMadeFirst`

**How it showed.** With `deploy/nginx.conf` unchanged, nginx ended at once with `mkdir() "/var/cache/nginx/tallyglass" failed`. And the file's advice for TLS left it on port 80, since the public port had moved to the `stream` block.

**Cause.** nginx makes only the last folder of that path, and Debian's package has no `/var/cache/nginx`. Every test put a folder of its own there.

**Fix.** The cache is in `/var/cache/nginx-tallyglass`, and the advice names port 443. The test only reads the path, since no test may write there.

**Cost.** An operator who had the old folder starts with an empty cache.

**Runs.** The unchanged file now starts, in a namespace with an empty `/var/cache`.

Another tester started the unchanged file with an empty `/var/cache`.
