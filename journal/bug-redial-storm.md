# Nodes that are short of CPU can fail to reconnect

**[Fixed](#the-fix).** It was found by following [the lab's page](../docs/lab.md) on two cores, with fifteen nodes and no load. It may be what remains of [the storm after a cut](bug-heal-storm.md).

A new lab served within 10 s, and its proxies held about 1,000 files. One site was then cut off for 5 s, and afterwards the lab was stopped and resumed.

| build | the site, in the 8 s after the cut healed | resuming the lab | the proxies' most files |
| --- | --- | --- | --- |
| `376ec710` | ready in one check of eight | 15 s | 4,783 |
| `74f1ac49` | never ready | not serving after 68 s | 20,000, their limit |
| `1ff891d9` | ready throughout | not serving after 59 s | 4,508 |
| `1ff891d9`, beside another busy process | ready for 1.5 s, and then not for the 4 s that remained | not serving after 23 s | 20,000 |

Each row is one run. The logs show peers that are heard and lost again, and handshakes that time out.

**The cause.** While a connection was down, each lane started a new attempt every 200 ms, and abandoned it if the answer was late.
On starved cores the attempts made each other late, so the load sustained itself. Fifteen nodes made about 1,000 a second.

## What was tried

On two quiet cores, resuming a lab took 3 s. On one core the nodes can fall into a storm of dials, which took a fifth of it in one profile.
Each build below founded four such labs and resumed each, on one core. A lab at rest has about 1,150 files open.

| brief attempts | starts that served within 45 s | most files open |
| --- | --- | --- |
| as they are | 4 of 8 | 11,027 |
| shared among a peer's lanes until it has first connected | 5 of 8 | 3,452 |
| always shared, and each lane makes one when that is answered (branch `shared-dials`) | 5 of 8 | 20,000 |
| none at all, which would slow every heal on a real network | 7 of 8 | 2,960 |

So they feed the storm, but sharing them does not end it, and none of these was adopted. By reading, two other things feed it. A lane dials a peer that is not yet listening ten times a second, and gives up a connection that is silent for a second.

Spacing the attempts out as they fail was not tried. It would lighten the load, but slow the return after a cut.

## The fix

Both rules are in `transport/hedge.go`.

- All of a node's lanes take turns at 20 brief attempts a second. When one overtakes an older attempt, a cut has healed, and every lane makes one more at once.
- A lane makes none while one of its attempts is in its handshake. That path works, and is only slow.

Each run founded a lab of fifteen nodes on one core, cut a site off for 5 s, and then stopped and resumed the lab. A step fails if some node is not ready within 45 s.

| build | heals that passed | resumes that passed | most files open |
| --- | --- | --- | --- |
| before | 1 of 4 | 0 of 4 | 7,204 |
| turns alone | 12 of 12 | 10 of 12 | 11,799 |
| and the lab's relay takes in tunnels without its lock | 8 of 8 | 6 of 8 | 9,181 |
| both rules, with that relay | 12 of 12, in 1 to 4 s | 12 of 12, in 6 to 35 s | 2,119 |
| **both rules** | 6 of 6, in 2 to 6 s | 6 of 6, in 7 to 19 s | 3,128 |

The change to the relay was not kept. Turning off the search for detours did not help either.

**The cost.** On a real network, a node with many lanes down should reconnect about a round trip later after a heal. A cut that begins during a handshake leaves that lane to TCP's own retries, for up to 10 s. Neither was measured, since the lab loses no packets.

**Tests.** `transport.TestManyUnansweredLanesDialNoMoreOftenThanAFew`, `TestLanesDoNotAwaitTheirTurnsOnceACutHasHealed` and `TestALaneWhoseHandshakeIsSlowDoesNotKeepDialling` each fail without their rule.
