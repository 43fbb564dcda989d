# NO4: A failed TLS renewal left a certificate without its key

**State:** fixed. **Found by:** a tester. **Test:** `TestSetupNeverLeavesAMirrorWithoutAPairOfCertificateAndKey`

**How it showed.** The disk was full at the second of a renewal's two writes. The mirror ran on, but could not start again.

**Cause.** The two files were replaced one after the other.

**Fix.** `setup` first adds the new key to the old one's file, then replaces the certificate, and last drops the old key. A mirror takes whichever key fits.
One file for both would be simpler, but a running mirror reads the two that it was started with, and so would miss every renewal.

**Cost.** One more write.
