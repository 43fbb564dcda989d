# TC2: With `http = ":7401"`, the doctor passed in a halt and changes could not be drafted

**State:** fixed. **Found by:** a tester. **Test:** `TestCommandsReachAMemberThatListensOnEveryInterface`

**How it showed.** With the address that the guide gives for serving other operators' mirrors, `doctor` left out its checks of the beacon and succeeded in a halt. `renew` and `motion` failed.

**Cause.** They used the address for listening as a URL, which then had no host. `doctor` took every failure to read the status for a member that was not running.

**Fix.** An address on every interface is reached on loopback. `doctor` fails if the member answers its peers' port and its status cannot be read.

**Cost.** `doctor` also fails while the member's public port is too full to answer it.

**What was run.** The test was seen to fail without the fix. In the tester's script both members now renew, and both doctors fail in the halt.
The tester also saw `doctor` pass a data folder of another chain. That is [AX4](AX4-doctor-passes-another-chain.md).

A second tester read it with the other forms of an address, and found no fault.
