# Faults that an operator met

**Summary.** A trial of the store as a user found eight faults around a sound core. This says what each came from, and what was chosen. Disk space has [its own entry](erasing.md).

## Rolling restarts

Clients with all three endpoints, most connecting for each put, saw 117 of 1,944 puts fail in three rolling restarts. A node took connections once its loop ran, and refused requests until it had heard from a majority.
It now leaves connections in the kernel's backlog until it serves. gRPC sends nothing before the server's greeting, so a client uses another endpoint, or waits if it has one only.
Holding the requests would delay those that another node could serve. Not listening would put a lone client into gRPC's backoff, and find a taken port late. The cost: a node that cannot serve is silent for 5 s before it says "no leader".

That alone passed eight runs, but three of the failures had been `EOF`. Closing the listener closed every connection that had yet to make a request, though one might be on its way.
Those now have a second, in which gRPC drains them. With both, none of 11,530 puts failed in 20 rolling restarts.

## The log

The loop wrote to standard error itself. Lines now go through a queue of 4 MiB, which drops the newest and says how many. The cost is that a `kill -9` or a panic can lose the last lines.
The probes go by the age of the loop's published status, and do not send it a task, which would wait behind clients' requests. 3 s is 30 missed publications.

## Settings

Raw text was kept on purpose, so that a site may be called `no` or `010`. But it also made words of nulls and aliases, and pflag read `0512` as octal. A null now means the default.
For `data` it is refused, since the default would be an empty store too. Of 31 variants of a settings file, as editors and tools save them, one was still misread after that: an empty file, which is now refused.
Refusing every unknown `SHAPESHIFT_` variable would fail under Kubernetes, which sets some, so only near misses are.

## Certificates

The check at the start now builds the chain as a handshake does, and the metric takes the chain's earliest end. Diallers no longer ask for `node.shapeshift.invalid`: the role that they also check already let its holder in as a peer.
The files are compared twice a second. Reading them in each handshake would let strangers cause disk reads, and would fail handshakes between the replacement of a certificate and of its key.
Session tickets are off, so that a removed authority cannot resume; each reconnection pays for a whole handshake.

## etcd's requests

Registering gzip is one import, but gRPC then compresses the response too, frees the buffer by which the memory budget counts it, and queues a copy. So responses stay uncompressed.
Comparing `Status` with etcd's showed no quota or storage version, and reading etcd's code showed the missing refusals for `hasleader`.

Compressed requests were at first all inflated at once, outside any account. A thousand connections, each with four puts of 1.5 MB of zeros, took a node
limited to 1088 MiB to about 1200 and stalled its loop. With half of the cores inflating it peaked at 805. The gate cannot give the turns, since a slow sender would hold one.

## Restores

The first pass over the file now finds the largest put, and what each site would store. Raw bytes would refuse a compressible backup that fits, at the worst of times, so the pass compresses as the store does.
It is an estimate, and assumes an even spread over a site's nodes. A node whose admin port does not answer stops no restore.

A restore that had passed could still fail on busy cores. A node with a quota of 84 MiB and 12 MiB of data called its disk full for 0.2 s, during a burst of writes.
A larger margin would refuse backups that fit, so the restore now waits out a full disk, for up to two minutes.

## New addresses

A handshake already told the listener where the dialler was, so one node could move. If all did, nobody could dial. A node that is dialling in vain now exchanges addresses with its `--join` nodes and one peer.
Trying every `--join` address for every peer would find only those nodes. A hint needs no trust, since each handshake checks the cluster and the ID.
While a member is dead, each node that misses it makes those few calls every 16 s.
