# Confining submitted code

A build could read `client.yaml`, every node's token and the push credential, and could signal the worker. `SandboxIT` shows
this with `--sandbox none`: all 18 of its accesses succeed. With bubblewrap, none does.

## The tool

Only bubblewrap was built. The others were rejected by reasoning.

| Option | Problem |
| --- | --- |
| Landlock | Java 17 cannot call it without native code, and it restricts signals only from Linux 6.12 |
| A second account | Needs root to set up, and builds still see each other |
| A container engine | Needs a daemon and an image of the toolchain |

## What went wrong on the way

- Bubblewrap 0.8 makes `/proc/irq` and `/proc/bus` read-only but not `/proc/sys`, as the sandbox's mount table showed. The files
  there check only the real user id, so for a node that runs as root it is now mounted read-only.
- Mounting the cache at the account's real home directory would have kept `user.home` right. But toolchains under that home then
  need mount points inside a directory that builds control. The cache has its own path, and a generated `/etc/passwd` names it.
- `--die-with-parent` ends every process when the first one ends, which would remove the 5 s between SIGTERM and SIGKILL. Without
  it, only the `RLIMIT_LOCKS` marker would end the sandbox, and a build can change that. So the option stays, the watchdog spares
  the supervisor, and the first process waits for the others after SIGTERM.
- A new sandbox for each run of the target command would restart Bazel's server every time. The runs share one sandbox. A server
  that survives could then redirect the next checkout through a symbolic link, so that git process has a sandbox of its own, and
  the command's output comes through a pipe instead of a file.
- Reading that pipe byte by byte up to a delimiter took about 5 s for 32 MiB on a loaded machine. The fields now have a length prefix.
- A sandbox that fails to start exits with status 1, like a failed build. The command now creates a file first, and without it
  the build is lost instead of failed.

The first version shared one writable cache among all builds. `build-caches.md` says what replaced it.

## Worker credentials

| Option | Result |
| --- | --- |
| A file of token digests, as for users | Not built. Adding a worker would need a copy to every coordinator, and CI jobs a second mechanism |
| Tokens signed with the peer token, and a file of revocations | Chosen. Upgraded coordinators need no new setting |
| Checking a session's worker name in the ledger | Not built. A lagging follower does not know the session |
| The worker's name as a prefix of its session ids | Chosen. The check needs no state |

Workers could have fetched through the coordinators, and then needed no repository credential. That would put the clones of 1,000
machines, with their submodules and LFS files, on the Raft nodes. They use a read-only URL instead, checked with a dry run of a push.

That check first counted a timeout of 5 s as a refusal, so a slow remote let a push credential through. It now retries until the remote
answers. Likewise, any worker's token could store the log of a build that had released its slot, because the ledger forgets the session
then. Refusing all late uploads would lose most logs of passed builds, so the session now comes from the recent events.

The first rolling upgrade replaced the coordinators first. The old workers then lost 27 builds, because they could not read the newer
payload of a change. Build requests now carry both forms. The documented order replaces the workers' program first, and their tokens last.

## Cost

`benchmarks/run sandbox --builds 7` alternates builds of the command `true`, and measures how long each holds its slot. These rounds
ran at a load average of 44 to 90 on 32 cores, so the differences are within their noise.

| Round | Without a sandbox: median, maximum | With bubblewrap: median, maximum |
| --- | --- | --- |
| 1 | 522 ms, 813 ms | 532 ms, 1,038 ms |
| 2 | 513 ms, 652 ms | 491 ms, 582 ms |
| 3 | 448 ms, 527 ms | 450 ms, 504 ms |

## Exact rules and limits in release 0.6

### The sandbox

| A command sees | Access |
| --- | --- |
| Its checkout, the `MERGEQ_*_FILE` files and the directory for test reports | Read and write |
| `$HOME` | Read and write. Only what landed code wrote persists |
| `/tmp` and `/var/tmp` | Private and in memory. For large files, set `TMPDIR` to a directory in the checkout |
| `/usr`, `/bin`, `/sbin`, `/lib*`, `/opt`, `/nix/store`, `/etc` and `/sys` | Read. Private files in `/etc`, `/usr/local/etc` and the top two levels of `/opt` are hidden |
| `JAVA_HOME`, each directory on `PATH`, and its parent if that has a `lib` or `libexec` | Read. The node's home directory and `~/.local` are never shown as a whole |

It sees no other repository's mirror, checkout, cache or variables. A command sees only its own processes and has no capabilities, so `sudo` does not work.
It can use up the machine's memory, disk or processors, so limit the worker's systemd unit.

### Network

| Mode | Loopback and ports | A command can connect to |
| --- | --- | --- |
| `isolated` (default) | Its own | Any IPv4 address, except the node's loopback, link-local addresses and the clouds' metadata services |
| `none` | Its own | Only its own servers |
| `host` | The node's | Whatever the node can. Concurrent builds that use a fixed port get wrong results |

`isolated` needs `slirp4netns`, `ip`, and permission to read and write `/dev/net/tun`. A node that lacks one refuses to start. The other modes need none of them.

### Adding paths and variables

A variable without a value has the node's value. Even if you add a directory above them, the node's home directory stays hidden, and so do the directories
and configuration files of every cluster, node and CI job. Before a command starts, the node searches each added directory for them, so a very large one delays builds.
It searches `/etc`, `/opt`, `/usr/local` and the installations on `PATH` three levels deep.
A node whose new data directory is visible to running builds waits at its start until those have ended.
Add as little as you can:

- Every submitter can read whatever you add. mergeq masks the values of added variables in logs (from 6 bytes), but a build can print them in another encoding.
  It ignores a list of failed targets that has such a value, except in the name of one of the build's targets.
- Through a writable path or a writable remote cache, one change can affect another's verdict.
- Access to a Docker socket amounts to root access.

### Running without a sandbox

Where bubblewrap does not work, a node that needs it refuses to start. That is the case on macOS, in most containers, and on Ubuntu
24.04 until an AppArmor profile allows `bwrap` and `unshare` to create user namespaces.

`--sandbox none`, or `type: none` in the section `sandbox`, gives the commands all the access of the node's account. Any submitter can
then read that node's token, report a passing build, read every repository of the cluster and leave files in its real `$HOME`. Use it only if you trust every submitter, or if your command starts its own container.
