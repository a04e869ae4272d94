# A sign-out failed during an election

Found by CI: `SignOutIT.noCoordinatorAcceptsTheSessionAlthoughOneMissedTheSignOut` failed when the coordinator that it kills was the leader.
The sign-out got status 503 at once. The page discards its token before the response, so nothing repeated the request, and a copy of the session stayed valid.

**Cause.** Rules version 4 commits a sign-out to the log, which needs a leader. Release 0.4 needed only a majority.

**Fix.** The command is idempotent, so the coordinator repeats it for 4 s. The waiting threads count towards the limit of 256 waiting sessions. The cluster test is unchanged.

**Test.** `AuthenticatorTest.signOutSucceedsAcrossAnElection`. On three real coordinators, a sign-out 30 ms after a kill of the leader:

| Code | Status 200 | Duration |
| --- | --- | --- |
| Release 0.4 | 3 of 3 | 0.6 to 0.7 s |
| Before the fix | 0 of 3 | |
| After the fix, on an overloaded machine | 12 of 12 | 0.7 to 1.9 s |

**Cost.** Without a quorum, status 503 comes after 4 to 7 s instead of within 3 s.
