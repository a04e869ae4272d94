# A freeze hid a pause, and the dialog promised that urgent changes land

Found by a model, in a browser. The pause could be neither seen nor resumed.

**Cause.** The summary had only the strictest pause.

**Fix.** It also has `manual_pause`, which the page and `mergeq status` show, and the dialog names the freeze.

**Cost.** One optional field.

**Test.** `QueuePageIT`, in Chromium.
