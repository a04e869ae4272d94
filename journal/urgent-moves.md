# Moving urgent changes

## Problem

An urgent fix was funded first, but still waited for its dependencies and for a pause.

## Design

The order follows from the urgencies: after each command, `MoveManager` moves whatever differs. One rule then covers marking,
clearing, a cancelled descendant, the release of a held change and the upgrade to rules version 2. Moves wait while a landing
intent is open. Placing the change behind the intent's members instead would save only the seconds of one push.

A change may need an earlier one without declaring it, and then fails once it has passed that change. So an urgent change that
would fail on a target of a passed change moves back instead. The price is a later verdict for a really defective urgent change.

## Unlimited moves stop the queue

`benchmarks/run urgency`: `peak` with six urgent changes an hour, three seeds, latencies in minutes. Without urgent changes
the median p99 is 54.

| Variant | Urgent latency in builds, p50 | p90 | p99 of all changes |
| --- | --- | --- | --- |
| No limit; a move rebuilds the planner | 1.00 | 1.00 | 318 to 366 |
| No limit; the planner follows a move | 1.00 | 1.00 | 184 to 244 |
| A change is passed in at most one round | 1.21 to 1.63 | 2.1 to 2.7 | 56 to 62 |
| At most two rounds (chosen) | 1.00 | 1.5 to 2.0 | 56 to 66 |

The first guess was that wide changes starve, because nearly every urgent change conflicts with them. The event log refuted it:
the changes that held up the queue had 2 to 14 targets and were passed only one to four times. An urgent change passes the oldest
changes, on which most others depend indirectly. While one of those is rebuilt, the next urgent change discards the pass of
another. Counting only a change's own conflicts would miss this, so `MoveLimit` counts every round during which it was pending.

A round lasts five minutes, so that several fixes marked together all reach the front. A pause lifts the limit, which gives an
operator a sure way to the front. With 30 urgent changes an hour, p99 stays at 61 to 75, and their median rises to 1.3 to 1.6 builds.

## Exact rules and limits in release 0.6

### Landing a fix during an incident

An urgent change waits only for its stack ancestors and for earlier urgent changes, so it usually lands after one build. A push that is in progress
finishes first, and a held change moves only when it is released. A branch that is part of a pending change is released at once, and that change later lands the rest.

The conflicting changes that it overtakes must be built again, which delays them by about one build. A change can therefore be overtaken only twice.
All moves within five minutes count as one, and the limit does not apply during a pause.

An urgent change might need a change that it overtook. If it fails on a target of such a change, or does not merge without it, mergeq moves it back instead of failing it, and
`mergeq controls` lists that under the user `(mergeq)`.
