# A change could remove a job that examines changes

A regression of [the repair of jobs](builds-known-k23-fix-of-jobs-cannot-land.md), whose account has the cause and the fix. `JobRepairTest` shows it.
