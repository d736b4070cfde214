# Following the guides as a new user

**Summary.** The guides had tests, but nobody had followed them. So we set up six nodes from a fresh clone, as a new
user would, with the real grpcurl, Prometheus, etcdctl and Chromium in place of our own clients. That found eight
problems, among them an example configuration with which no second node could join. There were no options to weigh and
no deciding number. The lesson is that a test which uses our own idea of a client checks only that idea. Running under
systemd or in a container was not tried.

Everything in `docs/` had tests, and nobody had followed it. So it was done from a fresh clone: six nodes with their own
`/etc`, `/var/lib` and loopback addresses, started by the unit's command line as its user; and the real grpcurl, Prometheus,
etcdctl and Chromium in place of our own clients.

| What went wrong | Why no test had seen it |
| --- | --- |
| The example `join` list left out the founder, so no second node could join. | The test starts one node from that file. |
| grpcurl could list etcd's services, but not describe or call them. etcd's descriptors import each other by paths under which they are not registered. | The test asked for a descriptor, and did not resolve it. It does now. |
| After a restore, a read at one of the old cluster's revisions found nothing, and was not refused. See [backup.md](backup.md). | The test compared only the latest values. |
| Making certificates as the guide says left `ca.key` where `git add` and a container build would take it. | |
| Prometheus needed a certificate that could also remove nodes, and nothing warned of a certificate's end. | Both were known, and written down in place of being mended. |
| Every ordinary join logged warnings, and a JSON log ended in a line that was not JSON. | Nobody had read a log. |
| The guide quoted a message for a full disk in other words than the log writer's. | |
| The demo suggested a command that is not on the path after `go run`. | The test builds a binary. |

The lesson is the second row: a test that uses our own idea of a client checks our own idea.

Still untried: systemd as the supervisor, so its restarts and sandbox; a container engine; and a browser with a client
certificate.

## After the manual was rewritten

A model followed the README and the guides from a fresh clone of 094806ef or just before: one node, three sites, TLS with Auth, backups, holds, the lab, the demo, `bench` against the store and etcd, `chaos`, and a recovery into a new store.
It also played the table of [old disks](../docs/promises.md#old-disks) on three nodes, except for old disks on a majority. It did not try systemd, containers, S3, `doubt accept` or an upgrade.

| What it found | What was done |
| --- | --- |
| `etcdctl` 3.4 refuses a put with both a value and `--ignore-value`, so it cannot send an add. | The manual says so. |
| `recover` asks for `yes` only on a terminal. From a pipe it prints its plan and exits with 0. | The manual names `--yes`. |
| After the data directories were deleted, `node` and `init` refused to start again, as designed. | Getting started warns of it. |
| The runbook lacked the waiting reason `recovery`. | It has it. |
| The demo at a tenth of its length was 49% slower than its prediction for `rowaa`, and at 0.4 of it 24% quicker. Each was one run, on four shared cores. | The manual says that a short day can lose. |
| `policy set --help` described `--copies` as "in N of those". | Its flags now stand alone. |
