# The page showed four wrong states

Found by a model, in a browser. A queue without slots looked healthy, a frozen one paused, and a forbidden one like an outage. A build could read "passed preempted".

**Cause.** The API lacked the first two facts, and the page treated every error as an outage.

**Fix.** The summary has `max_slots`, and the list `frozen`. A refusal is shown as such, and a preemption that came too late is omitted.

**Cost.** Two optional fields.

**Test.** `QueuePageIT`, in Chromium. The label of the build has no test.
