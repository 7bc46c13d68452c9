"""Sign-in against Samba's Active Directory. docs/sign-in.md has the command that runs this."""

import os
import shutil
import signal
import socket
import subprocess

import pytest
from directory_support import SUFFIX, create_certificates, get_key_status, sign_in
from local_cluster import wait_until

PASSWORD = "Correct-horse-1"

pytestmark = pytest.mark.skipif(
    not shutil.which("samba") or [name for _, name in socket.if_nameindex()] != ["lo"],
    reason="needs Samba, and a network namespace for its fixed ports",
)


@pytest.fixture
def run_samba_tool(tmp_path):
    """Starts a domain controller's LDAP service, and returns a function that administers it."""
    create_certificates(tmp_path)
    options = {
        "server services": "ldap",
        "interfaces": "127.0.0.1",
        "bind interfaces only": "yes",
        "tls keyfile": tmp_path / "server.key",
        "tls certfile": tmp_path / "server.crt",
        "tls cafile": tmp_path / "ca.crt",
        "pid directory": tmp_path,
        "ncalrpc dir": tmp_path / "rpc",
        "log file": tmp_path / "log",
        "vfs objects": "dfs_samba4 acl_xattr xattr_tdb",
    }
    command = ["samba-tool", "domain", "provision", "--realm=FIRM.TEST", "--domain=FIRM"]
    command += ["--host-name=dc", "--dns-backend=NONE", f"--targetdir={tmp_path}"]
    subprocess.run(command + [f"--option={k}={value}" for k, value in options.items()], check=True)
    configuration_flag = f"--configfile={tmp_path}/etc/smb.conf"
    command = ["samba", "--foreground", "--no-process-group", "--model=single", configuration_flag]
    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            wait_until(lambda: socket.create_connection(("127.0.0.1", 636))).close()
            yield lambda *arguments: subprocess.run(
                ["samba-tool", *arguments, configuration_flag], check=True
            )
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def test_names_groups_and_account_states_of_active_directory(cluster, run_samba_tool, tmp_path):
    node, usernames = cluster.nodes[0], ["ada", "bob", "eve", "dan"]
    for username in ["service", *usernames]:
        run_samba_tool("user", "add", username, PASSWORD)
    for group, member in (("IT", "ada"), ("Admins", "IT")):
        run_samba_tool("group", "add", group)
        run_samba_tool("group", "addmembers", group, member)
    (tmp_path / "password").write_text(PASSWORD)
    flags = ["--server=ldaps://127.0.0.1", f"--server-ca-file={tmp_path}/ca.crt"]
    flags += ["--bind-dn=service@firm.test", f"--bind-password-file={tmp_path}/password"]
    flags += [f"--base-dn={SUFFIX}", f"--user-group=CN=Domain Users,CN=Users,{SUFFIX}"]
    flags += [f"--admin-group=CN=Admins,CN=Users,{SUFFIX}", "--sync-interval-s=1"]
    cluster.run_command("directory", "set", *flags)

    sessions = [sign_in(node, username, PASSWORD) for username in usernames]
    assert [session["admin"] for session in sessions] == [True, False, False, False]
    for username in ("ADA", "FIRM\\ada", "ada@firm.test"):
        assert sign_in(node, username, PASSWORD)["person_id"] == sessions[0]["person_id"]
    for username in ("ad*", "FIRM\\", "IT"):
        sign_in(node, username, PASSWORD, 401)
    sign_in(node, "ada", "wrong", 401)

    run_samba_tool("user", "rename", "ada", "--samaccountname=lovelace", "--force-new-cn=Lovelace")
    assert sign_in(node, "lovelace", PASSWORD)["person_id"] == sessions[0]["person_id"]
    run_samba_tool("user", "disable", "bob")
    run_samba_tool("user", "setexpiry", "eve", "--days=0")
    run_samba_tool("user", "delete", "dan")
    tokens = [session["api_key"] for session in sessions]
    wait_until(lambda: [get_key_status(node, token) for token in tokens] == [200, 401, 401, 401])
