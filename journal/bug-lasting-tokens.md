# Tokens never expired, and connections outlived their authority

**Superseded in part:** the code that accepted the old tokens was deleted when [older releases ceased to run beside new nodes](oldest-version.md).

**Fixed.** Found by a model listing the store's assumptions.

**How it showed.** A token that leaked held until its user's password was set, and each login gave the same one. A connection stayed open after its authority had been taken out of `ca.crt`.

**Cause.** A token was the user's secret, so that any node could check it with no state. Certificates were checked only in the handshake.

**Fix.** As in etcd, each login has its own token, and each node forgets one that it has not seen for five minutes. etcd tells its members of a login through its log.
Here the token has a signed record of the cluster time, and any node accepts it for its first five minutes. An open stream keeps its token in use, because watches are judged again at each event.

A node that reloads `ca.crt` checks the certificates of all its connections again, on every port and in both directions. A gRPC client is first given 2 s to finish its calls and connect again.

| considered | why not |
| --- | --- |
| A fixed life | It would cut off busy clients that never log in again. |
| The system group records each token's use | etcd's Go client logs in for every stream, so that group would take a write for each. |
| A node asks the others about a token that it has not seen | The one that has seen it is usually the one that has just stopped. |
| A list of revoked certificates | That is a new feature. A certificate is revoked by replacing its authority, which now takes no restart. |

**Cost.** A program that keeps a token must log in again after `invalid auth token`. A node remembers up to 65,536 tokens. A check makes one more lookup, and reads the clock.
Earlier releases cannot check the new tokens, so those wait for `finalize`. An old token then lasts while it stays in use.

**What the fix broke.** A model testing it found that npm's etcd3 lost its leases and watches when its node restarted, since it logs in again only after a unary call fails.
Each node now lists its long-lived tokens' digests in the system group once a minute (`auth/sharing.go`), and reads the lists before it refuses a genuine token. Refusing a token takes two or three round trips to that group.

**Tests.** `auth/tokens_test.go` and `operating.TestNoConnectionOutlivesItsAuthority`.
