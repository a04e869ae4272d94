# A branch landed without the lines or words that a partial revert had removed

A model listed this as a [limit](../lost-edits.md#limits).

**Cause.** `LandedFile` took an inserted block for undone only if all its lines were gone, ignored every edit of an added file, and compared whole lines.

**Fix.** A commit is also a revert if all that it does to a file is take back lines or words of the landing. The branch is refused if those are still missing at the position of the landing's hunk, and its head has them.

Counting every later deletion of an inserted line was not built: each rewrite of a new function would refuse the children of its author. So a commit that removes a part and makes another edit of the same file remains an edit. Only a message could say more.

**Cost.** The last 600 commits at d67812e4 were replayed as squashed landings. A child adds one file to every fourth.

| Landings since the parent | Children | Refused before | Refused now |
| --- | --- | --- | --- |
| 1 | 137 | 1 | 2 |
| 10 | 137 | 7 | 8 |
| 50 | 137 | 20 | 21 |

The three further refusals have one parent. The words of a patch over 2 MiB are not read, and only its lines count.

**Tests.** Five new cases of `LostEditTest.refusesChildAfterRevertOf`, which failed before. One replaces the case "inserted block is shortened" of `landsChildAfter`, which asserted this bug. That test has four new cases that must still land.
