# Launching commands and nodes

All timings are single runs on a shared 32-core machine with a load average of 15 to 50, unless a count is given.

## Finding a node's process
`cluster up` and `cluster down` must work after `kill -9`, when a stored pid may belong to another program.
A pid with its start time was considered and not built: it needs a separate check for zombies, and it does not keep a
second node out of a data directory. Each node instead locks `process.lock` in its data directory. It locks one byte,
writes its pid, then locks a second byte. Readers test only the second, so they never read a predecessor's pid and never
make a starting node fail.

## The demo's length
Under `best-first`, one hour of `peak` ends at 17,382 s of workload time, which is 145 s at speedup 120. Thirty minutes
end at 10,701 s, or 89 s. The demo uses thirty minutes; a better default policy leaves room for more.

## The demo on two cores
With the default JIT, submissions fell far behind their schedule. The demo now limits its eight JVMs to the C1 compiler.

| Two cores | Whole run | User CPU | Acknowledgement p50 | Most behind schedule |
| --- | --- | --- | --- | --- |
| Default JIT, JDK 25 | 130 s | 185 s | 48 ms | 39.7 s |
| C1 only, JDK 17 | 108 s | 112 s | 16 ms | 5.6 s |

The two runs also differ in JDK and by a few commits, so the flag's gain by itself is not isolated.

## Command start-up
Commands are registered by class name, and configuration is read from SnakeYAML's node tree, which also gives the line
of every field. A class-data archive took `./mergeq status` from 0.78, 0.69 and 0.76 s to 0.54, 0.55 and 0.58 s (alternating
runs). Hashing the sources to detect a stale build takes 19 ms of that.

## What failed
- The archive's training server first sent an error body that the client could not parse. Each of the four training
  commands retried for 10 s, which silently added about 40 s to the first command after a build. It first looked like a
  slow cluster start, but 18 starts in a row took 4 to 5 s each.
- `addSubcommand(name, Class)` skips picocli's model transformers, so `workload generate` lost its load flags.
- Logback parses a rolling file's path as a pattern, so nodes crashed in a directory named `my cluster (100%)`.
  `NumberedRollingPolicy` replaces the stock policy.

## The probe for Shenandoah
Each coordinator start ran a second JVM, 76 ms in one sample, to see whether the JDK has Shenandoah. A success is now cached
(c0d4cc9). The first key was the modification time of `java`. A version manager's wrapper keeps that time when it selects a JDK
without Shenandoah, and the coordinator would not have started. The key is now the JDK's `release` file, which a wrapper lacks.

## Exact rules and limits in release 0.6

### Configuration

Nodes read their files when they start. A running coordinator reloads only the users file, `revoked-workers.yaml` and, to trust an added coordinator, `tls.trusted_certificate`. It learns of added and removed coordinators from its peers.
A command that edits a file changes only the fields that it sets, and keeps comments and paths as written.

### Environment

If the locale is ASCII or not installed, mergeq and the processes that it starts use `C.UTF-8`.
