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

## A parent that is submitted after its child

The child already holds the parent's commits. The parent's author expects them to land, and they do if the child lands.

| Option | Result |
| --- | --- |
| Return the child's id | The parent's author would wait for, or cancel, another change. A defect of the child would look like theirs |
| Queue the parent behind the child | It is then empty, or it conflicts, or it restores a file that the child deleted |
| Split the child | It replaces an accepted change, perhaps another user's, and discards its builds |
| Keep `empty_diff`; name the child, the order and the remedy | Chosen until release 0.5, which [holds the parent](bugs/k37-contained-branch-fails.md) |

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

Commits c6d56b6 and 483c9e1 ran alternately on another such machine, with seeds 41 to 43:

| Load | Commit | p50, ms | p99, ms | Maximum, ms |
| --- | --- | --- | --- | --- |
| `--rate 3 --changes 100` | c6d56b6 | 382, 370, 360 | 828, 807, 757 | 915, 822, 796 |
| | 483c9e1 | 313, 300, 286 | 429, 433, 391 | 541, 502, 403 |
| `--rate 10 --changes 200` | c6d56b6 | 367, 342, 352 | 1,036, 909, 808 | 1,460, 1,253, 1,274 |
| | 483c9e1 | 305, 295, 293 | 509, 390, 439 | 580, 416, 505 |

The cost is 2.5% more CPU time for the whole benchmark. The default 300 submissions on 10 shared cores gave a p99 of 712 ms. On 12
cores, two of them saturated by busy loops, and while another cluster cloned a large repository, it was 1,786 ms.

Each change by itself, with `--changes 100` in alternating runs on 10 shared cores, at load averages of 24 to 47:

| Commit | Change | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 6edcea2 | None | 373, 420, 339 | 690, 1,427, 771 |
| ec3ab82 | Read a concurrent landing from its intent. Before, each submission fetched again under the coordinator's lock | 307, 317, 306 | 638, 886, 701 |
| 118e3ba | Also parse the target graph at start, and pin during target analysis; these two were not timed apart | 277, 308, 571 | 437, 474, 894 |

A JSON graph that lists all 200,000 paths, as the Bazel recipe's does, has 7.5 MB. Commit f85ef7a reads it without the YAML parser
and indexes paths in a sorted list. The first parse went from 1,473, 1,277 and 1,529 ms to 1,058, 639 and 818 ms, and the third from
610, 576 and 958 ms to 218, 146 and 145 ms.

What remains is mostly git's connectivity check, 174 ms of a median of 485 ms in the run of 300 on 10 cores. It marks every file of the
base tree, whatever the size of the change. Git skips it for a promisor remote, which would also hide the damage that
[the repair](mirror-repair.md) must find. `git fetch-pack` has no check, but does not speak HTTP. Neither was built.

## Many merge bases

Pull request 2487 of git/git has 53 merge bases, and [took 21 s](real-remotes.md). Its git commands, one run each on a loaded machine:

| Step | Before, s | After, s | Change |
| --- | --- | --- | --- |
| `git log` from the fork point to the bases, needed once a related change has landed | 14.8 | 0.24 | One command for all bases: 1.5 MB of output instead of 49 MB |
| `merge-tree`, which merges the bases recursively | 5.7 | 1.0 | A commit graph |
| `merge-base --all` | 0.29 | 0.03 | The same |

I had taken git's merge for a fixed cost, but it mostly parsed commits: a mirror had no commit graph until its first garbage
collection. The clone now writes one. For all refs of git/git that takes 3 s of CPU time.

`benchmarks/run merge-bases` times `mergeq submit`, of which an ordinary branch takes 0.5 to 1.0 s. Each pair ran alternately on 32
AMD EPYC cores with seeds 41 to 43:

| Code | The branch, s | Its child after it has landed, s |
| --- | --- | --- |
| Neither change (fbbab2b) | 1.35, 1.55, 1.76 | 6.58, 7.26, 6.69 |
| Both (23b027a) | 1.25, 1.03, 1.06 | 1.35, 1.40, 0.95 |
| One `git log` (b79af70) | 1.75, 2.03, 1.77 | 1.60, 1.95, 1.63 |
| Both (dad1a4a) | 1.07, 1.38, 1.10 | 1.31, 1.53, 1.13 |

