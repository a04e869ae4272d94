# The tabs Queue and Statistics of a pattern repeated a refused request

Found by a model, in a browser. The page showed only an error.

**Cause.** A pattern has no changes.

**Fix.** Those tabs are hidden, and their URLs lead to its controls.

**Cost.** None.

**Test.** `QueuePageIT.patternHasOnlyTheViewOfItsControls`, in Chromium.
