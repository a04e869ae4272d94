# `revert` calls a change reverted after an amended revert of its revert (open)

**Found by** a model that tested real processes. No fix was tried.

**Trigger:** `cache` adds `cache.py` and a test, and is reverted. `git revert` of that revert lands, amended to omit the test.

**Expected:** `mergeq revert cache` removes `cache.py`. **Got:** "change cache is already reverted by change undo; if a later change has restored its edits, revert that one", and `cache.py` stays.

**Control** (an exact revert of the revert): `cache` is reverted.

**Cause** (from reading a7dfd71d): `EarlierReverts.isReverted` requires that the commit which names the revert undoes all of it.

**Fix to try:** also accept a naming commit that undoes a part of the revert, or name that commit in the refusal.

**Test.** `known-bugs/landing-partial-reland-cannot-be-reverted.py` is expected to fail.
