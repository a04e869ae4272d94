# Small answers contradicted the manual

Found by a model, as a tester.

| Request | Fix |
| --- | --- |
| `HEAD` | It has the status of `GET`, or 405 on the routes that stream or block |
| A field or query parameter on a route without any | Status 400. `ApiRouter.addPost` checks the parameters of every route |
| A filter of the greatest length | Headers may have 64 KiB |
| The id `(mainline)` | Still refused with status 400, and now documented. Stored commands and published events use that text for checks, so accepting it would make them ambiguous |

Tests: `ReadRoutesTest`, `ControlRoutesTest.routeWithoutFieldsRefusesOne`.
