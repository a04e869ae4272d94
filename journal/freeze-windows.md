# Timed pauses and freeze windows

## Problem

Teams stop landing for releases and weekends. With only `pause` and `resume` that took a cron job, which misses the start if its host or
the leader is down, and whose `resume` also ends the pause of an incident.

`core` must replay identically on every JDK, so it cannot call `java.time`: time zone data differs between JDK updates.

## Where the calendar is evaluated

The options were compared by their failures. Only the last was built.

| Option | Failure |
| --- | --- |
| The leader proposes a pause and a resume on time | After a restart inside a window, a build result or a landing can precede the leader's first tick |
| The command lists the next occurrences, and the leader extends the list | The list depends on the time of the request, so a retry is not equal to its first attempt. A cluster that is down beyond the list needs a further state |
| The command carries the zone's offsets | `core` needs its own conversion of local times, which is two loops in `ZoneOffsets` |

The offsets cover 2025 to 2099, which is 150 transitions for Berlin. `FreezeMapperTest` compares two years of daily windows, at 32 start
times in six zones, with the JDK. A new leader replaces the offsets only if its time zone data is newer and differs, so that coordinators
with different JDKs do not alternate.

## A start needs no command, but an end does

`QueueView.getLandingPause` evaluates the windows once the cluster's time has passed the stored time of the next update. Every command
advances that time, even a rejected one, and a leader synchronizes its clock before it proposes anything. So the first `BeginLanding` after
a downtime is refused. A pause ends only with `AdvanceTime`, which emits `landing_resumed` before any landing.

Applying due updates at the start of every command would have been simpler to state, but a rejected command has no events.

`AdvanceTime` emits the same events as the controls, and `PatternQueues` passed the first control event of a transition on to a pattern's
queues. The end of a pattern's window would thus have ended their other pauses, so time is excluded there.

A push cannot be stopped at an instant. Landing therefore stops 5 s early, in which the leader abandons a push that still runs. A remote
that completes a push later, while the leader cannot reach it, can still land it inside the window.

## Decisions for users

- `resume` leaves a freeze. Whoever ends an incident on a Saturday has said nothing about the weekend. `freeze lift` is explicit, and expires.
- Urgent changes wait, as in a pause. Urgency only orders the queue, and a label on the code host can set it.
- An end time cannot shorten another user's pause, because a script's `pause --until` would end an incident's pause unnoticed.
- A boundary on a repeated or skipped local time takes the reading that freezes longer. Using the transition for both boundaries
  would make a window from 02:15 to 02:45 empty once a year. `pause --until` refuses such a time, because its user is there to be asked.
