# After a recovery, time in doubt ended renewed leases

**Fixed.** A lease that runs out while rows of leases are in doubt, or within a minute after, starts its TTL again if its timer is older than the recovery.

**Who found it.** A model testing leases through a real `recover`.

**How it showed.** Five nodes lost two, after one put with a lease that the surviving replica of the leases' group had missed. That put all the leases' rows in doubt, so every renewal was refused. The operator accepted them 25 s later.
Of twelve leases of 20 s whose clients had never stopped trying, 8 and 6 then ended with their keys, in two runs. None did if they were accepted at once. With the fix none did, in two runs.

**The cause.** [The reads that find outages](lease-keepers.md) pass rows in doubt, so that one such row does not hold up every lease of its group. That time therefore counted. The reapers kept trying to seal the leases, and raced with the renewals once they could.

| option | verdict |
| --- | --- |
| Count doubt as an outage of the whole group | No lease there would end until every row was accepted, and locks would never be freed. |
| Excuse just the leases that are in doubt | It is exact, but a read says only that some row is. Not built. |
| Start a lease again if its seal is refused | It misses a lease that runs out just after the acceptance, before its client tries again. Not built. |
| Start every older lease again after any recovery | It needs no memory, but doubles the life of a lease of a month. Not built. |
| **Do that only during doubt, and for a minute after** | Each reaper already probes its rows every second. The new timer cannot be written until the row is accepted, so the client has a whole TTL from then. |

**Cost.** An older lease that was not in doubt may last one more TTL too. A lease of over a minute that runs out later still loses the time in doubt, but its client has had a minute to renew it.
A node that starts just after the acceptance knows of no doubt.

**Tests.** `TestALeaseCanStillBeRenewedWhenItsRowsHaveBeenInDoubt`, which failed before, and `TestDoubtLengthensNoLeaseThatIsNewerOrRunsOutLongAfter`.
