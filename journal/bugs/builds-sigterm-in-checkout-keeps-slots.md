# A stop during a checkout kept the slot

A model, as tester, sent SIGTERM while a checkout waited for a server. The slot stayed charged for a minute, because a build noticed a stop only between its steps.

The merges and the checkout now run on another thread, and a stopped build reports at once. Its workspace returns to the pool when the step ends. Interrupting the step was rejected by reasoning:
every cancellation would then cost a new checkout, and a dying git could write into the next one. `CheckoutContentTest.stoppedBuildIsReportedWhileItsCheckoutWaitsForAServer` shows it.

The next build may wait for that workspace.
