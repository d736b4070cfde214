# The fifteenth audit

**Summary.** A model that had written none of the code checked a record of clients' requests at d7c60b98 against the 191 promises of [the thirteenth](thirteenth-audit.md). It found 179 kept and 10 broken, and did not test two.
It began with the 23 that [the fourteenth](fourteenth-audit.md) had left out, six of them at a smaller scale and six in part. No get, put or transaction lost data or answered wrongly.
The worst new bug was that [a full disk kept a large lease from ending](bug-full-disk-refuses-ends.md). It had four cores, and loose limits on time.

Six more models each tested one part, for half an hour to an hour:

| part | at | new bugs | those that earlier fixes had caused |
| --- | --- | --- | --- |
| upgrades, backups to S3, policies, and leases through `recover` | d7c60b98 | 3 | 3 |
| overload, renewals, the gateway, Kubernetes, Patroni and Node's client | d7c60b98 | 3 | 1 |
| the fixes to tokens, revocations and HTTP/2 | after 7a64a842 | 7 | 6 |
| the fixes to warm restarts and checks | after 4f2e1b2e | 3 | 1 |
| the fixes to renewals, restores and recovered leases | after 15cdf434 | 3 | 3 |
| the fixes to slow links and wide watches | after 3399724d | 2 | 1 |

[The table of bugs](bugs.md#since-74f1ac49) says which have been fixed. The fixes to the cluster time were read, but run only in the simulation. Most fixes for the last four's finds have had no tester.

## Traced later

- At d7c60b98, [a revocation beside a paused node](bug-slow-revocation.md) took 3.3 to 3.9 s, where 3.2 are promised.
- With Auth on, one in five puts of 1.4 MB at 400 KB/s to a pinned leader [timed out](bug-slow-put-sent-twice.md). None did before [writes had a last revision](bug-write-after-revocation.md).
