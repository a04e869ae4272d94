# A change that a new dependency overtook landed without its new input

Found by a model, as a tester. `app` edits the target `c`, `library` edits `a`, and `edge` makes `c` depend on `a`. After two moves the order was `library`, `edge`, `app`.
`app` was built on `edge` without `library`, all three landed, and the mainline broke. A file that moves from `a` to `c` has the same effect, and so does a hold of `app`.

## Cause
A change that is submitted behind a pending edge gets a target of each change that it reaches through that edge. For a change that comes to follow an edge later, the lander
widened only those at the edge's end, not those at its start.

## Fix
Before a change that adds a dependency, or whose graph is unknown, lands, every earlier change that conflicts with it and is still undecided is widened too. A direct push has the same rule.
Discarding only their builds would be cheaper, but must be atomic with the landing, and needs a new command.

## Cost
An urgent edit of the targets file that adds a dependency gives all targets to every change that it overtook.

Test: `LandedContentTest.buildsChangeAgainIfItsTargetGainsADependencyThatLandsFirst`.
