# Chains of holds sustained themselves

A model found it while testing or measuring release 0.4. Changes waited for up to 26 hours in one simulation, which was not repeated.

**Cause.** A change that waited for a suspect was awaited in turn, even after that suspect had failed.

**Fix.** Each change stores what it waited for. Once none of that can land, nobody waits for it. [Exits from waits](waits-and-evidence.md) has the design, the options that failed and the cost.

**Test.** `PrerequisiteTest.chainOfHoldsEndsOnceItsSuspectHasFailed`, which fails on 7c3a4259.
