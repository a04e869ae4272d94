# A problem of the whole cluster did not pass the filter `events`

Found by a model, as a tester, on real processes. The manual says that it passes every filter.

**Cause.** It was exempt only from `queues`.

**Fix.** The code follows the manual. Correcting the manual instead would have left an operator who relied on it uninformed.

**Cost.** Receivers with `events` now get these notifications.

**Test.** `NotificationsFileTest.readsFiltersAndShowsNoSecret`.
