# Addresses and certificates

## Which address

A node advertised the address of its default route, and restarted when that interface lost its carrier.
After a cable was out for 5 s, it came back on a container bridge's address and kept it.

| Option | Result |
|---|---|
| Skip interfaces by name (`docker*`, `virbr*`) | Never complete, and a VPN can own the default route |
| Ask the routing table for the way to a seed | Right at the first start. Wrong while the route is missing, and the first machine has no seed |
| **Peers dial back the source address of a connection** | Chosen. Connectivity no longer depends on a guess. The node restarts, for its URL and certificate, only when its live connections show another address |

The routing table still gives the first guess.

After every address changed and the seeds were edited, one node stayed down in 5 of 12 runs. Two paths in
`AddPeer` can do that: it ignored a new address while the old connection looked open, and it let a stale
member list overwrite a fresh address. An incoming connection's address now wins over both.

Without edited seeds nobody knows anybody. mDNS needs a daemon and unique host names, and a scan of the subnet
connects to other people's machines. A 32-byte UDP broadcast is sent only while a member is disconnected. It
is unauthenticated, because a MAC would let a listener test guesses of the secret; the receiver dials, and
TLS decides. Three nodes of `random:tiny` in network namespaces moved to another subnet and were all
reachable, with new certificates, 6.5 s after they noticed the loss (one run).

A wrong guess: when the first test failed, I assumed that a socket without its source address never reaches
`TCP_USER_TIMEOUT`, and closed such sockets. That changed nothing. The beacon had not been switched on.

## Name constraints

The CA must cover machines that do not exist yet, so it permits the private address ranges and private-use
domains. Bare host names are left out: a DNS constraint covers subdomains, so a machine called `office` or
`dev` would open a public top-level domain. One name outside the constraints invalidates a whole
certificate, so the issuer drops such names.

Replicating `ca.key` would let any member sign for a joiner, and any removed laptop impersonate every node.
The joiner asks its seed for the member list instead.

## Renewal

A node checked its certificate daily and restarted to renew it, whether or not the CA's node ran. It now
asks every 10 s while the certificate is due, and restarts only once it has a valid one. A certificate
that is not yet valid is due. The CA itself is backdated by 20 years, because browsers keep it.
