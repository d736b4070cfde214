# Each feature beside etcd

**Summary.** We timed some eighty combinations of feature, size and interface on one node, beside one member of etcd 3.7.4. Reads, plain writes, transactions and watches are now about as fast as etcd's, or faster, though one client's write to a real disk takes 10 to 40% longer.
Leases, locks, a long list of keys, backups and restores are still slower. The goal was that nothing is, so it is **missed**. TLS and Auth added 8% to the main workload's mean, in one shortened pair of runs at its full rate.

## Method

[`lab/features`](../lab/features/main.go) gives each server three cores, and its clients three others. The servers take turns at each row, and every answer is checked. Nobody had tuned anything to its sizes.
Requests go through the connection of etcd's Go client, through the JSON gateway, or through `etcdctl`. etcd has no add, so it compares and swaps. Its restore is `etcdutl` 3.7.4 and a start.

The data was in memory, where a sync is free, except in the last table. Each cell lasts 0.25 or 0.3 s, so the first requests count. Other work kept the rest of the machine busy, and **a ratio within about 25% of 1 is noise.**

## What the first table showed, and what each change gained

Times are means in ms. Each pair is one run, of builds that took turns where the table says so, and otherwise of runs some minutes apart.

| gap | cause | change | before | after | etcd |
| --- | --- | --- | --- | --- | --- |
| count 30,000 keys, many clients | Each read took one of four places for counts as it began, so five at once pushed out every known count. | Counts that are being made displace no other. | 129, with 48 clients | 1.5, with 32 | 23 and 17 |
| a put and its event | A feed rested 2 ms after every poll, to gather events. | It rests in proportion to what it has gathered. | 2.7 | 0.7 | 0.6 |
| a put, 32 clients, in turns | Syncs were [spaced by 1 ms](event-loop.md#spacing-syncs). | They are spaced only in a cluster of several sites. | 2.8 | 1.0 | 1.6 |
| 120 gets of the past, 32 clients, in turns | Each was a request of its own. | They share one for each group. | 31 | 15 | 13 |
| list a lease's 2,000 keys, 32 clients, in turns | the same | the same, with the next row | 429 | 121 | 18 |
| 120 gets, in turns | Each opened an iterator. | A view keeps one. This is within the noise. | 2.4 | 2.2 | 2.2 |
| revoke a lease of 2,000 keys, in turns | A round of reads counted the deleted keys, for nobody. | The write asks for no answer. This includes the iterator's gain. | 66 | 26 | 13 |
| revoke a lease of one key, 32 clients, in turns | four reads and two writes | one read and two writes | 7.7 | 5.6 | 2.4 |
| list a lease's one key | Its index was read twice. | Once. As a ratio to etcd it went from 2.4 to about 1.6. | 0.58 | 0.62, on a slower machine | 0.24 and 0.40 |

The sooner polls changed the simulation's timing, which showed [an old bug in watches](bug-watch-repeats-a-change.md). The spacing of syncs was not timed with three nodes in one site, which also go without it now.

## What lost

- **A put with a lease, without a goroutine** (b064b0b0, reverted). It went from 0.43 to 0.40 ms, and from 2.3 to 1.9 with 32 clients, where etcd took 0.34 and 1.6. That gave nothing with Auth on, and was a second way to attach a key.
- I guessed that a put with 48 clients was short of CPU. A profile showed two of its three cores idle.

## Why the rest is slower

| feature | why | what might close the gap; none was built |
| --- | --- | --- |
| listing a lease's keys | It reads the index, and then each key. etcd has the list in memory. | a cache at the keeper |
| revoking | It seals and then finishes, which is two syncs. | one write for a small lease |
| a put with a lease, and a lock | The index is a second row. With Auth on, a read checks the lease's other keys first. `Unlock` reads before it writes. | to leave the index alone if the key has that lease already |
| 30,000 keys without values | The answer outgrows its first 2 MiB, so the keys are passed twice. etcd has its keys in memory. | to go on from where the first attempt stopped |
| backup and restore | They read and load records. etcd copies a file. They were not profiled. | |

## The main workload with TLS and Auth

`bench` has no TLS, so c9c389ee adds it for this trial, and is reverted. Peers and clients used TLS. Clients were a restricted user, named by their certificate.
This is `harbourline.yaml` at its full rate on 15 nodes and 32 cores, with a tenth of its length and 0.4 of its rows. So short a run is mostly adapting, which is why both means are high. It is one run of each.

| mean, ms | whole run | day | port closure | night | morning | the nodes' CPU for an operation | the generator's lateness |
| --- | --- | --- | --- | --- | --- | --- | --- |
| plain | 30.9 | 11.5 | 14.5 | 89.1 | 30.5 | 144 µs | 0.20 |
| TLS and Auth | 33.3 | 7.9 | 12.5 | 108.3 | 32.8 | 144 µs | 0.79 |

The whole is within the goal of 10%, but the night is not, and the phases differ in both directions by more than the whole does.

At a tenth of the rate, on five nodes and six cores, three alternate pairs gave 29.1, 31.1 and 32.8 ms plain, and 29.0, 35.5 and 32.6 with TLS and Auth. That is 0, 14 and −1%.

## The final tables

These are three runs of 6c345ff4. Times are medians, and each ratio is our time divided by etcd's, in one run. A median ratio above 1.25 is bold.

| | one client: ms, etcd's | ratios | 32 clients: ms, etcd's | ratios |
| --- | --- | --- | --- | --- |
| command backup, 37 MB | 649, 321 | **2.14, 1.75, 1.93** | | |
| command restore and start, 37 MB | 2480, 605 | **2.17, 2.98, 4.16** | | |
| command get | 21, 19 | 1.21, 0.97, 0.88 | | |
| command range, all of 30000 | 420, 385 | 1.14, 1.09, 0.88 | | |
| command put | 21, 21 | 1.10, 1.01, 0.92 | | |
| command lease, grant | 21, 22 | 1.02, 0.93, 1.04 | | |
| command lock | 26, 25 | 1.01, 1.06, 1.15 | | |
| grpc get, 700 B | 0.21, 0.58 | 0.46, 0.37, 0.34 | 1.1, 2.6 | 0.48, 0.36, 0.39 |
| grpc get, 400 kB | 2.1, 2.3 | 0.88, 0.89, 0.93 | 24, 31 | 0.74, 0.70, 0.85 |
| grpc get, of the past | 0.37, 0.62 | 0.60, 0.73, 0.59 | 1.4, 2.8 | 0.76, 0.36, 0.51 |
| grpc range, all of 60 | 0.64, 0.91 | 0.39, 0.78, 0.78 | 4.3, 5.5 | 1.35, 0.44, 0.70 |
| grpc range, keys only of 60 | 0.52, 0.61 | 0.96, 0.85, 0.95 | 3.5, 3.6 | 0.89, 0.97, 0.80 |
| grpc range, count of 60 | 0.45, 0.5 | 0.88, 0.89, 0.95 | 2.1, 2.2 | 0.83, 0.93, 0.79 |
| grpc range, first 20 of 60 | 0.51, 0.55 | 1.12, 0.94, 0.91 | 3.7, 4.3 | 0.79, 1.10, 0.72 |
| grpc range, last 20 of 60 | 0.64, 0.75 | 0.88, 0.86, 0.80 | 3.1, 5.3 | 0.81, 0.53, 0.81 |
| grpc range, oldest 20 of 60 | 0.58, 0.74 | 0.73, 0.79, 0.72 | 3.4, 6.1 | 0.56, 0.48, 0.57 |
| grpc watch, replay all of 60 | 0.97, 136 | 0.01, 0.01, 0.01 | 4.2, 140 | 0.02, 0.03, 0.04 |
| grpc range, all of 30000 | 181, 170 | 0.97, 1.12, 1.03 | 1892, 2821 | 0.64, 0.67, 0.59 |
| grpc range, keys only of 30000 | 77, 33 | **2.65, 2.06, 2.37** | 649, 525 | **1.59, 1.40, 1.15** |
| grpc range, count of 30000 | 0.37, 2.4 | 0.12, 0.21, 0.15 | 1.2, 26 | 0.05, 0.07, 0.05 |
| grpc range, first 20 of 30000 | 0.68, 2.4 | 0.29, 0.28, 0.23 | 3.5, 23 | 0.15, 0.23, 0.10 |
| grpc range, last 20 of 30000 | 29, 74 | 0.36, 0.43, 0.38 | 237, 1552 | 0.13, 0.21, 0.15 |
| grpc range, oldest 20 of 30000 | 23, 72 | 0.25, 0.32, 0.35 | 216, 1540 | 0.13, 0.13, 0.15 |
| grpc watch, replay all of 30000 | 249, 269 | 0.87, 1.18, 0.88 | 1606, 1661 | 1.19, 0.99, 0.76 |
| grpc txn, 3 gets | 0.29, 0.51 | 0.62, 0.84, 0.58 | 1.2, 1.9 | 0.71, 0.49, 0.61 |
| grpc txn, 120 gets | 2.6, 2.6 | 1.00, 0.97, 0.99 | 21, 19 | 1.06, 0.90, 0.82 |
| grpc txn, 120 gets of the past | 3.0, 3.1 | 1.02, 0.97, 0.97 | 18, 26 | 0.68, 0.58, 0.63 |
| grpc put, 90 B | 0.46, 0.48 | 0.95, 0.75, 0.77 | 1.8, 3.0 | 0.59, 0.70, 0.79 |
| grpc put, 400 kB | 2.3, 3.6 | 0.63, 0.59, 0.67 | 43, 62 | 0.67, 0.70, 0.81 |
| grpc put, with a lease | 0.94, 0.62 | **1.52, 1.56, 1.95** | 4.3, 3.2 | **1.34, 1.45, 2.64** |
| grpc put, with prev_kv | 0.62, 0.64 | 0.94, 0.99, 1.16 | 3.0, 3.0 | 1.00, 0.97, 0.84 |
| grpc delete, 1 key | 0.45, 0.61 | 0.85, 0.70, 0.91 | 1.8, 3.5 | 0.53, 0.50, 0.65 |
| grpc delete, 2000 keys | 1.8, 14 | 0.13, 0.13, 0.13 | 13, 137 | 0.10, 0.07, 0.07 |
| grpc txn, swap 1 key | 0.47, 0.63 | 0.76, 0.74, 0.82 | 1.8, 4.0 | 0.45, 0.50, 0.60 |
| grpc txn, swap 120 keys | 2.5, 3.9 | 0.63, 0.64, 0.75 | 33, 68 | 0.48, 0.63, 0.52 |
| grpc add, to one key | 0.48, 1.2 | 0.41, 0.33, 0.31 | 1.6, 73 | 0.02, 0.02, 0.02 |
| grpc watch, create | 0.47, 0.39 | 1.00, 1.08, 1.48 | 2.3, 2.7 | 0.84, 0.87, 0.92 |
| grpc watch, put to 1 watcher | 0.66, 0.63 | 0.86, 1.05, 1.00 | 3.0, 3.8 | 0.83, 0.73, 1.16 |
| grpc watch, put to 200 watchers | 2.3, 6.0 | 0.39, 0.45, 0.13 | 12, 54 | 0.28, 0.14, 0.22 |
| grpc lease, grant | 0.7, 0.63 | 1.11, 1.21, 1.62 | 3.4, 3.3 | 1.21, 0.93, 1.35 |
| grpc lease, renew | 0.3, 0.41 | 0.68, 0.78, 0.85 | 1.8, 2.2 | 0.88, 0.76, 0.72 |
| grpc lease, list 1 key | 0.62, 0.4 | **1.60, 1.38, 2.57** | 3.3, 1.6 | **1.64, 2.23, 2.55** |
| grpc lease, list 2000 keys | 13, 1.7 | **7.43, 7.78, 9.52** | 210, 26 | **6.10, 8.22, 11.66** |
| grpc lease, revoke 1 key | 1.2, 0.81 | **1.53, 0.84, 1.74** | 7.7, 5.3 | **1.40, 1.46, 2.58** |
| grpc lease, revoke 2000 keys | 36, 20 | **0.94, 1.76, 1.67** | 839, 231 | **4.13, 3.02, 3.64** |
| grpc lock, one each | 2.1, 1.4 | **1.75, 1.21, 1.52** | 15, 8.9 | **1.40, 1.40, 3.71** |
| grpc lock, one for all | 2.1, 1.4 | **1.30, 1.36, 1.62** | 50, 88 | 0.52, 0.57, 0.59 |

### The JSON gateway

The rows that take seconds were left out. In one run before the changes, a range of 30,000 keys had ratios of 0.81 and 0.48, and their replay 0.57 and 0.52. The large rows of leases were never timed here.

| | one client: ms, etcd's | ratios | 32 clients: ms, etcd's | ratios |
| --- | --- | --- | --- | --- |
| json get, 700 B | 0.54, 0.99 | 0.53, 0.54, 0.62 | 2.7, 5.2 | 0.52, 0.48, 0.61 |
| json get, 400 kB | 11, 12 | 0.75, 0.91, 0.80 | 75, 97 | 0.94, 0.79, 0.54 |
| json get, of the past | 0.54, 0.99 | 0.51, 0.61, 0.51 | 2.7, 4.5 | 0.43, 0.61, 0.65 |
| json range, all of 60 | 1.6, 2.1 | 0.70, 0.80, 0.79 | 12, 15 | 0.71, 1.12, 0.73 |
| json range, keys only of 60 | 1.2, 1.4 | 0.86, 0.87, 0.78 | 8.7, 11 | 1.04, 0.79, 0.88 |
| json range, count of 60 | 0.56, 0.85 | 0.74, 0.57, 0.66 | 3.1, 4.3 | 0.72, 0.81, 0.75 |
| json range, first 20 of 60 | 1.0, 1.3 | 0.79, 0.74, 0.74 | 5.8, 7.4 | 0.74, 0.76, 0.80 |
| json range, last 20 of 60 | 1.1, 1.4 | 0.78, 0.77, 0.74 | 7.7, 8.3 | 0.95, 0.93, 0.52 |
| json range, oldest 20 of 60 | 0.97, 1.4 | 0.71, 0.64, 0.69 | 7.0, 10 | 0.71, 0.62, 0.83 |
| json range, keys only of 30000 | 289, 250 | 1.07, 1.08, 1.16 | 2452, 2354 | 1.13, 0.96, 0.89 |
| json txn, 3 gets | 0.77, 1.2 | 0.54, 0.62, 0.64 | 3.6, 6.4 | 0.56, 0.38, 0.57 |
| json put, 90 B | 0.61, 0.9 | 0.65, 0.65, 0.75 | 3.0, 4.3 | 0.81, 0.60, 0.62 |
| json put, 400 kB | 16, 17 | 0.84, 0.95, 0.95 | 117, 167 | 0.58, 0.66, 0.78 |
| json put, with a lease | 0.94, 0.98 | 0.84, 0.89, 1.04 | 4.5, 4.9 | 1.23, 0.86, 0.76 |
| json put, with prev_kv | 0.88, 0.97 | 0.81, 0.79, 0.99 | 3.8, 6.5 | 0.58, 0.82, 0.77 |
| json delete, 1 key | 0.6, 0.91 | 0.66, 0.67, 0.66 | 3.1, 5.7 | 0.55, 0.66, 0.54 |
| json txn, swap 1 key | 0.74, 1.1 | 0.59, 0.69, 0.70 | 3.2, 6.3 | 0.45, 0.55, 0.62 |
| json txn, swap 120 keys | 6.5, 8.2 | 0.72, 0.72, 0.79 | 53, 103 | 0.52, 0.46, 0.57 |
| json add, to one key | 0.58, 2.1 | 0.28, 0.30, 0.27 | 3.1, 126 | 0.03, 0.02, 0.02 |
| json watch, create | 0.95, 1.2 | 0.82, 0.81, 0.76 | 6.5, 9.4 | 0.70, 0.74, 0.67 |
| json watch, put to 1 watcher | 0.8, 1.1 | 0.74, 0.72, 0.70 | 4.7, 7.6 | 0.64, 0.69, 0.62 |
| json lease, grant | 0.72, 0.87 | 0.80, 0.78, 0.87 | 3.4, 4.6 | 0.67, 0.79, 0.75 |
| json lease, renew | 0.73, 0.81 | 0.95, 0.80, 0.83 | 4.3, 4.7 | 1.06, 1.03, 0.92 |
| json lease, list 1 key | 0.66, 0.67 | 1.10, 0.99, 0.86 | 4.1, 4.2 | 1.07, 0.96, 0.98 |
| json lease, revoke 1 key | 1.2, 1.1 | 1.11, 1.09, 1.11 | 7.4, 7.4 | 1.18, 0.99, 1.00 |
| json lock, one each | 1.6, 2.1 | 0.84, 0.73, 0.83 | 9.8, 12 | 0.83, 1.07, 0.66 |
| json lock, one for all | 1.6, 2.1 | 0.80, 0.76, 0.77 | 39, 86 | 0.48, 0.34, 0.46 |

### With TLS and Auth

The user is not root. The gateway was not compared, because etcd's refuses a certificate that has a name. The login is of one user again and again, whose password a node remembers.
Rows that open a stream were left out, since etcd's client logs in for each, and they only repeat that row.

| | one client: ms, etcd's | ratios | 32 clients: ms, etcd's | ratios |
| --- | --- | --- | --- | --- |
| command backup, 37 MB | 554, 442 | **1.03, 1.39, 1.38** | | |
| command restore and start, 37 MB | 2322, 479 | **1.81, 5.12, 4.85** | | |
| command get | 20, 23 | 0.84, 0.96, 0.96 | | |
| grpc get, 700 B | 0.2, 0.58 | 0.35, 0.42, 0.33 | 0.76, 2.3 | 0.38, 0.32, 0.33 |
| grpc get, 400 kB | 2.2, 2.4 | 0.78, 0.91, 0.84 | 24, 26 | 0.94, 0.99, 0.91 |
| grpc get, of the past | 0.32, 0.51 | 0.60, 0.58, 0.67 | 1.0, 2.3 | 0.41, 0.56, 0.49 |
| grpc range, all of 60 | 0.51, 0.79 | 0.71, 0.68, 0.57 | 2.8, 5.2 | 0.50, 0.63, 0.56 |
| grpc range, first 20 of 60 | 0.53, 0.58 | 0.74, 0.76, 0.94 | 3.0, 3.9 | 0.66, 0.87, 0.86 |
| grpc range, keys only of 30000 | 85, 39 | **1.92, 2.30, 1.97** | 645, 378 | **1.14, 1.74, 1.59** |
| grpc range, count of 30000 | 0.37, 2.3 | 0.17, 0.16, 0.15 | 1.3, 17 | 0.09, 0.07, 0.06 |
| grpc txn, 3 gets | 0.4, 0.63 | 0.59, 0.65, 0.60 | 1.7, 2.8 | 0.68, 0.57, 0.63 |
| grpc put, 90 B | 0.45, 0.56 | 0.80, 0.87, 0.76 | 1.7, 2.5 | 0.66, 0.66, 0.75 |
| grpc put, 400 kB | 2.6, 4.3 | 0.59, 0.65, 0.59 | 38, 65 | 0.59, 0.59, 0.57 |
| grpc put, with a lease | 1.1, 0.83 | **1.37, 1.37, 1.51** | 11, 3.9 | **2.92, 2.75, 2.48** |
| grpc put, with prev_kv | 0.6, 0.59 | 1.06, 1.01, 1.06 | 2.5, 2.7 | 1.08, 0.92, 0.90 |
| grpc delete, 1 key | 0.44, 0.59 | 0.78, 0.74, 0.71 | 1.8, 3.1 | 0.66, 0.49, 0.64 |
| grpc txn, swap 1 key | 0.48, 0.74 | 0.65, 0.76, 0.69 | 1.9, 3.5 | 0.46, 0.54, 0.51 |
| grpc txn, swap 120 keys | 2.8, 3.6 | 0.61, 0.81, 0.64 | 27, 61 | 0.53, 0.45, 0.45 |
| grpc add, to one key | 0.37, 1.0 | 0.33, 0.35, 0.38 | 1.7, 69 | 0.02, 0.02, 0.02 |
| grpc watch, put to 1 watcher | 0.47, 0.69 | 0.68, 0.83, 0.88 | 2.8, 6.0 | 0.85, 0.30, 0.43 |
| grpc lease, grant | 0.62, 0.53 | 1.08, 0.93, 1.26 | 3.4, 2.8 | 1.24, 1.21, 0.83 |
| grpc lease, list 1 key | 0.6, 0.4 | **1.25, 1.42, 1.51** | 3.2, 1.9 | **1.53, 1.95, 1.59** |
| grpc lease, revoke 1 key | 1.5, 0.86 | **1.86, 1.73, 1.86** | 14, 5.0 | **2.84, 2.75, 2.88** |
| grpc lock, one each | 2.5, 1.5 | **1.64, 1.76, 1.89** | 24, 8.0 | **2.78, 3.75, 3.82** |
| grpc lock, one for all | 2.4, 1.4 | **1.98, 2.04, 1.69** | 60, 92 | 0.59, 0.63, 0.70 |
| grpc login | 0.36, 88 | 0.01, 0.00, 0.00 | 1.7, 910 | 0.00, 0.00, 0.00 |

### On a real disk

| | one client: ms, etcd's | ratios | 32 clients: ms, etcd's | ratios |
| --- | --- | --- | --- | --- |
| grpc put, 90 B | 0.91, 0.79 | 1.16, 1.09, 1.10 | 2.1, 2.7 | 0.79, 0.79, 0.88 |
| grpc put, 400 kB | 3.0, 4.9 | 0.59, 0.61, 0.59 | 36, 53 | 0.75, 0.68, 0.66 |
| grpc put, with a lease | 1.6, 0.8 | **2.03, 2.08, 1.88** | 4.1, 2.7 | **1.17, 1.85, 1.81** |
| grpc put, with prev_kv | 1.1, 0.8 | **1.43, 1.38, 1.28** | 3.1, 2.7 | 1.09, 1.17, 0.88 |
| grpc delete, 1 key | 0.93, 0.76 | 0.76, 1.22, 1.26 | 2.5, 2.9 | 0.96, 0.85, 0.82 |
| grpc txn, swap 1 key | 1.0, 0.93 | 1.17, 1.11, 1.13 | 2.5, 3.5 | 0.96, 0.69, 0.98 |
| grpc watch, put to 1 watcher | 1.0, 0.92 | 1.16, 1.10, 1.27 | 3.5, 3.8 | 1.06, 0.92, 1.08 |
| grpc lease, grant | 1.4, 0.84 | **1.57, 1.65, 1.62** | 3.9, 3.1 | **1.37, 1.26, 1.15** |
| grpc lease, revoke 1 key | 2.2, 1.7 | **1.30, 1.32, 1.59** | 8.2, 11 | 0.72, 0.72, 0.63 |
| grpc lock, one each | 2.9, 2.6 | **1.88, 1.08, 1.74** | 20, 8.6 | **2.36, 2.10, 2.20** |
