# Small answers contradicted the manual

Found by a model, as a tester.

| Request | Fix |
| --- | --- |
| `HEAD` | It has the status of `GET`, or 405 on the routes that stream or block |
| A field or query parameter on a route without any | Status 400. `ApiRouter` checks the parameters of every route that needs a token. The first fix missed five reads, as a run of the upgrade steps showed |
| A filter of the greatest length | Headers may have 64 KiB |
| The id `(mainline)` | Accepted under rules version 4. Checks keep that text as their head, so the planner and the checker now recognize a check by its kind |

Tests: `ReadRoutesTest`, `ControlRoutesTest.routeWithoutFieldsRefusesOne`, `FailureCauseTest.changeWithTheIdOfAChecksHeadIsAnOrdinaryChange`.
