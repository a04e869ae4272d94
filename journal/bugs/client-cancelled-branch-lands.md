# A repeated branch submission landed a cancelled branch

Found by a model, as a tester. A request that was answered with the id of the branch's pending change left no record. A later copy of it was therefore a new request.

From rules version 4, the command `RecordAlias` stores that answer before it is given, as a row of the history. A copy gets the same answer, or `conflicting_content` if the branch has moved.
The state machine refuses a change with such an id, which covers a copy that is being analyzed at the time.

| Option | Result |
| --- | --- |
| A cancelled change with the request's id | Not built. Lists and `status ID` would report a cancellation of a branch that lands |
| A map in the snapshot | Not built. It would grow forever, in every copy of the queue |

Cost: one more command for such a request, and a new kind of row. Until every coordinator is upgraded, the answer is not stored. Test: `RepeatedRequestTest`.
