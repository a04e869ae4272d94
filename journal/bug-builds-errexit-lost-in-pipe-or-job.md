# A failure was lost in a piped loop or a job

See [bug-builds-failed-substitution-ignored.md](bug-builds-failed-substitution-ignored.md), which has the same cause and fix.
