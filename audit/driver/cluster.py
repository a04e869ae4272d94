"""A loopback cluster whose nodes are child processes of the audit."""

import os
import re
import shlex
import signal
import subprocess
from pathlib import Path

from audit.record import Json, Record

WORKERS = ["worker-1", "worker-2", "worker-3"]
# Shorter than the defaults, so that one run has many lease expiries and snapshots.
TIMINGS_S = {"lease_duration": 10, "lease_margin": 2, "suspicion_timeout": 3, "snapshot_interval": 10}
PAST_LEASE_S = TIMINGS_S["lease_duration"] + TIMINGS_S["lease_margin"] + 3


class Cluster:
    def __init__(self, executable: Path, directory: Path, coordinator_count: int, record: Record) -> None:
        self.directory = directory
        self.coordinators = [f"coordinator-{index + 1}" for index in range(coordinator_count)]
        self.executable = executable
        # The nodes that do not run self.executable yet. The key "client" stands for every other command.
        self.previous_executables: dict[str, Path] = {}
        self.log_directory = directory.parent / "logs"
        self._record = record
        self._environment = {**os.environ, "MERGEQ_OWNER_PID": str(os.getpid())}
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def _get_executable(self, name: str) -> str:
        return str(self.previous_executables.get(name, self.executable))

    def get_configuration_path(self, name: str) -> Path:
        return self.directory / name / f"{name.split('-')[0]}.yaml"

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [self._get_executable("client"), *map(str, arguments)]
        return subprocess.run(command, env=self._environment, capture_output=True, text=True, timeout=600, check=False)

    def run_checked_command(self, *arguments: object) -> str:
        """Requires success, and returns the standard output."""
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def run_client_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        """Runs the command as the administrator."""
        return self.run_command(*arguments, "--config", self.directory / "client.yaml")

    def run_cluster_command(self, *arguments: object) -> str:
        return self.run_checked_command("cluster", *arguments, "--data-dir", self.directory)

    def create_configuration(self, flags: list[object], settings: Json) -> None:
        node_counts = ["--coordinators", len(self.coordinators), "--workers", len(WORKERS)]
        for arguments in (["up", *node_counts, *flags], ["add-user", "guest"], ["down"]):
            self.run_cluster_command(*arguments)
        for path in map(self.get_configuration_path, self.coordinators):
            text = path.read_text()
            for key, value in settings.items():
                unit = "s" if key in TIMINGS_S else ""
                text, match_count = re.subn(rf"{key}: \S+", f"{key}: {value}{unit}", text)
                if match_count != 1:
                    raise RuntimeError(f"{path} has {match_count} fields named {key}, expected 1")
            path.write_text(text)

    def get_sandbox_paths(self) -> tuple[Path, Path]:
        """Returns the directory that build.sh must read, and the one that it must write."""
        return Path(__file__).parent, self.directory.parent / "builds"

    def get_build_command(self) -> str:
        readable_path, writable_path = self.get_sandbox_paths()
        arguments = [readable_path / "build.sh", writable_path.parent, os.readlink("/proc/self/ns/pid")]
        return shlex.join(["bash", *map(str, arguments)])

    def read_addresses(self) -> list[str]:
        return re.findall(r"http://(\S+)", (self.directory / "client.yaml").read_text())

    def read_token(self, client_file: str) -> str:
        return re.findall(r"token: (\S+)", (self.directory / client_file).read_text())[0]

    def start_process(self, name: str, arguments: list[object], **variables: str) -> None:
        command = [self._get_executable(name), *map(str, arguments)]
        self.log_directory.mkdir(exist_ok=True)
        with (self.log_directory / f"{name}.log").open("ab") as log:
            # In the audit's process group, a paused node would get SIGHUP when the invoking shell exits.
            self._processes[name] = subprocess.Popen(
                command, env={**self._environment, **variables}, stdout=log, stderr=log, start_new_session=True
            )

    def start_nodes(self, *names: str) -> None:
        for name in names:
            path = self.get_configuration_path(name)
            self.start_process(name, [path.stem, "--config", path])

    def wait_for_exit(self, name: str, timeout_s: float) -> int | None:
        """Returns the exit status. After timeout_s, kills the process and returns None."""
        process = self._processes.pop(name)
        try:
            return process.wait(timeout_s)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
            return None

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        for name in names:
            self._processes[name].send_signal(signal_number)

    def stop_nodes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        for name in names:
            if (exit_status := self._processes[name].poll()) is not None:
                self._record.liveness_errors.append(f"{name} exited by itself with status {exit_status}")
        self.signal_nodes(signal_number, *names)
        for name in names:
            self._processes[name].wait(timeout=60)
            del self._processes[name]

    def stop_all_nodes(self) -> None:
        self.stop_nodes(*self._processes)
