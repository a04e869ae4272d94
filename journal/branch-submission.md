# Branch submission

## Where the analysis runs

A change's parent, base and targets depend on the changes accepted before it, but git cannot run in the state machine.

| Option | Result |
| --- | --- |
| Analyze on the leader, one branch at a time | Not built: one slow target command would delay everyone, and a deposed leader still needs a check at commit |
| Analyze anywhere, and repeat everything if the queue changed | Not built: at peak a change arrives every 3 s, so a longer analysis would never finish |
| Analyze anywhere, and repeat only the in-memory step | Chosen. Each payload stores its own commits and the edges that it adds, so catching up needs no target command |

## The base

The merge base is wrong after a parent lands squashed: the child would apply the parent's diff again and undo a later revert.
So commits of landed changes are bases too. The first design always used them. That would give a false conflict once the
child has merged the mainline, because git merges the two bases and they can conflict with each other. Such commits are now
only left out of the message.

Recognizing an amended parent by author, time and subject was rejected: a wrong match would silently drop content.

## Pins

With one pin per change id, cleanup could delete the pin of a retry that is about to be accepted. Each attempt therefore has
its own pin, named with an expiry time that the state machine enforces.

## Speed

`benchmarks/run submission`, 200,000 files, a local remote, 32 idle AMD EPYC cores, cold JVMs, a new seed for each run:

| Load | p50 of three runs, ms | p99 of three runs, ms |
| --- | --- | --- |
| `--rate 3 --changes 100` | 616, 571, 575 | 1,227, 934, 943 |
| `--rate 10 --changes 200` | 543, 504, 520 | 1,050, 1,125, 1,003 |

Four of these six runs of the first version miss the goal of 1 s. In one trace on a loaded machine, the trial merge took 15 ms,
the diff 17 ms, the pin 36 ms and the fetch 331 ms. Of the fetch, 157 ms was git's connectivity check. A submission could pay for
that check three times: in a separate fetch of the mainline, in the fetch of the branch, and before the trial merge. The first
and the third are now skipped. They were removed together, so their separate gains are unknown.

A graph that lists all 200,000 paths, as the Bazel recipe's does, is 8 MB and took 1.8 to 4.8 s to parse at a load average
near 90. The goal is out of reach with such a command.
