# A loop before `||` hid a failure

See [bug-builds-failed-substitution-ignored.md](bug-builds-failed-substitution-ignored.md), which has the same cause and fix.
