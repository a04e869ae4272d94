# `submit --wait` never returned after its coordinators were replaced

Found by a model, as a tester. The command kept the URLs of its start, and retried them without limit.

`submit --wait` and `events --follow` now read the cluster's coordinators every 5 s. After 10 s without an answer they reload the configuration file, and add those
coordinators to its URLs. `logs --follow` and `drain --wait` end with status 3, as before. Ending every wait with status 3 was not built, because a wait must outlast an outage.
A client whose file is not updated, and that was cut off during the whole replacement, still retries and prints why.

Cost: one more request every 5 s for each waiting command. Test: `SubmitWaitTest.followsTheChangeToACoordinatorThatTheClusterNamed`.
