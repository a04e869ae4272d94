# Regression tests of the bugs in builds

A model disabled the fixes below together in a copy of commit 081a7403, and ran the tests. "Release 0.4" means that the files of that release replaced today's.
Tests of unrelated behavior in the same classes still passed. A test that covers several bugs stops at its first failed assertion.

| Bug | Test | How the fix was disabled | Result |
| --- | --- | --- | --- |
| `builds-copied-cache-skips-make`, `builds-copied-cache-has-other-slots-paths` | `BuildIsolationTest.concurrentBuildSeesNoFileOfAnotherSlot`, `cacheOfRelease04IsDeleted` | `LayeredCache` and `SlotCaches` of release 0.4 | Both fail |
| `field-builds-share-ports`, `k31-sandbox-network` | `BubblewrapSandboxTest.concurrentCommandsHaveDifferentNetworkNamespaces`, `reachesTheLoopbackOfTheNodeOnlyWithItsNetwork`, `routesEverythingButLinkLocalAndLoopbackAddresses` | Always the network `host` | All fail |
| `builds-sandbox-shows-cluster-directory`, `builds-ci-job-alters-other-checkout` | `BubblewrapSandboxTest.hidesEveryClusterAndNodeBelowAConfiguredPath`, `hidesClusterInsideAnInstallationOnPath` | `NodeFileFinder` finds nothing | Both fail |
| `builds-wait-for-several-jobs`, `builds-failed-substitution-ignored`, `builds-errexit-lost-in-pipe-or-job`, `builds-ambiguous-command-accepted`, `builds-known-k15-hidden-failure`, `builds-rewritten-command-differs` | `ShellScriptTest`, `ShellScriptPropertyTest` | The package `shell` of release 0.4 | 95 of 289 cases fail, and so does the property test |
| `field-documented-script-pattern-rule` | `DocumentedScriptTest` | The manual of release 0.4 | 5 of 10 cases fail |
| `field-npm-root-package-untested` | `RecipesIT.npmRootPackageIsBuiltUnlessItOnlyRunsTheWorkspaces` | The recipes of release 0.4 | Fails |
| `field-npm-root-dependency-missed`, `field-npm-file-dependency-missed` | `RecipesIT.npmBuildOfAffectedTargetsFindsEveryBrokenFile` | The same | Fails |
| `field-npm-dev-dependency-cycle`, `field-npm-submodule-workspace-missed` | `RecipesIT.npmBuildsACycleWithoutItsDevelopmentEdgeAndFindsAWorkspaceInASubmodule` | The same | Fails |
| `field-maven-inherited-dependency-missed`, `field-maven-property-in-artifact-id`, `field-maven-optional-module-crash`, `field-maven-processor-not-built` | `RecipesIT.mavenGraphHasInheritedAndIndirectDependencies`, `mavenBuildOfAffectedTargetsFindsEveryBrokenFile` | The same | Both fail |
| `builds-maven-remote-artifact-hides-module` | `RecipesIT.mavenModuleAffectsTheUsersOfARemoteArtifactThatDependsOnIt` | The same | Fails |
| `clients-maven-wildcard-path-missed` | `RecipesIT.mavenGraphHasAModuleThatASettingNames` | The same | Every case fails |
| `clients-bazel-query-option-hides-dependency` | `BazelRecipeIT.buildsOnlyListedTargetsThatExist` | The same | Fails |
| `field-bazel-toolchain-missed`, `field-bazel-package-group-missed`, `field-bazel-indirect-dependency-missed` | `BazelRecipeIT.findsEdgesThatAreNoRuleInputs` | The same, and a workspace without options for `query` | Fails |
| `field-bazel-non-ascii-rule-skipped` | `BazelRecipeIT.buildsARuleWhoseNameIsNotAscii` | The same | Fails, on decoding the output |
| `git-chained-links-miss-target` | `CurrentGraphTest.rebuildsAnEditThatAChainOfConcurrentLinksReaches` | The lander takes every commit for covered | Fails |
| `git-invalid-graph-lands` | `CurrentGraphTest.failsAChangeThatBreaksTheOutputOfTheTargetCommandOnlyAfterAnother` | The lander finds no graph error | Fails |
| `builds-unlisted-local-submodule-fetched` | `CheckoutContentTest.fetchesALocalSubmoduleOnlyOnceItsEntryHasLanded` | Only network URLs are checked | Fails |
| `builds-submodule-outage-fails-change` | `CheckoutContentTest.outageOfASubmoduleServerDoesNotCountAgainstTheChange` | `isOutage` is false | Fails |
| `builds-missing-lfs-object-is-lost` | `CheckoutContentTest.onlyAMissingLfsObjectFailsTheBuild` | Status 404 is not recognized, and `isOutage` is false | 2 of 4 cases fail |
| `builds-submodule-tags-are-stale` | `CheckoutContentTest.submoduleHasCurrentTags` | No refresh for a mirrored commit | Fails |
| `builds-leftovers-in-gitlink-directory` | `CheckoutContentTest.directoryOfAGitlinkWithoutSettingsIsEmpty` | Only listed gitlinks are untracked | Fails |
| `builds-known-k14-default-acl` | `BuildIsolationTest.extendedAttributeOfADirectoryDoesNotSurvive` | No search for attributes | Both cases fail |
| `builds-sigterm-in-checkout-keeps-slots` | `CheckoutContentTest.stoppedBuildIsReportedWhileItsCheckoutWaitsForAServer` | A stop waits for the step | Fails |
| `builds-idle-ci-job-gets-no-waiting-build` | `JobSessionsTest`, `JobClaimTest.buildsPreferAStartedJobToAnOlderSessionWithoutOne` | Builds move only to workers, and a claim sets no preference | Both fail |
| `k29-damaged-pack` | `DamagedRepositoryTest.damagedPackThatOnlyCommandReadsDoesNotCountAgainstChange` | No `verifyPacks` | Fails |
| `builds-check-without-sandbox-keeps-test-caches` | `CheckoutContentTest.checkWithoutSandboxHasItsSettingsAndLeavesTheHomeDirectoryUnchanged` | No linked home directory | Fails |
| `builds-known-k26-duplicate-worker-name` | `LeaseProtocolTest.secondWorkerWithTheSameNameGetsBuildsOnlyAfterTheFirstHasStopped` | `isDuplicate` is false | Fails |
| `hosts-jenkins-303` | `LauncherTest.acceptsOnlyARedirectionToAQueueItem` | Status 303 is a refusal | Fails |
| `k34-spurious-loss` | `LeaseProtocolTest.buildThatIsFundedWhileItsWorkerShutsDownIsNotLost` | A shutdown counts as an expiry | Fails. The bug's other half, a paused worker, has no test |
| `clients-goflags-breaks-mainline-check` | `CheckoutContentTest.checkLeavesTheOptionVariablesOfAProjectUnset` | The checkout is not searched | Fails |
| `clients-submodule-repair-refused` | `CheckoutContentTest.replacesAPrunedCommitOfASubmoduleThatHasANestedOne` | No default branch for a pruned commit | Fails |
| `clients-submodule-lfsconfig-not-landed` | `CheckoutContentTest.unlandedCommitOfASubmoduleDoesNotChooseItsLfsServer` | The commit's own settings apply | Fails |

## Later fixes

The tests that these accounts name were run with the changed files of abbdee61, and each account's test failed: `builds-known-k15-hidden-failure`, `builds-exit-with-two-words-passes`, `clients-shell-pipeline-hides-failure`,
`builds-check-replaces-godebug`, `builds-failed-target-is-masked`, `builds-sigquit-is-blocked`, `builds-bazel-loaded-file-missed`, `builds-maven-coordinates-in-property-missed`,
`builds-wide-change-exhausts-worker-heap` and `clients-broken-ci-job-holds-queue`. `WatchdogClientTest` failed once the whole poll counted against the watchdog.
