# Chains of holds sustained themselves

A model found it while testing or measuring release 0.4. Changes waited for up to 26 hours in one simulation, whose other parameters were not recorded. One guess at them overloaded both releases so far that neither run finished.
On [another overloaded workload](verdict-defects-cycle-through-holds.md), release 0.4 has 2,020 such holds, up to 11 for one change, and the slowest failure takes 104 hours. Release 0.5 has 572, at most 2, and 40 hours.
Its median time to land is 8.5 hours, against 8.1.

**Cause.** A change that waited for a suspect was awaited in turn, even after that suspect had failed.

**Fix.** Each change stores what it waited for. Once none of that can land, nobody waits for it. [Exits from waits](../waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `PrerequisiteTest.chainOfHoldsEndsOnceItsSuspectHasFailed`, which fails on 7c3a4259.
