"""Users who keep presenting tokens that were revoked."""

import time
from random import Random

from audit.driver.client import Client
from audit.driver.common_load import create_id
from audit.driver.context import Context

# The coordinators reread the file of users without a restart, which is not instantaneous.
RELOAD_TOLERANCE_S = 2


def create_client(context: Context, token: str) -> Client:
    return Client(context.client.addresses, token, context.record)


def open_session(context: Context, client: Client) -> Client:
    response = client.send_with_retries("open_session", "/v1/sessions", {})["response"]
    session = create_client(context, response["token"])
    session.send_with_retries("valid_token", "/v1/queue")
    return session


def present_token(client: Client, operation: str) -> None:
    for node in range(len(client.addresses)):
        client.send_once(operation, "/v1/queue", node=node)


def reuse_signed_out_sessions(context: Context, random: Random) -> None:
    """Old sessions are reused too, because later faults erase the disks that stored their revocation."""
    sessions = []
    while not context.load_ended.wait(0.5):
        sessions.append(open_session(context, context.client))
        sessions[-1].send_with_retries("sign_out", "/v1/sign-out", {})
        for session in (sessions[-1], *random.choices(sessions, k=2)):
            present_token(session, "revoked_token")


def remove_user(context: Context, random: Random) -> None:
    cluster, name = context.cluster, create_id(random, "user")
    cluster.run_cluster_command("add-user", name)
    time.sleep(RELOAD_TOLERANCE_S)
    user = create_client(context, cluster.read_token(f"users/{name}/client.yaml"))
    session = open_session(context, user)
    cluster.run_cluster_command("remove-user", name)
    time.sleep(RELOAD_TOLERANCE_S)
    for client in (user, session):
        present_token(client, "revoked_token")
