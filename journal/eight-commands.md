# Eight commands for a member

## The problem

In a newcomer's trial, four members and two mirrors took about 110 commands. A backup was four lines of shell, and a renewal ended in nine.
TLS had no commands, and broke the guide's health check. `status` ignored the settings.

## What was chosen

| job | before | now |
| --- | --- | --- |
| a member, from the release to a check that it runs | 19 commands and the backup's lines | 8 |
| a mirror | 13 | 5 |
| the chain for draws | a second ceremony, and a unit and settings made by hand | 2 |

A test counts the guide's commands. Carrying files, the firewall and the NTP client are not counted, since every site has its own.

**`setup` is in the program, and not a script or a package.** It takes the server's own flags and runs the server's own checks before it writes, so a setting has one name and one parser.
It starts nothing, because operators must compare the chain hash first. We kept `genesis` and `systemctl` as they are for that reason, though one command could have done both.

**The second chain's keys are made with the first's.** Otherwise it takes four commands and another trip to the offline machine. Using one set of keys for both chains would need no second card,
but a renewal on one would then fail to erase them. The price is a set of unused keys on the server. Renew those if the chain begins much later.

**A backup is still a tar file of seeds,** so old backups and the old commands work. `keys restore` takes nothing else out of one. It sets aside a record that it finds without its keys, which is what a snapshot that left out the secrets would bring.
The old lines let a leaver destroy its backups whenever its folder was empty, as a lost machine's is. `keys destroy` goes by the lineage, and also refuses another chain's backup, which a wildcard now easily catches.

**Servers do not read the installed settings unless told to.** A devnet's members would take the real one's ports. Other commands read them only for what their flags leave open.

**`health` pins the certificate in the settings.** Going by name would test whichever mirror a load balancer picks, and would fail for a wildcard.

## Waiting for the clock

`After=time-sync.target` waits only if a waiting service is enabled. Each NTP client has its own, and that of systemd-timesyncd waits for ever.
After a wide power cut, dead time servers would then keep the beacon down. So the units run `tallyglass await-clock`, which asks the kernel, and gives up three minutes after the boot.
A clock that is still wrong then is the case of [S3](bugs/S3-wrong-clock-at-start.md). The wait is tested with a fake clock, and the units with `systemd-analyze`. No machine was booted.
