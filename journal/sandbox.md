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
