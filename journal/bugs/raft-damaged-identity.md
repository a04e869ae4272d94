# A damaged small file stopped a coordinator at every start

Found by a model, as tester. `raft/identity` had no checksum, so damage looked like another cluster's directory. A checksum would make the file unreadable for release 0.4 during an upgrade, so there is a second copy instead, and either repairs the other. A damaged file of sign-outs is fetched from the peers; a single coordinator names it and the remedy.

**Tests.** `DamagedStorageTest.damagedIdentityIsRepairedFromItsCopy`, `RevocationFileTest`. The script passes. No cost.
