# The checker of histories had one false alarm, and three excuses that were too wide

**Fixed.** `lab/history` now excuses a lost delete of unknown outcome, and no longer excuses three kinds of late request.

## How it showed

An hour of `chaos` called one key not linearizable after `recover-group` ([long-runs.md](long-runs.md)). That history was not kept, but one of
four requests gives the same verdict: a put, a delete of unknown outcome, a read that finds the key absent, and after a recovery that
announced the loss, a read of the old value. The excuses were found by reading.

## The cause, and the fix

- **A lost delete.** A write of unknown outcome gets its revision from those who read its value, and a delete has no value. So it was never
  among a recovery's losses. Now it is, and an absence is forgotten only if it was read above the revision that the recovery kept.
- **Reads were taken to hold locks,** as they did before snapshot reads. One that waited for a group that was down excused the requests
  for its keys in healthy groups. A request that writes nothing now locks nothing.
- **A refused transaction was taken to hold its locks for ever,** even one that began long into the outage and so prepared nowhere
  that was down. If it began over 2 s in, its locks now end 2 s after its answer.
- **A fault excused a request that had already hung for seconds when it began.** It now excuses none that began over 4 s earlier: the
  bound, and the most that is subtracted as usual.

The tests are in `lab/history/excuses_test.go`. The store is unchanged.

## What is left

By reading, with no test:

- A recovery is believed about what it kept. One that dropped all of a span, and said so, would pass. Every later write to the keys of a
  transaction that it lists is excused.
- After `kill-all`, a power cut or a recovery the store has 90 s, ended by its own readiness. The longest seen was 6.1 s.
- One delete of unknown outcome excuses every later absence of that key in reads at a revision.
