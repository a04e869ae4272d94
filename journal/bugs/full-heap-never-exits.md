# A coordinator with a full heap collected garbage without exiting

**Found by** a model that filled the heap of real coordinators with [wide changes](limits-wide-change-after-wildcards-kills-cluster.md).

**Cause.** The launcher ends the JVM at an `OutOfMemoryError`, but Shenandoah and G1 throw none while each collection frees a little. Shenandoah then slows every allocation instead of pausing,
so a limit on the share of pauses would not notice it: at 87% of live objects, pauses took 1 to 29% of a second and mostly under 1%.

**Fix.** `HeapWatchdog` ends a node with status 3 when, for 30 s, the collectors have run 80% of the time and left 90% of the heap in use on average.
In a program that allocates without a pause under Shenandoah, it acted after 38 s with 88% of live objects, and not with 72%, which is a coordinator's share at the admission limit. No real coordinator was run until it acted.

**Not fixed.** A follower that installs a snapshot still holds the old state beside the new one. Dropping the old one first would have to block the threads of both copies, or a read would find an empty queue.
If both do not fit, the follower now exits, and its supervisor restarts it.

**Cost.** A node that would have recovered after more than 30 s is restarted.

**Test.** `HeapWatchdogTest` gives the rule its samples.
