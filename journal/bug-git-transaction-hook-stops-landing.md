# An error of one change stopped all landing

Found by a model, as a tester. A `reference-transaction` hook declined one change. That change and an independent one stayed pending, with
`Remote error ... ref updates aborted by hook`. This is also the account of `git-K7-hook-wording`, and of the lander's part in
`git-job-file-stops-landing` and `git-merge-crash-stops-landing`.

## Cause
The lander knew one error that belongs to a change: a status with the word `declined`, whose wording differed from that for a probe. Every other
error was an outage. After a failed push the bisection pushed only its first suspect, and after an exception the same group was merged again.

## Fix
`FailureIsolation` narrows any failed attempt to one change, retries it alone, and alternates that with the changes that do not depend on it.
`LandingDiagnosis` repeats the failed step with other content. A change fails only with such evidence; `docs/operators/landing.md` has the table.
An intent whose commits cannot be reproduced, or whose push times out, is abandoned instead of repeated, so that a new one can leave the member out.

| Option | Result |
| --- | --- |
| Add `aborted by hook` to the known words | Not built. A probe never reaches that hook, because its conflicting refs fail first, so a freeze would fail valid changes |
| A probe that is declined in other words counts as evidence, as before | Removed. A freeze that quotes the subject failed valid changes |
| One later landing is enough at once | Not built. Under a rate limit, the other change takes the only token. The landing must directly follow a refusal, and the refusals must go on for 15 s |
| Move the change behind its dependents | Not built. In a freeze it would reorder conflicting changes and rebuild them without end |

## What remains
If a `reference-transaction` hook declines a change and every other pending change depends on it, nothing distinguishes that from a freeze. They wait, and
`status` names the change. A new leader starts the search again.

## Cost
While a change is isolated, each landing is preceded by one retry and its probes. Independent changes may land in another order after a freeze.
A change that a hook declines along with both generated probes now waits for another pending change, even if the hook's messages differ.

## Tests
`FailureIsolationTest` injects an error for one change into each step, and has the hooks. `RemoteFaultTest.assertRecovers` required one order of
landing; where a push is refused, it now lets the one independent change pass the others, which the fix needs. A second reader, a model, agreed.
That reader also suspected the case in which a landing counted as evidence although a backoff had preceded it; a retry now always comes first.
