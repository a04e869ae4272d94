# The fix of a bad `jobs.yaml` could not land

Found by a model, as a tester. While the mainline's file was invalid, the lander threw before any landing, so only a direct push could repair it.

## Fix
While the file is invalid, the lander lands a change that edits it, and nothing else. That change has passed the jobs that were last valid, and its file is validated as usual.
A repair usually affects all targets, so it must be made urgent if other changes precede it; `status` says so. Landing all changes on the last valid jobs was not built, because a job that the
push was to add would be skipped.

Test: `JobFileTest.onlyARepairLandsWhileTheFileIsInvalid`.

## Still open
If the file is valid but a job can never pass, its repair is built with that job, and fails. Building a change with its own jobs would let any change remove its checks, so it needs a rule
for when that is allowed, such as only while the mainline is broken. That rule is not written. A direct push repairs it.
