"""The audited promises. Each starts with its number, or with the page under docs/ that makes it."""

from collections.abc import Iterator
from enum import Enum


class Promise(Enum):
    DURABLE = "P1: an acknowledged change is in the final log"
    ONE_FINAL_STATE = "P1: a change is accepted once and gets exactly one final state"
    PUSHED_ONCE = "P1: the remote has each landed change once, in order, and no other change"
    PASSING_BUILD = "P2: a change lands on a passed build whose assumptions held, after its dependencies"
    WORKER_TREE = "P2: a worker passed a tree with exactly the conflicting changes that landed first"
    TESTED_FILES = "P2: the build command passed on the files that landed on the change's targets"
    NO_DEFECT = "P2: no change with an active defect lands"
    LINEAR = "P2: the mainline is linear"
    LEDGER_BUDGET = "P3: no build is funded beyond the budget"
    WORKER_BUDGET = "P3: the builds that run on the workers stay within the budget"
    HOLDS_SLOT = "P3: a build runs only while it holds a slot"
    NO_QUORUM_REQUEST = "P4: no request gets a definite response without a quorum"
    NO_QUORUM_PROGRESS = "P4: nothing commits, starts or lands without a quorum"
    REFUTED = "P5: an outcome cancels the builds that it refutes in the same transition"
    REFUND = "P5: outside faults, a stopped build's slot is released at once"
    NO_LEAK = "P6: each slot is released exactly once"
    ONE_START = "P6: a build starts at most once, in the session that it was funded for"
    NO_DUPLICATE = "P6: a path has at most one running build and one hedge"
    FRESH_READ = "http-api: a read sees everything that any client saw before it began"
    RESPONSE_CONTENT = "http-api: states, counts and list order agree with the log"
    BUILD_STATE = "http-api: a change shows the state and result of its builds"
    IDEMPOTENT = "http-api: a repeated id succeeds with the same content, and only with that"
    CANCEL = "http-api: a cancellation's response agrees with the final state"
    REQUESTED_CANCEL = "http-api: only a request or a supersession cancels a change"
    ACCESS = "http-api: a submitter's or worker's token cannot cancel others' changes or use controls"
    ERRORS = "http-api: no request fails as internal, and 429 and 503 have a retry hint"
    SAME_EVENTS = "storage: every coordinator, long poll and stream gives the same events without gaps"
    CONTROL_ONCE = "controls: each acknowledged control applies once, in order"
    PAUSE = "controls: no landing starts during a pause"
    DRAIN = "controls: a drained worker gets no build"
    JUSTIFIED_FAILURE = "landing: a change fails only for its own defect, flake, conflict, rejection or parent"
    OWN_DIFF = "landing: a commit holds its change's diff"
    NO_OVERWRITE = "landing: no push removes a commit"
    HOLD = "landing: a held change gets no build"
    SUPERSESSION = "git: a branch's new commit supersedes its pending change"
    PINS = "git: a change's commit is pinned, and the pin is deleted once the change is final"
    TARGETS = "targets: a change has the targets of its files"
    PROCESS_LIFETIME = "builds: no process runs before build_started, or after build_stopped or the lease"
    ENVIRONMENT = "builds: the command gets its change's id and no token"
    EXIT_STATUS = "builds: a result agrees with the command's exit status"
    BUILD_LOG = "builds: a served log is that build's output"
    LIVENESS = "recovery: no node exits by itself, and the queue empties after the faults"


# Each case has its promise, whether the promise held, and the evidence to print if it did not.
Cases = Iterator[tuple[Promise, bool, object]]
