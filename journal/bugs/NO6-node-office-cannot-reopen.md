# NO6: A Node office could not open a large batch that it had written

**State:** fixed. **Found by:** a tester. **Test:** `js/test/ticket.test.js`

**How it showed.** A million tickets with long titles made a file of 565 MB. After a restart, `Office.open` failed, and no waiting batch was registered.

**Cause.** The file was read as one string, and Node's longest has 512 MiB. Nothing bounded a batch's bytes.

**Fix.** It is decoded line by line. In both languages a batch is also full at 256 MiB, so that either can open what the other writes.

**Cost.** A batch of long plans takes more claims. Node still reads no file over 2 GiB, which only an earlier release could write. It warns of that one and serves the rest, and Go or a relay opens it.
