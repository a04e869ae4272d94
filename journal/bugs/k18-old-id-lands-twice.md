# An old id could land twice after a restore

[lost-change-ids.md](../lost-change-ids.md) admitted it. Only the ids of the newest 100,000 commits were known.

**Cause.** A set of all ids would grow without limit.

**Fix.** A Bloom filter of 3.6 MB covers the whole mainline, and a search of the history confirms each match. The first scan now reads the whole history. The same commits cannot land twice under any id, by [rule 1](../landed-content.md).

**Test.** `MainlineChangeIdsTest.keepsAllIdsAcrossPagesAndCalls`, which replaces the test of the limit.
