# Where groups are cut

**Superseded in part:** the rules here for size and for merging were replaced by those in [ranges](ranges.md).

**Summary.** Each range of keys gets its own replication plan, so ranges must be split where the traffic changes,
although the store is told nothing about tables. Each leader samples requests, and looks for the keys at which their
site, kind or size changes, by a likelihood ratio. A key counts once, however hot. We compared two versions of that
search. The one kept found exactly the right boundaries in all 100 trials of each case, where the first found both edges
of a hot range in only 53. Groups also split for load and size, and merge after ten idle minutes.

## The problem

A plan can only be as good as its group's bounds. Every key starts in one group, the store is told
nothing about tables or homes, and a cut that is a few percent off leaves that many keys under another
region's plan. A cut where nothing changes costs too: more transactions span groups. And skew is a trap,
since one popular key has a mix unlike its neighbours'.

## The rule

Each copy reports, five times a second, up to 16 reads and 16 writes chosen at random. Sampling each
site and kind apart means that a rare kind is seen as well as a common one. The leader keeps the last
1,024 samples, and looks for the points in key order at which their labels (site, kind, size) change, by
a likelihood ratio. A search takes 0.3 ms. Four things make it work:

1. **A key counts once**, however hot. If hot keys are scattered, labels are then exchangeable along a
   uniform range, and the test's chance of a false alarm is known.
2. **Plain gaps are preferred.** A gap is charged the log of the number of gaps whose neighbours share
   no longer a prefix. This reads no meaning into a name; it only expects that boundaries tend to be
   where short strings can express them. The cut is the shortest key in the gap.
3. **A boundary must stay put.** Rows written in order look like a boundary that moves. Unless the keys
   on each side have a longer prefix of their own, it must be found in both halves of the samples' time.
4. **It must be worth having**: the model saves 8% of the quieter side's wait, or the sides are plainly
   unlike (half their operations, or four times the size). The second kind keeps the boundaries seen
   while each site loads its rows, so that the first busy second needs a switch and no split.

Samples are divided at a split and sent on when a leader moves, so no group starts blind. Each half
chooses its plan at once from what it inherits.

When a group's mix plainly changes, its old samples are dropped. A boundary must show in both halves of the samples, so a
new one used to wait until half of them were new, 2 s in `caravan.yaml`. On the sketch this took `hot-accounts.yaml` from
8.96 to 8.13 ms, `three-ways.yaml` from 41.1 to 40.4 and `follow-the-sun.yaml` from 29.05 to 28.73, and made none of seven
others worse by more than 0.05.

## Measured

A hundred seeded searches of each case (`cut_test.go`). "Exact" means every boundary, and no other.

| case | samples | first version | kept |
| --- | --- | --- | --- |
| five sites load their rows | 100 | 100 exact | 100 |
| home reads, a tenth from abroad, skewed | 400 | 95 | 100 |
| only the value size differs | 200 | 100 | 100 |
| 10% against 60% writes | 1,000 | 100 | 100 |
| both edges of a hot slice | 1,000 | 53 | 100 |
| four kinds of range with no boundary | 1,024 | no cut | no cut |

The first version was wrong twice. A stray sample next to a boundary pulled the cut a few percent into
a table, so the charge for a deep gap now counts double when choosing among gaps. And it demanded the
full evidence of each half of the samples, which a hot slice's cold side seldom has; a half now needs
less, since it only confirms a place.

## Load, size and merging

A node asks for a split when one group is three quarters of what its site's mean node does, and at least
2,000 local reads' worth a second. It is the holder that asks, because a group can be hot in one site
only. The cut is near the median of the samples, and is not made if one key is most of the traffic or
the median moves, or at the request of a copy that lags: one behind a thin link took its catching up for load,
and had 5 groups cut into 43. Groups also split at 192 MiB, and at the bounds of policies.

Neighbours merge after both have been idle for ten minutes, if they are under 48 MiB together. A boundary
costs nearly nothing to keep and a second or two to find again. `--no-merging` turns that off.

Each leader used to count the ten minutes afresh. In an hour of `chaos`, whose keys move on every 20 s and whose leaders move every few,
groups were cut at 18 a minute and next to none merged. A new leader now goes by the group's last write, which is a time and is
replicated, and by its own copy's last request. A read-only group that only other sites use now and then may so merge early, if its
leader has just changed.

## Limits

Keys that share their first 255 bytes cannot be told apart. Locality finer than about five sampled keys
is not seen. Two busy neighbours that have become alike are never merged.
