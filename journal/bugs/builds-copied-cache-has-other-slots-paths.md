# A copied cache names another slot's checkout

See [bugs/builds-copied-cache-skips-make.md](builds-copied-cache-skips-make.md), which has the same cause and fix.
