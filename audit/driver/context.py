"""What the concurrent tasks of one run share."""

import threading
from dataclasses import dataclass
from pathlib import Path

from audit.driver.client import Client
from audit.driver.cluster import Cluster
from audit.driver.gitea import Gitea
from audit.driver.network import Network
from audit.driver.remote import Remote
from audit.record import Record


@dataclass(frozen=True)
class Context:
    directory: Path
    cluster: Cluster
    client: Client
    remote: Remote
    record: Record
    load_ended: threading.Event
    run_ended: threading.Event
    network: Network
    gitea: Gitea | None

    def get_gitea(self) -> Gitea:
        if self.gitea is None:
            raise RuntimeError(f"scenario {self.record.scenario} has no code host")
        return self.gitea

    def get_flag_file(self, name: str) -> Path:
        """Returns a file whose existence changes the behavior of build.sh."""
        return self.directory / "builds/flags" / name
