"""Debian's slapd on loopback, with TLS, a password policy, a service account and two groups."""

import base64
import itertools
import socket
import subprocess
from dataclasses import dataclass

from local_cluster import reserve_port, wait_until

SUFFIX = "dc=firm,dc=test"
PEOPLE_DN = f"ou=people,{SUFFIX}"
STAFF_DN = f"cn=staff,{SUFFIX}"
ADMINS_DN = f"cn=admins,{SUFFIX}"
SERVICE_DN = f"cn=seqsplit,{SUFFIX}"
SERVICE_PASSWORD = "service-password-4711"
PASSWORD = " correct horse Bättery*(1) "

# With bind_anon_dn, the server accepts an empty password for any DN, as Active Directory does.
SLAPD_CONFIGURATION = """
include /etc/ldap/schema/core.schema
include /etc/ldap/schema/cosine.schema
include /etc/ldap/schema/inetorgperson.schema
include /etc/ldap/schema/nis.schema
modulepath /usr/lib/ldap
moduleload back_mdb
moduleload ppolicy
allow bind_anon_dn
TLSCertificateFile {directory}/server.crt
TLSCertificateKeyFile {directory}/server.key
database mdb
suffix {suffix}
rootdn cn=root,{suffix}
rootpw root
directory {directory}
dbnosync
index objectClass,uid,entryUUID eq
{access_rule}
access to attrs=userPassword by anonymous auth
access to * by dn.exact={service_dn} read
overlay ppolicy
ppolicy_default cn=policy,{suffix}
"""


def create_certificates(directory):
    """Writes ca.crt, and server.crt and server.key for 127.0.0.1."""
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes"]
    server_flags = ["-CA", "ca.crt", "-CAkey", "ca.key", "-addext", "subjectAltName=IP:127.0.0.1"]
    server_flags += ["-addext", "basicConstraints=CA:FALSE"]
    for name, flags in (("ca", []), ("server", server_flags)):
        flags += ["-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.crt"]
        subprocess.run(command + flags, cwd=directory, check=True, capture_output=True)


def format_ldif_line(name, value):
    return f"{name}:: {base64.b64encode(value.encode()).decode()}\n"


@dataclass
class Account:
    username: str
    dn: str


class LocalDirectory:
    """Runs slapd inside a `with` block."""

    def __init__(self, directory):
        self.directory = directory
        self.port = reserve_port()
        self.url = f"ldaps://127.0.0.1:{self.port}"
        self.start_tls_url = f"ldap://127.0.0.1:{reserve_port()}"
        self.uncertified_url = f"ldaps://127.0.0.2:{self.port}"
        self.account_numbers = itertools.count()
        self.process = None
        create_certificates(directory)
        (directory / "password").write_text(SERVICE_PASSWORD + "\n")

    def __enter__(self):
        self.start_server()
        self.add_entry(SUFFIX, objectClass=["dcObject", "organization"], o="Firm")
        self.add_entry(PEOPLE_DN, objectClass="organizationalUnit")
        self.add_entry(SERVICE_DN, objectClass="person", sn="-", userPassword=SERVICE_PASSWORD)
        policy = {"pwdAttribute": "userPassword", "pwdLockout": "TRUE"}
        self.add_entry(f"cn=policy,{SUFFIX}", objectClass=["device", "pwdPolicy"], **policy)
        for group_dn in (STAFF_DN, ADMINS_DN):
            self.add_entry(group_dn, objectClass="groupOfNames", member=SERVICE_DN)
        self.create_account()
        return self

    def __exit__(self, *exception):
        self.stop_server()

    def start_server(self, access_rule=""):
        """Starts or restarts the server. `access_rule` precedes the default rules."""
        self.stop_server()
        path = self.directory / "slapd.conf"
        values = {"directory": self.directory, "suffix": SUFFIX, "service_dn": SERVICE_DN}
        path.write_text(SLAPD_CONFIGURATION.format(access_rule=access_rule, **values))
        urls = f"{self.start_tls_url} {self.uncertified_url} {self.url}"
        # slapd allocates a connection for each file descriptor that its limit allows.
        command = ["prlimit", "--nofile=1024", "/usr/sbin/slapd", "-d", "0", "-f", path, "-h", urls]
        self.process = subprocess.Popen(command)
        wait_until(lambda: socket.create_connection(("127.0.0.1", self.port))).close()

    def stop_server(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def apply_change(self, dn, change_type, lines=""):
        command = ["ldapmodify", "-x", "-H", self.start_tls_url, "-D", f"cn=root,{SUFFIX}"]
        ldif = f"{format_ldif_line('dn', dn)}changetype: {change_type}\n{lines}"
        result = subprocess.run([*command, "-wroot"], input=ldif, text=True, capture_output=True)
        assert result.returncode == 0, result.stderr

    def add_entry(self, dn, **attributes):
        lines = [
            format_ldif_line(name, value)
            for name, values in attributes.items()
            for value in ([values] if isinstance(values, str) else values)
        ]
        self.apply_change(dn, "add", "".join(lines))

    def modify_entry(self, dn, operation, name, value):
        self.apply_change(dn, "modify", f"{operation}: {name}\n{format_ldif_line(name, value)}")

    def create_account(self, username=None, group_dn=STAFF_DN):
        number = next(self.account_numbers)
        account = Account(username or f"ada{number}", rf"cn=Byron\, A. ({number}),{PEOPLE_DN}")
        self.add_entry(
            account.dn,
            objectClass=["inetOrgPerson", "shadowAccount"],
            uid=account.username,
            sn="Byron",
            displayName=f"Ada Byron {number}",
            userPassword=PASSWORD,
        )
        if group_dn:
            self.modify_entry(group_dn, "add", "member", account.dn)
        return account

    def configure_cluster(self, cluster, *flags, check=True, **overrides):
        """Runs `seqsplit directory set`. Each keyword replaces the option with its name."""
        options = {
            "server": self.url,
            "server_ca_file": self.directory / "ca.crt",
            "base_dn": PEOPLE_DN,
            "bind_dn": SERVICE_DN,
            "bind_password_file": self.directory / "password",
            "user_group": STAFF_DN,
            "admin_group": ADMINS_DN,
            "sync_interval_s": 1,
            **overrides,
        }
        flags += tuple(f"--{n.replace('_', '-')}={value}" for n, value in options.items() if value)
        return cluster.run_command("directory", "set", *flags, check=check)


def sign_in(node, username, password=PASSWORD, expected_status=200):
    body = {"username": username, "password": password}
    return node.request_json("/v1/sign_in", body, expected_status, api_key=None)


def get_key_status(node, api_key):
    with node.open_url("/v1/me", api_key=api_key) as response:
        return response.status
