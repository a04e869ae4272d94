# landing-restore-deleted-branch-stops-all

It has the cause and the fix of [landing-deleted-branch-keeps-intent](landing-deleted-branch-keeps-intent.md).
