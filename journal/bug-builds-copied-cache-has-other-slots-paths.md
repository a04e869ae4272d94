# A copied cache names another slot's checkout

See [bug-builds-copied-cache-skips-make.md](bug-builds-copied-cache-skips-make.md), which has the same cause and fix.
