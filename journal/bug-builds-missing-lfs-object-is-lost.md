# A missing LFS object was `lost` on Gitea

See [bug-builds-submodule-outage-fails-change.md](bug-builds-submodule-outage-fails-change.md), which has the same cause and fix.
