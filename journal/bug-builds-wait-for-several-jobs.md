# `wait` hid a failed job

See [bug-builds-failed-substitution-ignored.md](bug-builds-failed-substitution-ignored.md), which has the same cause and fix.
