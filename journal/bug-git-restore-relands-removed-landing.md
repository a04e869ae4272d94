# After a restore, a branch lands a commit that a force-push removed

A model that reviewed the [rules for landed content](landed-content.md) found it. A change lands after a backup, a force-push removes
it, and the backup is restored. A branch that still contains the removed commit then lands its content again.

**Cause.** `LandedChanges.isRecordedLanding` refuses such a branch only if the queue's history names that commit.

**Open.** It was found too late for a fix. Refusing every own commit with a change id would close it, but would also refuse a
cherry-pick of a landed commit, which is the remedy for other refusals. A test of the committer could tell the two apart.
