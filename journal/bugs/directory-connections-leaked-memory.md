# Each connection to the directory leaked 8 KB

**Found by** `scripts/sanitize`, in its first complete run with a directory. At the default interval, the sync alone leaks about 12 MB a day on each node that runs it, and each sign-in adds to that.

**Cause.** With GnuTLS, OpenLDAP's library ignores a minimum TLS version, so each connection set a cipher suite that excludes the earlier ones. The library then replaces its default priorities without freeing them.

**Fix.** No suite is set. A connection checks the negotiated version after the handshake, before it sends a name or a password. That also removed the distinction of TLS libraries.

**Cost.** A server with only TLS 1.0 or 1.1 completes a handshake before it is refused. Its message now names the version.

**Tests.** `LdapConnectionTest.LeaksNoMemoryForItsTlsConfiguration` had 365,648 bytes after 40 connections without the fix. `test_directory_needs_tls_1_2` is the first test of that rule; its first draft lacked an import.
