# Admission with a slow target command

## Problem
A coordinator ran one target command at a time, in the order of arrival. With a command of 20 s it admitted 175 pull requests an hour. An urgent one waited behind all earlier
ones without a status, and its reported latency omitted that. The wait for the lock had the command's timeout, so a long queue gave changes `*`.

## Results
`benchmarks/run admission --burst 30` on 32 cores, with Gitea, three coordinators and landing on the same machine. Release 0.5 and this one ran alternately, three times each. The two
scenarios of 0.5 ran side by side, and its waits were cut off after 45 s.

| Scenario | Figure | 0.5 | Now |
| --- | --- | --- | --- |
| `--rate 4000 --input-interval 10 --duration-s 55` | Admitted an hour | 175 | 4,055, 4,059, 4,058 |
| | Label to queued without an input, the worst of 54 | over 95 s | 0.56, 0.59, **6.13 s** |
| | Label to queued of the urgent one | over 45 s | 21.3, 21.3, **37.4 s** |
| `--rate 2400 --input-interval 1 --duration-s 40` | Admitted an hour | 175 | 2,418, 2,424, 2,415 |
| | Label to queued, the worst of 26 | over 78 s | 21.5, 21.5, 21.4 s |
| | Label to queued of the urgent one | over 45 s | 21.3 s in each run |

In the third run, the virtual machine's cores waited 219 s in all for their host, against 4 and 7 s in the others. That probably explains the bold figures; it was not examined further.
The runs are short, and the rates are those offered, not the limit. 24 slots allow at most 4,320 runs an hour.

| Change | Its gain by itself |
| --- | --- |
| Concurrent runs | The second scenario skips no submission: 175 to over 2,400 an hour |
| Skipping | With free slots, a change takes 21.2 s with a run and 0.44 s without, at p50. Its effect on throughput with one slot was not measured |
| Priority and the reserved slot | Behind 30 runs on 24 slots, the urgent one takes 21.3 s, as long as on an idle coordinator. Without them it would by calculation take 38 s |
| Other coordinators | Three with one core each, and six submissions to one with `sleep 5`, once: 41.5 to 13.6 s. With one killed during its run, 19.2 s, and the right targets |

## Waiting without a thread
A submission used to block one of 16 threads, and one of the reconciler's 32. Any burst would have taken all, however many commands ran.

| Option | Result |
| --- | --- |
| More threads | Not built. Each holds a commit graph, and a backlog has no bound |
| Start again when the graph is ready | Not built. The tip has moved by then, so a command without inputs would run again indefinitely |
| Wait for a slot, and then fetch | Not built. A slow remote would hold the slots of other repositories |
| Keep the state and the tips of the fetch, and repeat the rest | Chosen. It equals a paused thread, which the optimistic commit already allows for. It costs a second trial merge |

The reconciler continues a pull request only after reading it again, so one that lost its label or approval meanwhile is never queued. The wait is stored in `ChangeSpec`, because
the planner orders by the time of acceptance, which therefore must not move. The status holds the start of the wait, so that a new leader finds it without a log entry.

## Skipping
The command names its inputs. Tracing its reads would need ptrace or FUSE in the sandbox, and would see every file that Bazel or a glob lists; that was not built.
A path without an owner always counts as an input. Such a change gets `*` anyway, and the rule covers lockfiles, wrappers and most of what a recipe could forget.

The first design took the graph of any cached tree with the same inputs. A submitted script could then print a false graph with no inputs, and every later change would get it.
Only a landed tree, or a change's own base, now serves another tree.

`RecipeInputsIT` runs the recipe for each edit that would be skipped, and compares the whole graph. It skipped 16 of 54 edits for Maven, 12 of 51 for npm and 6 of 53 for Bazel,
with no difference. Its Maven project has no dependency from a repository, so the rules for profiles and extensions rest on reading alone.

## The cache
The lander analyzes a tree before it lands, so that run may not write the cache. A further run on the tip now follows each landed edit of an input, with a pause of at most a minute.
A bug of the first version: that run joined one that had started before the landing, and saved nothing.

One cache for each checkout would need such a run in each. Instead, all runs mount one immutable generation, and see their checkout at one path. Before a checkout uses a newer generation,
it passes through that generation's tree, so that no edited file is older than the cache. A server such as Bazel's no longer survives a run. It did only between runs on the mainline.

Release 0.5 documented one run at a time, so a command that can write outside its sandbox overlaps with itself only once it names its inputs.

## Other machines
| Option | Result |
| --- | --- |
| Workers | Not built. They may be short-lived CI jobs, their slots are the budget, and a wrong graph from one would pass for a coordinator's |
| Forward the whole submission | Not built. It repeats the fetch, and needs the pull request's state on a follower |
| Send the trial merge's objects to a coordinator with a free slot | Chosen. It needs no replicated state, and any failure only repeats the run. Urgent runs and the lander's stay local |

Coordinators that share their cores pass nothing to each other, because the slower runs could exceed their timeout.

## Limits
- A follower has the tip's graph only after its own run. Shortly after an input has landed, a branch that is submitted there waits for that run.
- A push that includes an edit of an input waits for one run.
- A direct push repeats the analyses that are waiting. They keep their positions.

## Exact rules and limits in release 0.6

### Concurrent runs

A coordinator runs as many commands at once as three quarters of its cores, for all its queues together. It starts fewer if they would need more than half of the memory that its heap leaves,
judged by the latest runs. Each needs a checkout on the disk, which is deleted after 10 idle minutes. To allow fewer, restrict the coordinator's cores, as with systemd's `AllowedCPUs`.

- The runs of urgent pull requests start first, and then the landers'. They have one more slot of their own.
- Repositories share the other slots equally. In each, the oldest submission goes first, and those of low priority last.
- Runs that find no slot go to the coordinators on other machines, so all need the same tools. One that fails there is repeated.
- `target_timeout` applies to the run alone. Waiting has no limit, and never gives a change all targets.
- Without a sandbox, or with writable paths in it, runs can share files. A queue's runs then overlap only if the command names its inputs. `{"contents": ["**"]}` is enough.

A waiting pull request shows `Not queued yet: waiting for the analysis of its targets since TIME`, and has no change yet. Its latency counts from that time.
The metric `target_commands` shows the backlog.
