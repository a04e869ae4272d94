# A new leader ignored `landing.min_push_interval`

Found by a model, as tester, by reading. The end of the interval was only in the leader's memory, so the first landing after a failover or restart could come at once.

**Fix.** The lander also counts the interval from the latest landing in the history. A delay from the start of each term was rejected: the interval has no upper limit.

**Test.** `LandingOptionsTest.waitsForMinimumIntervalAfterTheLandingOfAnotherLeader`.

**Cost.** With that setting, one indexed read in each step of the lander.
