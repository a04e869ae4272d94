# Behind a buffering proxy, a slow hook failed a valid change

Found by a model, as tester.

**Cause.** The idle timeout doubled per kind of command, and the fast push of the fence that follows each timeout reset it. Repeated timeouts then counted as refusals.

**Fix.** A separate kind for landings would not suffice, because the fast landing of another change resets it too. Each push therefore has subjects, such as its changes or its commit,
and waits twice as long as the previous push with any of them. The same holds for pins, probes and records. A hook of 33 s lands at the second push.

A timeout, a gateway's status 504, a full disk on either side, a missing commit and a lease that an outdated read supplied are never evidence. Such a change is requeued only after 15 minutes:
before the timeout has reached its maximum, a later change would get the longer timeout and win.

**Tests.** `FailureIsolationTest.landsChangeWhoseHookOutlastsTheIdleTimeout` and the three tests before it, `PushRefusalTest`.

**Cost.** A change whose hook never ends no longer fails. It is named in the status until somebody cancels it. Each retry can block the lander for 10 minutes, so while others land it is retried once an hour.
A change that conflicts with it lands only directly after a retry.
