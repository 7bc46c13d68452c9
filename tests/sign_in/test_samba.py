"""Sign-in against Samba's Active Directory, whose fixed ports need a network namespace."""

import ctypes
import os
import signal
import socket
import subprocess

import pytest
from directory_support import SUFFIX, create_certificates, get_key_status, sign_in
from local_cluster import wait_until

PASSWORD = "Correct-horse-1"

CLONE_NEWNET = 0x40000000


@pytest.fixture(autouse=True)
def network_namespace():
    """Moves this thread, and the processes that it starts, into an empty network namespace."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original_namespace:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip("needs root, for a network namespace")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            assert libc.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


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


def configure_cluster(cluster, tmp_path, user_group, *flags, check=True):
    (tmp_path / "password").write_text(PASSWORD)
    flags += ("--server=ldaps://127.0.0.1", f"--server-ca-file={tmp_path}/ca.crt")
    flags += ("--bind-dn=service@firm.test", f"--bind-password-file={tmp_path}/password")
    flags += (f"--base-dn={SUFFIX}", f"--user-group=CN={user_group},CN=Users,{SUFFIX}")
    return cluster.run_command("directory", "set", *flags, "--sync-interval-s=1", check=check)


def test_nested_primary_group_and_unreadable_account_status(
    run_samba_tool, start_cluster, tmp_path
):
    cluster = start_cluster(node_count=2)
    node = cluster.nodes[0]
    for username in ("service", "ada"):
        run_samba_tool("user", "add", username, PASSWORD)
    for group in ("Staff", "Partners"):
        run_samba_tool("group", "add", group)
    run_samba_tool("group", "addmembers", "Staff", "Domain Users")
    configure_cluster(cluster, tmp_path, "Partners")
    sign_in(node, "ada", PASSWORD, 403)
    configure_cluster(cluster, tmp_path, "Staff")
    sign_in(node, "ada", PASSWORD)

    run_samba_tool("group", "addmembers", "Domain Admins", "ada")
    group_dn = f"CN=Pre-Windows 2000 Compatible Access,CN=Builtin,{SUFFIX}"
    subprocess.run(
        ["ldapmodify", "-x", "-H", "ldaps://127.0.0.1", "-D", "ada@firm.test", "-w", PASSWORD],
        input=f"dn: {group_dn}\nchangetype: modify\ndelete: member\n",
        text=True,
        env={"LDAPTLS_CACERT": f"{tmp_path}/ca.crt"},
        check=True,
    )
    assert "userAccountControl" in (
        node.request_json("/v1/admin/directory/status")["problem"] or ""
    )
    assert "userAccountControl" in configure_cluster(cluster, tmp_path, "Staff", check=False).stderr
    sign_in(node, "ada", PASSWORD, 503)


def test_names_groups_and_account_states_of_active_directory(
    run_samba_tool, start_cluster, tmp_path
):
    cluster = start_cluster(node_count=2)
    node, usernames = cluster.nodes[0], ["ada", "bob", "eve", "dan"]
    for username in ["service", *usernames]:
        run_samba_tool("user", "add", username, PASSWORD)
    for group, member in (("IT", "ada"), ("Admins", "IT")):
        run_samba_tool("group", "add", group)
        run_samba_tool("group", "addmembers", group, member)
    configure_cluster(
        cluster, tmp_path, "Domain Users", f"--admin-group=CN=Admins,CN=Users,{SUFFIX}"
    )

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


DENY_READ_TO_DOMAIN_USERS = "(D;;RPLCLORC;;;DU)"


def hide_entry_briefly(run_tool, start_cluster, directory, name):
    """Returns doctor's problem while `name` is hidden, once the program key works again."""
    cluster = start_cluster(node_count=2)
    node = cluster.nodes[0]
    for username in ("service", "ada"):
        run_tool("user", "add", username, PASSWORD)
    for group, member in (("Associates", "ada"), ("Staff", "Associates")):
        run_tool("group", "add", group)
        run_tool("group", "addmembers", group, member)
    configure_cluster(cluster, directory, "Staff")
    token = sign_in(node, "ada", PASSWORD)["api_key"]
    key = node.request_json("/v1/me/keys", {"name": "Mail"}, api_key=token)["api_key"]
    flags = [f"--objectdn=CN={name},CN=Users,{SUFFIX}", f"--sddl={DENY_READ_TO_DOMAIN_USERS}"]
    flags += ["-H", f"{directory}/private/sam.ldb"]
    run_tool("dsacl", "set", *flags)
    wait_until(lambda: get_key_status(node, key) == 401)
    problem = node.request_json("/v1/admin/directory/status")["problem"]
    ldif = f"dn: CN={name},CN=Users,{SUFFIX}\nchangetype: modify\nreplace: nTSecurityDescriptor\n"
    ldif += "nTSecurityDescriptor: O:DAG:DAD:(A;;RPLCLORC;;;AU)\n"
    script = "import sys; from samba import auth, param, samdb; lp = param.LoadParm(); "
    script += (
        "lp.load(sys.argv[1] + '/etc/smb.conf'); samdb.SamDB(sys.argv[1] + '/private/sam.ldb',"
    )
    script += " session_info=auth.system_session(), lp=lp).modify_ldif(sys.argv[2])"
    subprocess.run(["/usr/bin/python3", "-c", script, directory, ldif], check=True)
    sign_in(node, "ada", PASSWORD)
    wait_until(lambda: get_key_status(node, key) == 200)
    return problem


def test_key_outlasts_a_hidden_nested_group(run_samba_tool, start_cluster, tmp_path):
    assert "suspended" in hide_entry_briefly(run_samba_tool, start_cluster, tmp_path, "Associates")
