# A failure was lost in a piped loop or a job

See [bugs/builds-failed-substitution-ignored.md](builds-failed-substitution-ignored.md), which has the same cause and fix.
