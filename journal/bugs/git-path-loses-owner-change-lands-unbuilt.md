# A change whose path lost its owner landed unbuilt

Found by a model, as a tester. The cause and the fix are in [bugs/ops-target-command-switch-lands-conflict.md](ops-target-command-switch-lands-conflict.md).

Test: `CurrentGraphTest`.
