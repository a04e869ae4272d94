# A missing LFS object was `lost` on Gitea

See [bugs/builds-submodule-outage-fails-change.md](builds-submodule-outage-fails-change.md), which has the same cause and fix.
