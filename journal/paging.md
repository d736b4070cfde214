# Paging in linear time, with etcd's counts

Each page of a range reports how many keys the whole rest has, so counting them made paging quadratic. A node now keeps a bookmark after
each page, and asks only the first groups for records. A million keys in pages of 1,000 took 104 s, and now take 2.4 s. At a fixed revision the counts are still exact.

## The problem

On 15a2309 a page asked every group of its range for a full page of records and for its count. Paging through 200,000 keys cost as much
processor time as reading them all 42 times. It now costs 1.3 to 1.9 times. `TestPagingIsLinear` counts that, and checks every count on the way.

## Options

| | linear | `count` | |
| --- | --- | --- | --- |
| Stop at the limit, and count no further | yes | wrong | Kubernetes gives it to its users as `remainingItemCount` |
| Each replica remembers its count, and the keys written since | in the keys, but every page still asks every group | exact | Not built: 40,000 pages over 10,000 groups is still quadratic |
| **The client's node remembers what was left** | yes | exact at a revision | Chosen |

No design is both linear and exact at the latest revision, since any group may have changed between two pages. There we give up the least
that we could. A first page is exact, and so are the last 10,000 keys. In between, the count is carried forward for the next page or the same connection, and made afresh
whenever the rest has halved, which is two passes in all. The keys and `more` are always exact.

A bookmark that matched only the very next key would never be hit by etcd's client, which sends its pages to each node in turn. So
the nearest bookmark before the page is taken, and the few pages in between are counted.

## Which groups are asked

With the count remembered, a page over 100 groups would still fetch 100 pages of records. The coordinator now reads it from the first groups only, and
reads it again from four times as many if they do not fill it. Each attempt is one ordinary read, so no new rule is needed for it to be of one instant.
A page that counts starts with at least four groups, because a second attempt would count everything again. `TestPagesAgreeWithTheWholeRange` tries that on groups of all sizes.

## What is left

Pages that are sorted by anything but the ascending key, filtered by revision, or inside a `Txn`, still go through the whole rest of their range.
