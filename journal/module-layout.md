# Modules, packages and dispatch

## Packages of `core`
The managers and the mutable state shared package-private fields, which kept the planner from mutating the queue, but left 81% of
the module in one package. Options:

- Keep one package. Release 0.3 did, and the layout showed nothing of the design.
- Read-only interfaces in front of `PendingChange`, `Build` and `SlotLedger`. They double three types that the planner calls on its
  hot path, and the managers would cast.
- Packages by concern, with the shared members public and marked `@Internal`. An ArchUnit rule rejects their use from any other
  module, so the compiler's guarantee becomes a test's. This was chosen. The root keeps the state machine, its state and its snapshot.

A sealed interface cannot have implementations in another package outside a named module, so all commands are in `command` and all
events in `event`.

## Unhandled commands and events
Release 17 has no pattern switch. An enum of types needs a cast in each case, and an ArchUnit rule over `instanceof` keeps the chains.
Visitors cost four lines per record and fail at compile time, so the state machine, the event mappers and the planners use them.
Code that selects a few event types still uses `instanceof`.

The two checkers that rebuild the queue from the public log use a table, `EventHandlers`, that refuses a type which is neither handled nor
ignored by name. A visitor would have added five lines to each of about 35 records of the public API, and 19 or more empty methods to each checker.

## Files to touch
The goal was half as many files as release 0.3 needs. It is missed. The counts omit tests, the web page and callers of constructors.

| To add | Release 0.3 | Now | Removed |
| --- | --- | --- | --- |
| A change field | 8 | 7 | `ChangeCodec` |
| A control, counted for `drain` | 18 | 12 | Two codecs, `SnapshotConverter`, `QueueEvent`, `event.proto`, `Operations`, `EventTable` and `ControlClient`; `ControlEndpoint` and `EventHandlers` are new |

A field cannot go below five while `api` hides the types of `core`: the record, its stored form, the request, the response and the flag.

## Similar code that stays separate
- `DurationPrior` and `TimingModel` both learn build durations. The planner needs a mean that it updates with each outcome, on its own thread. The
  estimator samples whole distributions from an immutable copy, on the read thread. One model would change either the fitted policy or the estimates.
- `UnownedPaths` parses the stored reason, and `BuildReport.isWorkerShutdown` compares the stored message, because existing data has no other
  field for either. Each reader is in the class that writes the text.

## `verification`
It depends on `simulator`, because the checks of the build model read the workload. The simulator's end-to-end tests moved with it.
