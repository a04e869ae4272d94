# A late pause without a version undoes a later resume (open)

Found by a model, as a tester. A full pause and a drain need no `control_version`, so a delayed copy looks like a new request. The command line and the page always send the version.

No fix is possible within the documented API. In the test below, the delayed copy has the same bytes as a new pause that must take effect, and it may have been delayed before any coordinator saw it.
Refusing a pause for some time after a resume would refuse a real one when the incident returns. Requiring the version would break documented scripts that stop the queue in an emergency, and the late request only stops work.

Expected failure: `ControlRoutesTest.delayedPauseWithoutAVersionDoesNotUndoALaterResume`.
