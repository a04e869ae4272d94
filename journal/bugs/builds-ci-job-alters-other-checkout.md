# A build altered another CI job's checkout

See [bugs/builds-sandbox-shows-cluster-directory.md](builds-sandbox-shows-cluster-directory.md), which has the same cause and fix.
