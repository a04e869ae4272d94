# Modules, packages and dispatch

## Packages of `core`
The managers and the mutable state share package-private fields, which is what keeps the planner from mutating the queue. Moving
them into `queue`, `ledger` and `mainline` would make every such field public, so that was not built. Those packages hold the
immutable values, and the state machine stays in the root package, which still has about 60 files. A sealed interface also cannot
have implementations in another package outside a named module, so the mainline's commands and events stay there too.

## Unhandled commands and events
Release 17 has no pattern switch. An enum of types needs a cast in each case, and an ArchUnit rule over `instanceof` keeps the chains.
Visitors cost four lines per record and fail at compile time, so the state machine, the event mappers and the planners use them.
Code that selects a few event types still uses `instanceof`, and so do the checkers of the public log, which must accept unknown types.

## `verification`
It depends on `simulator`, because the checks of the build model read the workload. The simulator's end-to-end tests moved with it.
