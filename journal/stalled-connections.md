# A silent remote

## Problem

One thread fetches and pushes for all landings, and its only limit was a command's total timeout of 10 minutes. A connection that
stays open and delivers nothing therefore stopped the queue. A shorter total timeout would end clones and slow hooks.

## Options

| Option | Result |
| --- | --- |
| `http.lowSpeedLimit` and `http.lowSpeedTime` | Not built. Git's keepalive is 5 bytes in 5 s, exactly the lowest limit of 1 byte/s. `http.c` sets no connect timeout, and a silent TLS handshake lasted 300 s |
| `ssh -o ServerAliveInterval` | Not built. It must be added to a command that the user may have replaced, and `-o` overrides `~/.ssh/config` |
| Read `--progress` output | Not built. A keepalive packet is empty and prints nothing |
| Sample the command's processes in `/proc` | Chosen. It covers every transport and phase, and changes no setting |

A command is idle while the I/O counters and memory sizes of its processes are constant and they use almost no CPU time. The
counters omit `recv`, which curl uses, but `git-remote-http` either writes what it receives to a pipe or, for the list of refs,
keeps it in memory. A command that ends within 0.5 s is never sampled.

The first version compared all of `/proc/PID/io`, and found no HTTPS stall with git 2.56.0 and curl 8.23. That curl reads an empty
`eventfd` 20 times a second, which increases `syscr`. Only byte counts are compared now.

## Assumptions

| Assumption | Source: git 2.39.5, OpenSSH 9.2 |
| --- | --- |
| A server sends a keepalive every 5 s from the end of the pack until its hooks have ended | `receive.keepAlive`; `builtin/receive-pack.c` |
| It also does while it prepares a pack | `uploadpack.keepAlive`; `upload-pack.c` |
| `GIT_HTTP_LOW_SPEED_TIME` overrides `http.lowSpeedTime` | `http.c` |
| By default ssh never tests its peer. Debian's does every 300 s with `BatchMode`, which is not the user's choice | `ssh_config(5)` |

A server without keepalives, or a proxy that buffers them, cannot be told from a dead one. With a fixed timeout, a slow hook there
would fail every push for ever. So the timeout is 20 s or twice the longest idle time of the previous command of the same kind.
That one rule doubles it after a stall, keeps it high for a slow server, and resets it after a fast command. One value for all
commands would be reset by the fetch that precedes each push. A push also [remembers its subjects](bugs/git-slow-hook-never-lands.md).

## Results

A cluster reached its remote through a loopback proxy, which for 3 s stopped forwarding on every active connection and kept those
open. The times are those of the next `submit --wait`, one run each, on 6 cores at a load average of 25 to 65:

| | HTTPS | SSH |
| --- | --- | --- |
| Commit de8b791 | 299 s | 600 s |
| With the detector of b8ee2d6 | 25 s | 28 s |
| The latter with a healthy proxy and a hook of 45 s, which ran once | 54 s | 58 s |

`StalledRemoteIT` covers stalls in the handshake and in the pack, slow transfers, hooks and the user's timeouts.

## Limits that remain

- After a long period in which every new connection is silent, the last attempt can wait about as long again, up to its total timeout.
- A slow HTTP upload is invisible while curl sends a buffer. It may be ended, and then gets twice the time.
- A shared SSH connection (`ControlMaster`) outlives the command, so only `ServerAliveInterval` ends a dead one.

## Slow samples

`learnsToWaitForServerThatSendsNoKeepalives` failed once beside 23 other test classes: a push outlasted a hook of 6 s, although its idle timeout was 4 s.
The monitor counts intervals of 500 ms, and the time of a sample, which reads every process and the TCP tables, came on top of each. That time is now part of the interval,
up to half of it. The failure was not reproduced, so this cause is inferred.
