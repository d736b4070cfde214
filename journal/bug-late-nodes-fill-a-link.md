# Late nodes passed for a full link, and a large site could not measure a real one

**Fixed in the simulation.** It was not run again on many machines.

**Who found it.** A model in [the run of 2 TB](two-terabytes.md#links-that-are-not-full). With no cap, 380 nodes logged 4,470 limits, which caused two thirds of the closure's switches.
Two marked tests had shown the same at a smaller size: [a limit that waits for a core left behind](bug-stuck-switch.md), and [one that eight nodes missed](bug-fleet-load.md#the-false-limits).

## The causes

These come from reading, and from a script with 20 nodes in each of three sites. The run's own reports were not kept.

| cause | fix |
| --- | --- |
| Every node judged its site's link, from the few nodes that it exchanges heartbeats with: about 7 of 76. It scaled their bytes up to the whole site, and the rule for large sites applied only if it heard seven. | Three nodes speak for a site, and hear all of it (`advice.LinkReport`). They are the first three that are heard, so the dead need no replacing. |
| One node's word was the site's, so 76 nodes had 76 chances to be wrong. Each also kept a limit for 3 s longer than the node before it. | The other nodes only repeat what the speakers say. |
| The rule for large sites counted receivers. One late sender is late at all of its receivers. | What delays all of one node's lanes, beyond the median of its neighbours, is not counted. Nor is what delays a receiver's packets from its own site. |
| A delay was a limit at whatever rate it came, down to three quarters of a peak that faded in a minute. | A queue is a limit at once only if the link delivers more than it has kept up without one, in about ten minutes. Otherwise it must stand for 3.2 s, and is withdrawn when as much arrives on time. |
| A queue that under a third of a large site saw was ignored, though one busy group looks just so. | It counts if it stands for 3.2 s, the link has never delivered more, and those nodes carry under 5 MB/s each. |

The speakers hear few of the receivers in other sites. So each node says whether its own peers see a queue on the site's uplink, and the speakers weigh that by its bytes.

## Measured

One seed each, in the simulation.

| 20 nodes a site | before | after |
| --- | --- | --- |
| no cap, and about five nodes at a time 100 to 300 ms late: nodes that logged a limit in 20 s | 40 of 60 | none |
| a downlink of 1 MB/s that one group fills: the estimate, in MB/s | none | within 15% at every node |
| the same, by ten groups | 1.16 | within 15% |
| an uplink of 1 MB/s that one group fills | 1.8 | within 15% |
| the same, by ten groups | within 15% | within 15% |

**Tests.** `sim.TestLateNodesOfALargeSiteAreNotTakenForAFullLink` and `TestALargeSiteMeasuresItsLink` are those scripts. `TestALinkIsNotHeldToBeFullAfterPacketsHaveWaitedLongerForCores` and
`TestALinkThatOneGroupFillsIsLearnedByEightNodes` have lost their marks. `capacity/large_site_test.go` and `capacity/testdata/estimate` have the rules.

## A real limit was forgotten

In `island-sale` a link had delivered 96 to 103% of its true rate for 20 s. Three senders shared it, so the estimate was not sure, and it was forgotten 10 s later. The next surge then drew a leader behind it.
An estimate is now sure too once eight full readings have been within 5% of it, while the busiest node's part of them varied by 30%. A limit of one machine or connection does not behave so.
That seed failed 8 requests with a mean of 720 ms, and now none with 59. The test is `capacity.TestALimitThatHoldsHoweverTheTrafficIsDividedIsRemembered`.

## What it costs

- A speaker sends and receives one more packet for each node of its site every 0.4 s: 190 a second each way with 76 nodes. The others have three. None leaves the site.
- The others' word is up to 0.4 s later than the speakers', and a queue on the uplink of a site of over three nodes is seen as much later.
- A link that shrinks, or that was within 7% of full, is learned after 3.2 s where it took 0.8. So can one that a slow rise fills: that seems to be why `fish-auction` is slower below.
- Until the cluster has version 16 the speakers hear only their usual peers, and scale those up as before.

## Behind real caps

These are `TestPlay` with fair links, two nodes a site, and 3 to 10% of the rate. The last three workloads, in `lab/sim/testdata`, were written for this. "After" has the other changes of the same day too.
**No request failed, before or after,** so they show only that nothing broke. After, none failed on two more seeds of the first two either, or on four more of the others. The aim of ten seeds each was missed, and nothing ran on real processes.

| mean in ms, seeds 201 to 203 | before | after |
| --- | --- | --- |
| `saturate` | 35.6, 37.4, 35.7 | 35.4, 36.8, 35.6 |
| `thin-hub-filing` | 35.8, 35.8, 38.1 | 36.0, 35.8, 39.1 |
| `ice-charts` | 23.6, 29.1, 26.2 | 23.7, 24.9, 25.8 |
| `fish-auction` | 17.2, 18.6, 16.2 | 32.7, 18.5, 22.1 |
| `survey-upload` | 27.7, 27.4, 23.5 | 32.9, 27.6, 23.0 |

`middle-voter` failed 3,901 requests before and 4,985 after the first of these changes, on one seed. Its flood exceeds the link of a voter in reserve, [which sets the pace](bug-background-voter.md).

## What failed

- **The mean rate over 2 s as the proof of what a link delivers.** It lags, so a load that had begun 3 s earlier seemed to have risen into the queue. The proof is now the least of five readings.
- **A sender's backlog as the only evidence,** as in BBR, lost on paper. A deep buffer hides it, and a node that is short of cores has one too.

## What is left

- A limit of over 40 Mbit/s a node is missed while the cores are full, or if under a third of a site of seven or more fill it. A machine or a connection could be the limit there.
- A whole site of one node that stays late for over 3.2 s, at a steady rate, is taken for a full link until it is on time again.
