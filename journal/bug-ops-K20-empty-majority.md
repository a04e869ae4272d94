# A majority of empty disks lost acknowledged changes

Found by a model, as tester. Two of three coordinators started with empty disks, and the cluster served the third one's older log.

**Cause.** Only quarantined storage counted as lost.

**Fix.** A node whose empty disk has never claimed an incarnation, but whose peers know one of it, is recovering like one with damaged storage. A majority of such nodes waits for the operator. One alone still recovers unattended. The file `claimed` keeps a new node that restarts before its first entry from counting as lost.

**Test.** `DamagedStorageTest.majorityWithErasedDisksWaits`. The script passes.

**Cost.** Two erased disks now need an operator, even if the third log was complete.
