# Sending the code host requests only for what has changed

## The problem

Every poll listed all labelled pull requests, 50 a page. A waiting one was read at every poll and a queued one at every sixth, with 4 requests each. For 850 queued that is
850 × 4 × 60 + 18 × 360 = 210,000 requests an hour, before the writes of changed statuses. An earlier run saw 258,000. A repetition on 5 shared cores never became idle: with about 470
queued, Gitea answered 148,000 an hour and the cores were saturated. Verdicts and new labels also shared one first-in, first-out queue, so a label waited for a whole group's merges.

The benchmark's request log showed a further cause. The lander fetched the mainline every second, which is 6,500 git requests an hour.

## The lower bound

Gitea has no request that reads several objects.

| Step | Requests |
| --- | --- |
| Admission: the pull request, its reviews, timeline and checks, and one status | 5 |
| The check before landing | 4 |
| Completion: the pull request, its status, its children, the head once more, the merge and one status | 6 |
| Branch rules and writers, at most 2 s old | 4 per 2 s of activity, so up to 8 |
| Idle, per hour: 360 polls, and 60 sweeps of 4 + 2 × 4 | 1,080, and 240 for git |

## Options

Only the chosen options were built, and their gains were measured together. The figures for single options are computed.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What does a poll list? | `issues?since=`, one request. It saves 16 of 17 pages. The cursor is the header `Date` minus 20 s | The newest `updated_at` as the cursor lists the last burst again at every poll. The local clock can be ahead of Gitea's |
| When is a queued pull request read? | When its version changes, its estimate expires, or it lands. This saves about 200,000 an hour at 850 | A longer period still grows with the queue |
| One that lacks approvals? | Only when its version changes, and once more, because versions are whole seconds. This saves 1,440 an hour for each | |
| One that waits for a check? | With a delay that grows with its age. A check does not change `updated_at` | A fixed budget per poll takes 50 minutes to reach each of 300 |
| Edited rules and permissions? | One version of the settings every sixth poll. A difference causes a read of everything | Caching them longer for admission would withdraw every change after the default branch is renamed |
| A group's merges? | At most 6 at once, after immediate work | A separate pool needs a second exclusion by number |
| Webhooks lost in a failover? | A term's first 30 polls are ten times as frequent | |
| Idle fetches of the mainline? | Every third poll. Each landing still fetches first | A push webhook needs `connect` to be run again |
| The check before landing? | Unchanged, but 8 reads stay in flight instead of running in batches of 8 | Skipping the reviews for an unchanged version would make safety depend on `updated_at` |

GitHub has no version of its settings, so all its labelled pull requests are still read at every sixth poll, 25 to a query.

## What failed

- `GiteaIT` hung with a poll interval of an hour. After a base branch is deleted, Gitea changes the child's base a moment later and sends no webhook, and the only read fell between the two.
  A waiting stacked pull request is now read again after 2 s, and repeatedly while its base is missing.
- Opening a pull request took 0.65 s and pushing 850 branches 89 s, because each git hook starts a Gitea process. The benchmark disables the hooks that do nothing in those steps: 0.3 s and 2 s.

## Results and what remains

The figures in `past-measurements.md` are one run, at a load average of 40 to 100 on 32 cores. There is no alternating comparison, and no complete run with 800 queued: opening that many took 10 minutes.

- Idle traffic is 1,170 API requests an hour with 400 labelled, against the computed 1,080. Neither term depends on the number of pull requests, apart from the full list, which was then hourly and [now adds 60 an hour](bugs/restored-code-host.md#a-lost-verdict-stayed-lost-for-an-hour).
- A group is bound by Gitea. The check before landing sends 1,200 requests, whose idle times sum to about 110 ms per pull request: 50 for the pull request, 33 for its checks, 14 and 10 for the
  reviews and timeline. With 8 pull requests in flight and the checks overlapped, 300 need at least 2.8 s. If that time is all CPU, 5 cores need 6.4 s. They took 19.8 s, push included.
- **Limiting the merges to 6 did not keep labels fast during a group:** 13.5 s at p50. The cause was not isolated. A merge call then took 560 ms and a status 410 ms, so the label's own request may wait for SQLite's
  write lock, and its webhook for those of the merges. A lower limit is the next thing to try.
- A failover cost about 1,500 requests, mostly 2 for each recent verdict and 4 for each labelled pull request. Reading only the verdicts whose pull requests are still open would remove about half.

## The full load on separate machines

- **Set-up.** A push of 45,000 refs did not end in 2 minutes. Gitea opens one pull request at a time even on PostgreSQL, and 12 concurrent requests exceeded 20 s in the full
  repository. The benchmark opens them in a small one, at 7 a second, and adds the files and refs afterwards.
- **Gitea's work per push** was the bottleneck. `AddTestPullRequestTask` calls `GetDiverging` for each open pull request, with a temporary repository and two fetches. After
  64 pushes, 64 such repositories existed at once. Fewer pushes through `landing.min_push_interval`, and a later Gitea, are untried.
- **The roofline of a group.** On an idle Gitea with 8 cores, 300 requests with 16 in flight took 3.3 s for the pull request, 1.4 for reviews, 1.2 for the timeline and 1.9 for
  checks. The cheapest request took 0.9. The real 10.7 s were 1.2 until the first read of reviews, 5.5 of reads, 3.1 for the commits and the start of the push, and 0.8 in the push.
  Reading only the timeline and `/statuses` would take 2.5 s. It was not built, because it would still miss 5 s and would trust the record of pushes.
- **Labels behind a group.** The guess about SQLite was wrong. Their webhooks were delivered at once, but two labels were first read when the group ended. A landed commit's
  `#N` changes that pull request's version, so the next poll promoted the whole group to immediate work. It no longer does. The fix has a test, but followed the run.
- **A failover** would have read 714 queued pull requests with 4 requests each, and 570 verdicts with 2. A new leader now reads the 24 latest versions, one further queued pull
  request every 10 s, and the verdicts near the newest or a labelled one. Two minutes still had 2,068 requests, with 100 waiting pull requests, 49 labels and 26 verdicts.
- The run's own report subtracted the verdicts of overtaken dependencies, which gave negative delays. The published delays until shown as merged were recomputed without those.

## Details that the manual omits (release 0.4)

The queue reads every pull request again before it lands. If a webhook is lost or you have none, it notices each change as follows:

| Change | Noticed |
| --- | --- |
| A label, review, push, new base or close | At the next poll |
| A check or dependency for which a pull request waits | After a quarter of the time that it has waited, and at least one poll. While other webhooks arrive, after that whole time, and at least six polls |
| The branch protection, or who may write | Within six polls |
| Anything else, such as a check that fails while the pull request is queued | On GitHub, within six polls. On Gitea, the queue reads two pull requests in turn every six polls |

Every 2 s, the leader updates up to 20 statuses whose cause of waiting has changed or whose estimate has passed, with one request each.
After four updates, a status no longer distinguishes building from waiting, but still shows every pause, hold and outage.
