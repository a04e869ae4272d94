# Stacked contained changes and their container waited for each other

Found by a model, as second reader. It was a regression of the first fix of [`verdict-contained-fix-never-lands`](verdict-contained-fix-never-lands.md), whose account has the cause, the fix and the tests.
