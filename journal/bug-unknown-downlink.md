# After an import, a thin site's reads waited for seconds behind its own catching up

**Fixed in part.** A site that has found its uplink thin now presumes the same of its downlink; an import can still end with a queue on the uplink, or with the site behind.

**How it showed.** `sim.TestAThinHubDoesNotCollapse/bloated` had a quiet mean of 107 ms, against a limit of 21.4. No request failed. It began with the fixes to ceilings and
disputes, but those only changed what each seed does: seed 3 had 165 ms before them.

**The cause.** During the import the hub's own batches filled its uplink, and it learned that capacity. Its downlink carried only catching up in the background, which yields
before there is a queue, so it learned none there. The import was not paced for it, and it ended megabytes behind. Its replicas stayed in the background only because its heartbeats were
late. Three seconds after the import they no longer were, and everything that it lacked was sent in the foreground: 2.3 MB queued for a link of 1.25 MB a second. Its
nodes then seemed down, and its readers were dropped.

**The fix** (`control/capacity`). An uplink was already presumed to be as thin as its downlink. That now goes both ways, until the downlink has carried 1.3 times as much.
The script `capacity/testdata/estimate` fails without it.

The bloated hub's first quiet mean, in ms. Seeds 9 to 16 were not used to find the cause, and were played only to the end of that phase.

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 | 16 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | **107** | 16.8 | 15.9 | **30.4** | 15.8 | 15.5 | 20.6 | 15.9 | **61.9** | 17.2 | 15.6 | 15.0 | 16.9 | 18.0 | 16.7 | 16.5 |
| after | 16.1 | 16.8 | 18.2 | 16.3 | 15.7 | 15.5 | 20.6 | 15.9 | 15.4 | 17.5 | 15.6 | **36.5** | 16.9 | 16.8 | 16.7 | 19.5 |

**What it cost.** A site with a thin uplink and a wide downlink is planned for, and has imports paced, as if both were thin, until its downlink has carried more. So is one whose
uplink's capacity is false. Neither was measured, and nothing was run on real nodes.

The other two tests of thin links did not gain, and may have lost; these samples are too small to tell. The far leader fails requests on 4 seeds of 16 (2 to 2,209 of them), and did on 2
(3 and 1,820). The island does on 7 of 28 (16 to 2,749), and did on 5 (10 to 1,786). Both are [open](bug-thin-site.md).

**What is left.** On seed 12 the import ends with over a second of batches queued on the hub's uplink, and its first reads wait behind them. They seem to be copies of batches that were sent again.
None of seeds 1 to 22 shows it now, but
`sim.TestAnImportLeavesNoQueueOnABloatedLink` does, with one node in each site, and is expected to fail. The uplink there carries up to four times the import, the loader's own retries included, and a small write
just afterwards takes 1 to 2 s, against 90 ms on a fair link. Where that write waits has not been traced.

**What failed.** Counting the way to a site as full whenever its uplink is thin, with no capacity: that paces no import, and seeds 1 and 4 had 22.0 and 30.4 ms.

**It can be worse than its test shows.** When held writes briefly had about seven more bytes in their entries (2a409c3e), that test's first case left one put of 500 kB timing out for all of three minutes. With twelve nearby sizes and numbers of loaders,
that happened once with those bytes, and never without them. The bytes are gone, for [other reasons too](classes.md#finding-the-cause), but the starvation was not traced, and another small change may bring it back.

The marked test passed with [a bound in the transport](bounding-deep-buffers.md), which was undone since it throttled healthy links.
