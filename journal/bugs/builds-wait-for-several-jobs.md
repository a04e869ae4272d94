# `wait` hid a failed job

See [bugs/builds-failed-substitution-ignored.md](builds-failed-substitution-ignored.md), which has the same cause and fix.
