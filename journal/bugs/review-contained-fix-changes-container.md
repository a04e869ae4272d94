# A valid container failed after its contained change had landed

Found by a model, as second reader. It was a regression of the first fix of [`verdict-contained-fix-never-lands`](verdict-contained-fix-never-lands.md), whose account has the cause, the fix and the tests.
