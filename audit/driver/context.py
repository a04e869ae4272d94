"""What the concurrent tasks of one run share."""

import threading
from dataclasses import dataclass
from pathlib import Path

from audit.driver.client import Client
from audit.driver.cluster import Cluster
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
