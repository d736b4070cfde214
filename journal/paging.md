# Paging in linear time, with etcd's counts

**Summary.** In etcd's API each page of a range reports how many keys remain, and counting them made paging quadratic.
We could stop counting and give a wrong number, or remember counts at each replica, or remember them at the client's
node. We chose the replicas for reads of the latest data, and the client's node for reads at a fixed revision, so every
count is exact. Only the first groups are asked for records. A million keys in pages of 1,000 took 104 s, and then 2.4 s
with counts remembered at the client's node.

## The problem

On 15a2309 a page asked every group of its range for a full page of records and for its count. Paging through 200,000 keys cost as much
processor time as reading them all 42 times. It now costs 1.2 times at a revision, and 2.4 at the latest. `TestPagingIsLinear` counts that, and checks every count on the way.

## Options

| | linear | `count` | |
| --- | --- | --- | --- |
| Stop at the limit, and count no further | yes | wrong | Kubernetes gives it to its users as `remainingItemCount` |
| **Each replica remembers its count, and the keys written since** | in the keys, but every page still asks every group | exact | Chosen at the latest revision |
| **The client's node remembers what was left** | yes | exact only at a revision | Chosen at a revision |

We first used the node's bookmarks at the latest revision too, at 1.3 to 1.9 passes, and documented that a later page's count could miss
10 s of writes. A review then found that an ordinary poll could be taken for a later page, and get a stale count for ever. That was mended,
but it showed the trade for what it was: a wrong answer, from a store that promises none. So those bookmarks went, and replicas remember
instead. A count at the latest is the old one, less the keys passed, corrected by counting the keys written since at both revisions.
`TestEveryPageCountsTheWritesBeforeIt` puts and deletes between pages, and failed on the first design.

The price is one small request to every remaining group for each page. Over thousands of groups, page at a revision.

A bookmark that matched only the very next key would never be hit by etcd's client, which sends its pages to each node in turn. So
the nearest bookmark before the page is taken, and the few pages in between are counted.

## Which groups are asked

With the count remembered, a page over 100 groups would still fetch 100 pages of records. The coordinator now reads it from the first groups only, and
reads it again from four times as many if they do not fill it. Each attempt is one ordinary read, so no new rule is needed for it to be of one instant.
A page that counts starts with at least four groups, because a second attempt would count everything again. `TestPagesAgreeWithTheWholeRange` tries that on groups of all sizes.

## What is left

Pages that are sorted by anything but the ascending key, filtered by revision, or inside a `Txn`, still go through the whole rest of their range.
