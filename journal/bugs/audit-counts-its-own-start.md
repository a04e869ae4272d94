# The audit counted its own start as a late release

A model ran the scenario `ci-platforms` twice. Both times the first check of the mainline was reported as released 3.8 and 4.7 s after its stop, while the log had its release 0.7 s after it.

**Cause.** The audit takes an event's first delivery for its time. That build had stopped 3 to 4 s before the audit sent its first request.

**Fix.** For a build that stops before the first delivery, the log's time of the release must be within the limit, and so must its delivery after that first one. The limit and all other builds are unchanged. A second reader, a model, accepted the correction.

The second record then passed. The first keeps one other violation, a release after 2.118 s with a limit of 2 s. It ran on three cores that it shared with a Maven build, at a load of about 100.
