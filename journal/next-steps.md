# What happens next, and who should act

## Problem

An explanation named the cause of a wait or a verdict, but not its end or its remedy. A held suspect's page did not say what releases it,
its failures read "invalidated", and after the release nothing showed the hold. A change whose urgency mergeq had cleared gave no reason.

## One step, written on the server

`NextStep` has an actor (nobody, the author or an operator) and a text. `WaitStatus`, `HoldWaits` and `VerdictSteps` choose it in exhaustive switches,
so a new wait reason, hold or failure reason does not compile without one. Clients print it unchanged.

- A pull request's status has 140 characters, and each new text costs a write. It gets only the sentence of the actor.
- The step of a verdict contains no user's text, so the comment can quote it as Markdown, also in a public repository.
- Longer summaries were the alternative. A client could then not tell whether to alert the author, and the status is derived from the summary's first sentence.

## The past of a change

Holds, urgencies and failed groups leave nothing in a final change. The options were compared by reading, and only the last was built:

| Option | Why not |
| --- | --- |
| Fields in the state and in `ChangeOutcome` | New stored formats and rules for a display. A failed group would be copied to up to 32 members |
| A scan of the event log from the acceptance | Its cost grows with all events of the cluster, on every poll |
| An index of the event log by change (chosen) | |

An index row is a key without a value. It outlives its event, and a recovery can reuse its sequence, so the reader checks the event that it finds.
Events from before the upgrade have no rows. The event of a cleared urgency does not say which of its two causes applied, so the text names both.

## Candidates of a conflict

A verdict listed candidates if a conflict had a probability of 2%. On `peak` with seeds 1 to 3, 1,244 changes failed a build, 156 of them only through a conflict.
Eleven verdicts named one partner, all correctly. The lists of the others:

| Minimum probability | Lists | On a change with its own defect | With the real partner |
| --- | --- | --- | --- |
| 2% (before) | 741 | 597 (81%) | 114 |
| 10% | 505 | 369 (73%) | 106 |
| 20% | 323 | 198 (61%) | 99 |
| 30% (chosen) | 211 | 104 (49%) | 81 |
| 50% | 96 | 23 (24%) | 55 |

At 30%, both causes are equally likely, and the message names both: "it has a defect of its own, or conflicts with A or B". It costs 33 true lists and saves
493 misleading ones. A verdict without candidates advises a rebase too, if the failure does not reproduce. The planner of groups uses the same minimum, without a measurement of its own.
