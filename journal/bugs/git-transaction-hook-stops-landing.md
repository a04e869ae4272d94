# An error of one change stopped all landing

Found by a model, as a tester. A `reference-transaction` hook declined one change. That change and an independent one stayed pending, with
`Remote error ... ref updates aborted by hook`. This is also the account of `git-K7-hook-wording`, and of the lander's part in
`git-job-file-stops-landing` and `git-merge-crash-stops-landing`.

## Cause
The lander knew one error that belongs to a change: a status with the word `declined`, whose wording differed from that for a probe. Every other
error was an outage. After a failed push the bisection pushed only its first suspect, and after an exception the same group was merged again.

## Fix
`FailureIsolation` narrows any failed attempt to one change, retries it alone, and alternates that with the changes that do not depend on it.
`LandingDiagnosis` repeats the failed step with other content. A change fails only with such evidence; `journal/real-remotes.md` has the table.
An intent whose commits cannot be reproduced, or whose push times out, is abandoned instead of repeated, so that a new one can leave the member out.

| Option | Result |
| --- | --- |
| Add `aborted by hook` to the known words | Not built. A probe never reaches that hook, because its conflicting refs fail first, so a freeze would fail valid changes |
| A probe that is declined in other words counts as evidence, as before | Removed. A freeze that quotes the subject failed valid changes |
| One later landing is enough at once | Not built. Under a rate limit, the other change takes the only token. The landing must directly follow a refusal, and the refusals must go on for 15 s |
| Move every refused change behind its dependents | Not built. In a freeze it would reorder conflicting changes and rebuild them without end |
| Requeue it only if no probe reaches the step that refuses it, with a backoff | Built, as `RequeueChange` under rules version 4. Without it, one declined change stopped a queue in which all changes share a target |
| A real empty commit as the probe | Not built. It would put an untested commit on the mainline |
| A push with the same old and new value as the probe | Not built. Git's client omits it, and a freeze that examines the new commits would accept it |

## What remains
While no other change is pending, nothing distinguishes a `reference-transaction` hook that declines the change from one that declines everything. It blocks nothing, waits for the
next submission, and `status` names it. A new leader starts the search again.

## Cost
A freeze by a `reference-transaction` hook requeues the first change after 15 s, and further ones after 1, 4, 16 and 64 more minutes. Each requeue repeats the dependents' builds, and
until rules version 5 it [let the later of two conflicting changes win](../order-of-acceptance.md). Other freezes keep the order.
While a change is isolated, each landing is preceded by one retry and its probes. Independent changes may land in another order after a freeze.
A change that a hook declines along with both generated probes now waits for another pending change, even if the hook's messages differ.

## Tests
`FailureIsolationTest` injects an error for one change into each step, and has the hooks. `RemoteFaultTest.assertRecovers` required one order of
landing; where a push is refused, it now lets the one independent change pass the others, which the fix needs. A second reader, a model, agreed.
That reader also suspected the case in which a landing counted as evidence although a backoff had preceded it; a retry now always comes first.
