# The page could not narrow a pause

Found by a model, as a tester. During a pause, the page offered only Resume. It now also offers the other kind of pause.

Test: `WebPageIT`, in a browser.
