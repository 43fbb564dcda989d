# A version, a package and an image

The guides asked for a release's tag, and there was none. An operator copied a bare program into `/usr/local/bin`, and the Dockerfile said of itself that it had never been built.

## The version

| option | outcome |
| --- | --- |
| a git tag, passed to the linker | What we had. A source archive has no tag, and a program from `go install` called itself `dev`. |
| the number in `js/package.json` | Go can embed nothing from above a package's folder. |
| **`internal/sys/version/VERSION`** | The program embeds it, and the scripts read it. `js/package.json` says `0.0.0-source` until it is packed. |

It begins at v0.2.0, since an npm package of other contents was already called 0.1.0.
Members send the name in heartbeats and only show it, so no rule depends on it. They show `?` for one of over 40 bytes, and the longest now is `v0.2.0+e9cccf8.dirty`.
The price is that the scripts give the plain name to whichever commit they are run on, as does any build with `-buildvcs=false`. Only the hash tells two of those apart.

## The Debian package

| question | chosen | against |
| --- | --- | --- |
| the tool | `dpkg-deb` | debhelper starts and restarts services by default. nfpm would be one more thing to pin. Neither was tried. |
| the program's place | `/usr/bin` | `/usr/local/bin` would have needed no change to `setup` or to old units, but it belongs to the operator, and Debian's policy forbids it. |
| the units | The package brings them, and `setup` then writes none. | A unit from `setup` hides the package's, and misses every upgrade. |
| the settings | a sample in `/usr/share` | As a file of dpkg's, a purge would delete them, and each upgrade would ask about what `setup` wrote. |
| compression | none, so 47 MB | Operators compare hashes, which would then depend on their compressor's release. |
| a removal | stops and disables | A unit that stayed enabled would start again after a later install and a reboot, perhaps with keys that had moved. |

Scripts that restart nothing are not enough. needrestart, which Ubuntu runs after apt, restarts every service whose program was replaced, so the package tells it not to.
We guessed that systemd's package reloads new units by a trigger. Debian 12's does not, so `postinst` does it.
lintian has six overrides, each with its reason in `deploy/debian/lintian-overrides`.

## The image

A Dockerfile needs a daemon and a base image from a registry, so CI could never build it. We deleted it. go-containerregistry would have entered every library user's module graph.
umoci and skopeo come from Debian, and build the image in 3 s once the program is compiled. Other releases of those two may give another hash, which we have not tried.

The Dockerfile copied the builder's certificate authorities. Those differ between machines, and may include a proxy's. The image has the 111 of Go's `x509roots`, at a pinned version.
A PEM file cannot say that four of them are distrusted for certificates after some date.

The first image had 17 KB, and no program, since tar's `--no-recursion` applied to the names before it too. Every tool accepted it.

## What was run

`.ci/installed.sh` takes 18 s. It runs a devnet of four and a mirror from the unpacked image, as its user with a read-only root. In an overlay of the machine it then installs the package, sets up a member and a mirror,
and upgrades, removes and purges it, with every kept file's inode and change time compared. Before `setup` knew of the package, its last check failed on the units that `setup` had left.
`release` now makes one of its two builds in the usual cache, so `deploy` compiles nothing more.

**No container runtime ran the image.** The machine has no Docker engine, and crun 1.8.1 refused with "cgroups in hybrid mode not supported".

**The units ran under systemd for the first time,** by hand, in Debian 12 under QEMU with one emulated core. We set the kernel's clock status as an NTP client would.
After the guide's ceremony, a member and a mirror ran in their units beside three plain members. `health` passed, `doctor` warned only of the small disk, and `status` showed four members at v0.2.0, waiting for round 1.
That trial then hung in `apt-get`, and a second one [seemed to](#the-two-hangs) in `setup mirror`. The host's load was 20 to 118 on 8 cores. We suspect needrestart's restarting the trial itself in the first, and starving in the second, but showed neither.
So no round was seen under systemd, and the keeper's unit did not run.

A third trial had only a mirror, and ended. Its process outlived a new install and `needrestart -r a`. Without our file, the same command restarted it. A purge then stopped and disabled it, and left its settings and its folder.

Builds in three folders gave the same hashes, one of them with an empty cache and another umask. All were on one machine.

## An independent trial

It followed the guide in an overlay of the machine, with no systemd running. e9cccf82's own program had set up two members and a mirror there, and the mirror's user was there before, with another group.
An install, a reinstall, a downgrade, a removal with a masked unit, and a purge changed no kept file's inode, owner, mode, size or change time.
A build with no `.git`, without root, with umask 077 and with spaces in its folder and in `TMPDIR` gave the same hashes. The package and the image for arm64 hold one and the same aarch64 program, which was not run.

| found | mended | checked by |
| --- | --- | --- |
| Beside a program in `/usr/local/bin`, the package installed without a word. The shell and the units went on with the old program, so a rolling upgrade would have seemed done. | `preinst` refuses, and prints the command to run. A warning is lost in apt's output, a failed `postinst` holds up every later apt, and the file is not ours to replace. | `.ci/installed.sh`, which fails on the package before |
| The package had a keeper's unit for draws, which `setup` refuses to set up. It named the true keeper's `RuntimeDirectory`, which systemd deletes when a unit stops. | It is gone. | `.ci/installed.sh` |
| `deb.sh amd64 arm64` built only the first. `release.sh "" linux/amd64`, which is the old guide's line with `RELEASE` unset, also wrote a program called `tallyglass-v0.2.0-`. `packages.sh` ignored `0.3.0`. | Each is refused. | `deploy` |
| `packages.sh` took the name from the working tree, and the contents from the last commit. | It refuses unless they agree. | by hand |
| Without root, `deploy` no longer checked the units, and passed. | The earlier check is back, beside that of the installed units. | |

`release` checks no less than it did. Its builds still differ in folder, one still starts from an empty cache, and it now compares the package and the image too.
The image's authorities came through the module proxy into an empty module cache. Every other tool that the two stages call is in `.ci/tools.sh`, or is essential in Debian. That is from reading, and not from a run on a new machine.

Left as it is: if a mirror's user was made by hand with another group, it cannot reach a keeper's socket until it joins the group `tallyglass-mirror`.

### The two hangs

Neither was reproduced. The second trial's whole log shows that `setup mirror` ended. The log stops in the `systemctl enable --now` after it, before the line about the link, which is printed before any unit starts.
The first trial sent `apt-get` through `tail`, so its log shows neither how far it came nor any question from needrestart.

No script of the package reads its input. An install or an upgrade waits only for `systemd-sysusers` and `systemctl daemon-reload`, and `setup mirror` only for `useradd` and that reload. Two waits are ours, and both end:

- A unit's start waits for the clock until three minutes after the boot, and `systemctl start` prints nothing meanwhile.
- A removal waits for each server to stop: 20 s at most, or 900 s for a keeper.
