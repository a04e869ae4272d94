# The fix of a bad `jobs.yaml` could not land

Found by a model, as a tester. While the mainline's file was invalid, the lander threw before any landing, so only a direct push could repair it.

## Fix
While the file is invalid, the lander lands a change that edits it, and nothing else. That change has passed the jobs that were last valid, and its file is validated as usual.
A repair usually affects all targets, so it must be made urgent if other changes precede it; `status` says so. Landing all changes on the last valid jobs was not built, because a job that the
push was to add would be skipped.

Test: `JobFileTest.onlyARepairLandsWhileTheFileIsInvalid`.

## A valid job that can never pass
Its repair was built with that job, and was held. Now, if a job fails for a change that edits only `jobs.yaml` and replaces that job, the worker runs the job without the change, as a check of the mainline.
If it fails there twice, the new command decides. Such a change gains nothing by this, because on a healthy mainline it could replace the job anyway.

| Rejected by reasoning | Problem |
| --- | --- |
| Build every edit with its own jobs | A change could remove its own checks |
| Skip the run without the change | A job that guards `jobs.yaml` itself could be removed |
| Let the lander require the repair's jobs while the mainline is broken | Other changes would get verdicts from jobs that may never land |

Test: `JobRepairTest`. A model, as reviewer, found that the first version kept `MERGEQ_CHANGE_ID` in that run, so a change could remove a job that examines changes.
Cost: up to four commands in one such build. The job must [also have failed on another worker](job-repair-passes-on-broken-worker.md).

## A job whose labels no worker has
It never runs, so its repair waits. The queue cannot waive it safely. Take two clusters with the same log and the same change, which removes a job. In one, the label is misspelled. In the other,
the job guards `jobs.yaml`, and its only worker is down. Any rule gives both the same result, and landing is wrong in the second.

| Rejected by reasoning | Problem |
| --- | --- |
| Waive the job after a timeout | An outage of that length lands a change that the job rejects |
| Waive it if no worker has ever had the labels | A new cluster, or a new platform, looks the same until its first worker connects |
| Run it on any worker | A job for another platform fails there with and without the change, and so counts as broken |
| Refuse an edit that adds such a label | It misses a direct push and a retired platform, and fails a valid change while workers restart |

Only the operator knows which case it is, and says so by giving the labels to a worker. With `labels: [default, defualt]` and a restart of that worker, the waiting repair landed on a real cluster.
No direct push is needed. Expected failure: `known-bugs/builds-repair-of-unstaffed-job.py`.
