# A silent submodule server delays builds (open)

Found by a model, as a tester of [the fix of stale tags](bug-builds-submodule-tags-are-stale.md). Each build lists a submodule's tags, so it waits for a silent server even if the mirror has the commit.
Changes were pending after 66 s, against 6 s in release 0.4.

After a failure the listing is skipped for a minute, which bounds the delay but does not remove it. The fix stays, because the earlier bug failed valid changes.

Expected failure: `known-bugs/builds-silent-submodule-server-delays-builds.py`.
