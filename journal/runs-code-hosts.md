# Runs of code hosts and clients for release 0.5

Gitea was 1.25.5, and GitHub was the test server. The machine was shared, with a load of 40 to 200 on 32 cores.

## Replaced responses

`ClusterResponseFaultIT` passed on Gitea. On GitHub one scenario waited for a new approval, and nothing unqualified landed. [Its fix](bugs/pulls-failed-retarget-voids-approval.md) has a unit test. With it, the test passed on both hosts.

## The benchmark

Two runs of `benchmarks/run pull-requests` side by side starved their four cores. The one on Gitea was stopped, and so was its repetition, which also lacked CPU. With `--github`, the mainline had exactly the 245 approved commits and every limit held, but two of 300 scenarios timed out.
One was a failed pull request that kept its label for over 340 s, while a backlog exhausted the limit on writes. [Deferred writes had no order](bugs/hosts-deferred-write-starves.md).

Each then ran once, alone on 9 cores, while the load of the other 23 was 50 to 90. The run on GitHub had that fix. Both passed: all 300 scenarios ended as expected, and the mainline had exactly the 246 approved commits.

| Host | Label to queued: p50, p99, maximum | Passed build to shown as merged |
| --- | --- | --- |
| Gitea | 2.3, 12.8, 15.0 s | 5.6, 15.9, 19.9 s |
| GitHub | 3.2, 30.1, 30.8 s | 6.7, 13.4, 15.5 s |

An earlier release had 1.7 and 10.6 s, and 2.6 and 8.5 s on Gitea. The cause of the difference was not investigated.

## The manual and the upgrade steps

A cluster of release 0.4 was connected as in the Gitea walkthrough, and then upgraded. These behaved as written: the steps for teams, for `mergeq login` and for the callbacks, with the first coordinator killed;
the merge allowlist; `stale_control`; a cursor of 0.4; combined options; and the examples of the command line, the HTTP API and the controls. GitHub's step for teams needs the real service. These differed:

| Observation | Change |
| --- | --- |
| After the upgrade, `connect --check` lists the reserved branch names as `MISSING` | A further upgrade step |
| `GET /v1/queue?x=1` succeeded | [Fixed](bugs/client-http-contract-gaps.md) |
| `disconnect` undid an edited permission, because 0.4 recorded too little | The manual names the release |
| The walkthroughs omitted `slirp4netns` and `iproute2` | Added |

## Leaders that die during pushes

Three coordinators served random pull requests on Gitea. Up to half were stacked and a tenth defective, and users pushed, objected, failed checks, closed and reopened them. A proxy killed the leader with SIGKILL when it
had sent a push, or when Gitea had applied one and before the reply. A checker compared the mainline, the queue, and each pull request's state, status, comments and branch with the record of the users' actions.

In a rolling upgrade from 0.4 with merge commits, the worker and then each coordinator was upgraded while a stacked change was pending. Five leaders died after a push to the mainline, the first of them on 0.4.
Of 30 pull requests, 25 landed, 6 of them stacked. None landed twice, unqualified or before its parent, and each showed its result. The checker flagged one attempt, `pr-20-1`, because its list had no reasons.
That attempt had failed as `parent_not_landed`, which the checker permits, and the next one landed.

With squash and without an upgrade, six leaders died, three of them before and two after a push to the mainline. Of 25 pull requests, 24 landed, and the checker found no problem.

## The scripts of the known bugs

All 30 scripts for code hosts passed on the code of release 0.5, two at a time on three cores.
