# The fix of a broken mainline never left its probe

**Problem.** With a budget of 3, a backlog of 30 branches and a broken mainline, the default policy held every change for verification and probed each again after two build durations.
The members of a failed probe became due together, so they formed the same probe each time: one probe of three changes ran 17 times in 80 s. While the mainline is broken, no failure is evidence,
so nothing split it. The fix could then not land if a defective change shared its probe. Nor could the repair of a required job, which a worker tries only in a build of that change alone.

A first correction was in the worker, which took a probe with one member for a group. That landed the repair where it was the only change on `*`, and so had probes of its own. In a repository without a targets file, it changed nothing.

| Option | Result |
| --- | --- |
| Other members in each round | Not built: the repair of a job would still never be alone |
| Only probes of one change | Not built: finding a fix among n changes then takes n builds, although one shared round usually suffices |
| Two shared rounds, then a probe of the change alone after 2, 4, 8 and so on failures | Chosen. Repeating it covers a flake in that probe |

That alone failed on real processes: the fix got no probe for 60 s, because probes were chosen by age, and the oldest changes were due again before the later ones had a slot.
An untried change on a broken target now comes first, and the others are ordered by the time since their last failure.

**Limit.** These probes do not back off as the retries of other held changes do, so they fill the free slots for as long as the mainline is broken.
