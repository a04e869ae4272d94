# Submitted code reached the node's local services

See [bug-field-builds-share-ports.md](bug-field-builds-share-ports.md), which has the same cause and fix.
