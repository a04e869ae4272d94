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
Code that selects a few event types still uses `instanceof`, and so do the checkers of the public log, which must accept unknown types.

## `verification`
It depends on `simulator`, because the checks of the build model read the workload. The simulator's end-to-end tests moved with it.
