# Requests and cursors that outlive their state

## Controls without a version
A `resume` that a paused coordinator delivers late lifts whatever pause exists by then. Two ways to keep the parameter optional
were considered and not built. Accepting it from the actor of the pause fails when administrators share a token. Refusing a repeat
of an applied request fails for a late first attempt, and breaks a script that pauses and resumes twice. So `control_version` is
required. A full pause and a drain are exempt: a late one stops work visibly and lands nothing, and both are used in emergencies.

## Event cursors after a restore
A gap in the stored sequences would have touched retention, paging and truncation, which all assume consecutive numbers. Instead
the HTTP layer adds an offset per epoch. It applies to all events, old ones too, so `event_cursor - 20` is still a cursor.
Cursors of an earlier epoch are accepted up to the backup's last event.

## Cancellations after a backup
No backup can know them. The restored queue is paused, which leaves the decision to the operator.
