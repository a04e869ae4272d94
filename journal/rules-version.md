# Versioning the rules

## Problem
The log stores commands. Release 0.2 changed one rule by adding a flag to one command (`lands_without_build`), and still needed a
pause for its upgrade. Release 0.3 changes failure attribution, hedges, probes, order and the representation of paths.

## Options
| Option | Result |
| --- | --- |
| A flag per command | Not built. An old replica ignores an unknown Protobuf field, so it applies another rule without an error |
| Log results instead of commands | Not built. It replaces the stored format, and old logs would still need the old rules |
| One replicated version, raised by a command | Chosen. An old replica cannot decode that command and stops |

The leader asks all peers at once and discards incomplete polls, so an answer from before a downgrade does not count. The check
for commands that need a later version is in the batcher as well as the state machine: a rejection after the commit would be too
late for a replica that cannot decode the command. A snapshot's manifest carries the rules version in its envelope, because
release 0.2 would otherwise load a newer snapshot and drop the fields that it does not know.

## The golden log
The earlier check was a checksum over `toString` of commands, events and snapshots, so any new record component changed it. The
golden log holds encoded entries with their rejections and public events. Version 1 has 30 seeds of random commands, applied by
commit b2cd698, with 24 event types; it takes 680 kB. Added JSON fields are allowed.

## The digest
| Option | Result |
| --- | --- |
| Hash the encoded snapshot | Not built. Equal states have different encodings when one replica loaded a version 1 snapshot and another replayed |
| The leader logs its digest, and a follower that differs stops | Not built. A wrong leader stops both correct followers, and again at each replay |
| Replicas compare digests of selected fields; one stops if a majority agrees on another | Chosen. It changes no stored format |

The digest includes the event count and the last build id, so a divergence in a field that it omits shows once it has an effect.
A restarted replica serves its wrong state until the next comparison: 32 s on a busy queue, and until the next entry on an idle one.

## The one exception under version 2
In release 0.3, a landing evaluated every head that `OmissionIndex` listed, and a restore changed that list. No deterministic rule
can equal both replicas, so version 2 now evaluates the heads whose valid builds the landing affects.

A differential replay against fa504c3 applied 491,864 random commands in 600 runs, 150 under version 1 and 450 under version 2.
The events of 599 runs were identical. In the other, a change with dependencies, eight failures and a deferred failure had an
invalidated probe. Release 0.3 failed it at a dependency's landing, and release 0.4 does not evaluate it then. Two more runs
differed only in a final change's id in `unconfirmedChanges`. Moving the heuristics to `core.legacy` changed no event or snapshot.

| Option | Result |
| --- | --- |
| Keep the index's answer under version 2 | Not built. It replays a log exactly, but replicas of 0.4 could diverge until the version rises |
| Count invalidated probes too | Not built. Release 0.3 counts one only until the first landing on its target, which the state does not record |
| Only valid builds decide | Chosen. In a rolling upgrade, the state above can make a replica differ from the others, which the digest detects |

No function of the stored state can equal a replica of 0.3 that never restarted. Two logs were applied to fa504c3. In one a head's probe
precedes the landing of its first dependency, and in the other it follows. Then 32 lost builds evict the probe's record, and the head's
failure is deferred. The two snapshots are equal, but the next landing ends the deferral in only one. The same `FundBuild` is then
accepted by one and rejected by the other.

## Logs of unreleased commits

Version 4 stayed open until release 0.5, so its verdict rules changed between commits. A log that an earlier commit of 0.5 wrote opens, but is replayed with today's rules.
A second reader, a model, saw a change that `abbdee61` had failed for a contained prerequisite become pending again, and land. Logs of released versions replay unchanged.

## Exact rules and limits in release 0.6

### Rules versions

The log stores commands, not their results. If a new release changed a rule, replicas would disagree during an upgrade. The queue therefore has a replicated
`rules_version`: 1 for releases 0.1 and 0.2, 2 for release 0.3, 3 for release 0.4, 4 for release 0.5, and 5 for release 0.6. Release 0.7 has version 6. The package `core.legacy` has the old rules.

The leader raises the version once every coordinator supports the next one. Until then, a request that needs the new rules gets status 503. The
version never falls, and an older release stops with an error.

Versions 1 to 3 are only replayed. Before anything else, a leader raises such a log, which includes a new cluster's, to at least version 4. After a recovery,
it does so in the first entry of the epoch, once landing is paused. While a peer answers that it runs release 0.4 or earlier, the leader commits nothing.
It does not wait for a silent peer: if that one runs such a release, it stops at the entry and keeps its data.

Every 30 s while entries are committed, the replicas compare digests of their states at the same log entry. One that differs from a majority stops: move its data directory aside and restart it.
After its start, a coordinator is not ready, and answers nothing, until the version is at least 4 and a majority has its digest.
