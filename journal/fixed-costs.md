# The fixed costs of a build and of a client command

## Problem

With 100,000 files and the remote 50 ms away, the goals are 0.6 s until the command of a build with 14 dependencies, 0.7 s of a worker's CPU time for
an empty build, and 170 ms for `mergeq status`. `benchmarks/run fixed-costs` measures all three. **None is met.** These are the medians of three
alternating runs on 32 cores; past-measurements.md has each run.

| Measure | Release 0.5 | Now |
| --- | --- | --- |
| Build start | 1,277 ms | 765 ms |
| The worker's CPU time | 1,990 ms | 1,480 ms |
| `mergeq status` | 416 ms | 353 ms |
| Its CPU time | 977 ms | 725 ms |

The goals were set against 1.2 s, 1.45 s and 280 ms. This benchmark's CPU time includes a fetch and 15 merges, and its `status` also lists ten changes.

## Builds

Each change was added by itself to the earlier code. The figures are the median of five builds without dependencies, in one run on three cores at a
load average of about 50. In a second round the load rose above 200, and its figures were discarded.

| Change | Start, ms | CPU time, ms |
| --- | --- | --- |
| None | 1,177 | 1,530 |
| List the tags and `HEAD` during the fetch | 1,028 | 1,480 |
| Read the metadata of files only in recently changed directories, and reuse that list for access control lists | 1,169 | 1,320 |
| Scan `/proc` without a regular expression or process handles | 1,185 | 1,540, no gain established |
| Start the watchdog and the search for hidden paths during the checkout | 1,064 | 1,470 |
| All, with inline string concatenation | 790 | 1,230 |

A watchdog alone took 337 ms of CPU time before, and 223 ms with the new scan and inline concatenation together.

**Why the checkout is still exact.** `git checkout --force` reads the metadata of every tracked file, and `git clean` every directory, as before. The search
for modified files only has to find what they miss: a modification in the second in which git wrote the file, and untracked files such as named pipes.
Either lies in a recently changed directory. `FileTrees.tryUndoModifications` has the rule.

**What the overlaps change.** There are still three connections. The listings start after the build's receipt, but no longer after its commits have arrived, so
a lagging mirror can deliver a commit during the fetch whose tag the listing just missed. The search for other nodes' files is now usually one checkout old when
the command starts. Its bound, ten times its duration, is unchanged. A watchdog starts no command before it has a deadline, as before.

**What remains**, in ms of CPU time per build, from a trace and a profile on three busy cores: `git checkout` 340, the watchdog 160, `git clean` 120, `find` 100, the fetch's
connectivity check 90, `git ls-tree` 50, and the worker's JVM with about 25 further git processes and the sandbox. With 15,000 more entries in the installations on `PATH`,
the search for hidden paths took 150 ms.

| Option | Assessment |
| --- | --- |
| Skip `git clean` if no directory has changed | Not built. Real builds write files, and after a step of the clock an untracked file would stay for ever |
| One traversal, whose result git trusts | Not built. Reading all metadata with `find` costs about as much as the passes that it replaces |
| Reuse a watchdog for the next build | Not built. It saves about 160 ms, but each idle slot would keep a JVM that has the build's marker |
| Remember that a tree has no gitlinks | Not built. It saves 50 ms |

## Client commands

Medians of seven alternating commands on three busy cores, with all of mergeq's classes in one jar:

| Version | Wall time, ms | CPU time, ms |
| --- | --- | --- |
| Before | 393 | 748 |
| Inline string concatenation, more preloading and fuller training, measured only together | 337 | 693 |
| Also no bytecode verification, which picocli's Java 5 classes need at each start | 314 | 661 |
| Also ten times the compiler's thresholds. Kept | 312 | 577 |
| Instead `-Xms32m -Xmn16m`. Not kept | 318 | 643 |
| Instead no SQL and time converters in picocli. Not kept | 320 | 647 |

On the earlier code, G1 and a higher threshold for reflective accessors gained nothing, and `-Xint` took 691 ms instead of 467. Preloading Jackson's date format
on a thread of its own was not measured by itself.

The gain on 32 cores, with the jars of the distribution, is only 15% of the wall time, although more cores should favor preloading. That was not profiled. In a
class-load log on three cores, the JVM reached `Main` after 88 ms, and the first HTTP URL took about 100 ms to open all jars in search of protocol handlers. A shorter
class path for client commands is the next step.