The script was that of dad1a4a. In the first pair, `benchmarks/run submission --rate 10 --changes 200` showed no clear change: p50 went
from 333, 324 and 294 ms to 386, 291 and 297 ms, and p99 from 1,255, 464 and 512 ms to 600, 393 and 416 ms. The real pull request,
submitted alternately on 6 loaded cores, took 8.2, 7.0 and 7.2 s with de8b791, and 2.9, 1.2 and 1.1 s with 23b027a.

The gap with 30,000 refs remains. In one loaded trace on a copy of Django, the fetch took 0.14 s and the pin 2.4 s, of which 1.9 s was
the server's connectivity check over all refs. Only accepting a change before its pin would avoid that, and could lose its commits.

## Exact rules and limits in release 0.6

### Submitting a branch

| If the branch | Then |
| --- | --- |
| was submitted with the same `--id` | Nothing happens. If the branch has moved since, use a new id |
| is already pending at the same commit | You get the id of that change |
| is already pending at another commit | The new change replaces the old one, at the end of the queue. Only its submitter or an administrator may do this |
| conflicts with the mainline, or changes nothing | It fails at once, as `merge_conflict` or `empty_diff`. With merge commits, new commits land even if they modify no file |
| contains commits of a pending change | It is *stacked* on that change, and fails if that change does not land |
| is at the commit of another branch's pending change | It fails at once as `empty_diff` |
| is at an earlier commit of a pending change | It waits. It fails as `empty_diff` if that change lands, and is built otherwise, in its order of acceptance. It lands first if it is urgent, or if that change is submitted again. To land both separately, submit the parent first |
| contains commits that landed squashed | Only the other commits land, so you rarely need to rebase. Commits that were reverted land again, or the branch is refused with the command that repairs it |
| contains commits that failed or were cancelled | They become part of the new change |
| contains two unrelated pending changes | It is refused until one has landed |
| shares no history with the mainline, left it over 500,000 commits ago, or has over 5,000 commits or 2 MiB of commit messages | It is refused |

With several queues, `submit` compares them with the remotes of the clone that it runs in, because two repositories can both have a branch `fix`:

| In a clone of | Without `--queue` | With `--queue` |
| --- | --- | --- |
| The cluster's own repository | `default`, unless the branch is based on another queue's branch, such as a backport. Then it is refused, as it is if the clone has fetched such a branch but lacks `origin/HEAD` | Refused if that queue serves another repository |
| Another repository with queues | Its only queue. With several or a pattern, it is refused | The same |
| Any other repository, or outside a clone | `default` | That queue |

`--expected-commit` skips this comparison. `--priority low` lets other changes go first.

### The own diff

A change's *own commits* are those of its branch that are not on the mainline, not in a pending change, and not listed in the
`Mergeq-Commit` trailers of a landed commit. Its diff is fixed at submission, and checked again before the push.

### The commit

| Part | Value |
| --- | --- |
| Diff | The change's own diff, without that of its stack parents, merged onto the mainline |
| Author and date | Those of the branch's oldest own commit. Other authors become `Co-authored-by` trailers |
| Message | The messages of its own commits, oldest first, without merge commits |
| Trailers | Those of all its commits, then `Mergeq-Submitter`, those of a group, a `Mergeq-Commit` for each own commit, and `Mergeq-Change-Id`. A `Mergeq-` trailer that an author wrote is quoted |

`repository.landing` selects merge commits, the committer and signing. With merge commits, a branch with a `Mergeq-` trailer is refused,
unless a cherry-pick has copied it from a commit that landed on the same branch. So a merge of one queue's branch into another's needs squashing or a direct push. `git log --first-parent` omits such copies.

- Merges follow `.gitattributes`, so `merge=union` and `merge=binary` work. Custom merge drivers do not.
- A change that does not merge with a pending one fails only once that one has landed.
- A squashed change that modifies no file fails as `empty_diff`. If it has a stack child, it lands as an empty commit instead.
- With merge commits, a change that modifies no file lands if it has new commits, such as one of `git merge -s ours`. It is built on all targets.
