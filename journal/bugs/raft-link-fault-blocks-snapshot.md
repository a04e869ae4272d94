# Two link faults left a coordinator ready but useless

Found by a model, as tester. 

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A demoted node without a link to the leader never got its snapshot | Its own old log named it a voter, so it used no relay | Routes follow the most recent log | `PollingRoundTest.relaysForADemotionThatItsOwnLogLacks` |
| A leader that no peer could call kept leading | A successor needed a link to every voter, the old leader included | If no quorum can call the leader, links to a quorum suffice | `LinkFaultTest.leaderThatNoPeerCanCallGivesWay` |
| Those nodes reported ready | Readiness counted only heartbeats | A node whose own reads have failed for 5 s is not ready | `LinkFaultTest.followerThatServesNoReadIsNotReady` |

**Cost.** Four read barriers per second and coordinator.
