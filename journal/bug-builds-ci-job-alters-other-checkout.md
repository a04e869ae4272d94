# A build altered another CI job's checkout

See [bug-builds-sandbox-shows-cluster-directory.md](bug-builds-sandbox-shows-cluster-directory.md), which has the same cause and fix.
