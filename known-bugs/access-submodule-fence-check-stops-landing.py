#!/usr/bin/env python3
"""A submodule whose repository has no queue in this cluster, but a fence, stops all landing.

The repository library had a queue, which was removed. With --control, it never had one. With --outage, it never had one either, and
its git server is down when the worker restarts, although the worker's mirror has the pinned commit.
"""
import subprocess
import sys
import time

from lib.access_support import *

HAS_OUTAGE: bool = "--outage" in sys.argv

with Cluster(25800) as cluster:
    main = Repository(cluster.directory, "acme/main", {"README": "text\n"})
    tools = Repository(cluster.directory, "acme/tools", {"README": "text\n"})
    library = Repository(cluster.directory, "acme/library", {"library.txt": "text\n"})
    port: int = cluster.base_port + 50
    daemon = subprocess.Popen([subprocess.check_output(["git", "--exec-path"], text=True).strip() + "/git-daemon", "--listen=127.0.0.1",
                               f"--port={port}", "--reuseaddr", "--export-all", f"--base-path={cluster.directory}"])
    try:
        options: list[str] = ["--coordinators", "1", "--workers", "1", "--repository", main.remote, "--build-command", "true"]
        admin = cluster.start(*options)
        require_success(cluster, "queue", "add", "tools", "--repository", tools.remote)
        if not IS_CONTROL and not HAS_OUTAGE:
            require_success(cluster, "queue", "add", "library", "--repository", library.remote)
            library.push_branch("edit", {"edit": "1\n"})
            require_landing(admin, "edit", queue="library")
            require_success(cluster, "queue", "remove", "library")
        main.commit_files({".gitmodules": f'[submodule "vendor"]\n\tpath = vendor\n\turl = git://127.0.0.1:{port}/acme/library.git\n'}, "Add the entry")
        main.run_git("update-index", "--add", "--cacheinfo", f"160000,{library.run_git('rev-parse', 'main')},vendor")
        main.run_git("commit", "-m", "Add the submodule")
        main.run_git("push", "origin", "main")
        os.makedirs(f"{main.clone}/vendor", exist_ok=True)
        time.sleep(6)
        if HAS_OUTAGE:
            main.push_branch("first", {"first": "1\n"})
            require_landing(admin, "first")
            if not IS_CONTROL:
                daemon.terminate()
            require_success(cluster, "cluster", "down", "--data-dir", cluster.data)
            admin = cluster.start(*options)
        main.push_branch("valid", {"valid": "1\n"})
        require_submission(admin, "valid")
        state: str = wait_for_state(admin, "valid", 20)
        if state != "landed":
            print(cluster.run_mergeq("explain", "valid").stdout, cluster.run_mergeq("status").stdout)
            print(library.run_git("ls-remote", "origin"))
        sys.exit(report_result("landed", state))
    finally:
        daemon.terminate()
