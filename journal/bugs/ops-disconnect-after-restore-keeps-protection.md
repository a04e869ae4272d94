# `disconnect` hid the protection that another directory had set

A model found it. After a restore into a new directory, it reported success and left the branch locked.

**Cause.** `connect` found everything in place, and recorded nothing.

**Fix.** A first `connect` that finds every branch locked records that, so `disconnect` lists it as `MISSING`.

**Cost.** The same row appears if an administrator has set all protections by hand.

**Tests.** `GiteaIT`.
