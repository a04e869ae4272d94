# `connect` accepted another repository than the cluster's

A model found it as a tester. The command locked the other repository's default branch, and neither repository could queue anything.

**Options.** Comparing URLs would refuse SSH, host aliases and renamed repositories. Comparing only commits would accept a fork that is up to date.

**Fix.** Unless the URLs are equal, `RepositoryComparison` asks the host for the id of the repository that the git URL names, and then compares the tips of the default branch and the fence.
`connect` and `connect --check` report a difference as `MISSING`, before they modify anything. For a cluster that was connected wrongly before, `status` shows the problem: in shadow mode from the same comparison,
and otherwise because the host does not show the cluster's fence.

**Limit.** A copy with the same tips passes if the git URL names no other repository of the host. The fence then reveals it, after the branch has been protected.

**Tests.** `GiteaIT.connectRefusesAnotherRepository`, `GiteaClientIT.gitUrlOfAForkOrOfACopyWithOtherCommitsIsAnotherRepository`.
