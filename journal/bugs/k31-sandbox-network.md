# Submitted code reached the node's local services

See [bugs/field-builds-share-ports.md](field-builds-share-ports.md), which has the same cause and fix.
