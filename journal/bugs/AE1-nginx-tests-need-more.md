# AE1: The tests of nginx failed on machines with few files or no stream module

**State:** fixed. **Found by:** a tester. **Test:** `TestHalfRequestsFromOneAddressDoNotFillNginx`, `TestThroughNginx`

**How it showed.** After `ulimit -Sn 1024`, which is a common default, the first test failed with "Too many open files". With nginx but not its stream module, the second failed after 30 s, though `.ci/run` said that it would skip itself.

**Cause.** Both came with the fix of [H5](H5-half-requests-fill-nginx.md). The tests run nginx as a lone process, which ignores `worker_rlimit_nofile`, and Go gives its children the limit that it was started with. And the tests looked only for the program.

**Fix.** The tests raise nginx's limit to the hard one, and skip themselves if nginx does not know `stream`. CI installs that module.

**Runs.** With a soft limit of 1,024, every test of nginx in `internal/api` now passes. With the module hidden, all that start nginx are skipped.
