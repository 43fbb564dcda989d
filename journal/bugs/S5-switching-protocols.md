# S5: A server that answered 101 hung whoever had asked it

**State:** fixed. **Found by:** a tester. **Test:** `TestAServerThatSwitchesProtocolsHoldsNobody`, `TestTheClientHangsUpOnAServerThatSwitchesProtocols`

**How it showed.** One such server kept `restore` from ending, and a mirror from stopping. Many used up a mirror's files.

**Cause.** For "101 Switching Protocols", Go gives the bare connection as the body, and no context ends a read from it. Mirrors, `restore` and the Go client all read that body.

**Fix.** They close it unread, and count the server as failed. It costs nothing.

**Runs.** Both tests fail on the old code. The scene `switch-hangs` and its control are sound, and so is `switch-files`, whose control was not run.
