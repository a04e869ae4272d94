# A pull request landed again without its feature

A model, as tester, found it. One pull request reverted two landings, or one together with a note, and named no commit. The original branch with a fix then landed as the fix alone.

**Cause.** A revert needed a commit id in its message, or the landing's paths. Anything else was an edit.

**Fix.** The hunks of each inherited landing are compared with what would land. [Lost edits](../lost-edits.md) has the account and the cost.

**Test.** `LostEditTest` and `RandomHistoryTest`.
