# Busy machines are not a full link

**Summary.** Sites with no cap kept declaring their links full during loads, and then paced the load and moved its leaders. A queue now counts for nothing while the machines that carry the traffic have full cores, or while its receiver is behind with its socket.
**That does not end false limits:** one lab run of 24 on 32 cores still had one. A load on eight cores logged three before and none after, in one run each.

## The problem

Two loads of 640 GB onto 40 machines of 2 cores logged 610 and 197 limits, most between 0.5 and 2 Gbit/s. The second had 323 switches for them. The only guard was a loop that is 90% busy.
But in a load the loop is a fifth of a node's work. The rest is flushes, the kernel and the machines' tunnels.

## Options

| option | outcome |
| --- | --- |
| Believe only a queue that the sender's kernel sees, as a longer round trip or a loss | Lost on paper. A tunnel that is short of CPU shows both, and one BBR connection behind a real cap may show neither. |
| Believe no queue while the cores are full | Lost on paper. A busy lab would never learn a real cap. |
| **The same, above 5 MB/s a node** | Built. Machines whose cores are 75% taken must carry a third of the site's bytes. Time that a host withholds counts as taken. |
| **The receiver excuses the time for which its socket has had over 256 KiB unread** | Built. A link leaves the socket empty. It costs one system call for every 256 KiB. |

Neither rule has an input in the simulation, so its tests of thin links are as they were, and say nothing about them. Unit tests cover both. A real cap beside full cores was not run.

## What it costs

A link of over 40 Mbit/s a node is not learned while the site's cores are full. Writes are still held back for a lane that is slow, but no plan is kept within the link.

## What is left

[A later entry](bug-late-nodes-fill-a-link.md) takes up the last two.

- A container's CPU quota does not show as full cores.
- A limit of one machine, such as its network card, is still taken for the site's.
- [A packet that waits for a core at a low rate](bug-stuck-switch.md) still looks queued.
