/*
 * Nobody counts a pledge for more than its sender's line has reached.
 *
 * A node pledges its cluster time whenever it likes, and that may stand still or jump. One of its pledges is followed to a
 * receiver. If WALLS, the two wall clocks are within ERROR, and the route and the monotonic clocks do as they please.
 * Otherwise the wall clocks do, the packet takes half of the round trip or more, and the sender's monotonic clock keeps
 * half of the receiver's pace. That half stands for the code's 95%.
 */

#include "rules.pml"

mtype = {
	line_keeps_pledges,  /* The line rises with each of the boot's pledges, and is not merely its cluster time. */
	line_keeps_floor,    /* It never falls below those that have run out, */
	by_either_clock,     /* and goes by the quicker of the node's two clocks. */
	bound_by_walls,      /* A receiver counts no more time than the wall clocks show, */
	less_the_error,      /* less their error; */
	bound_by_route,      /* no more than the way and the time since, */
	half_the_trip,       /* taking the way for half of the round trip, */
	less_the_drift,      /* less what a clock may lose; */
	within_horizon       /* and no more than the horizon. */
}

/* Bounds: WALLS; TICKS of real time; HORIZON, ERROR and TRIP, in which a tick of the receiver's monotonic clock is 2. */

#define min(a, b) ((a) < (b) -> (a) : (b))

byte ticks;

/* The sender. Its line is two ramps and a floor, as in the code. */
short latest = 1, reading = 20;
short floor, older_offset, older_until, newer_offset, newer_until;

#define older_now (min(latest, older_until) + older_offset)
#define newer_now (min(latest, newer_until) + newer_offset)
#define line      (keeps(line_keeps_pledges) -> max(floor, max(older_now, newer_now)) : reading)

/* The pledge that is followed, and what the sender's wall clock and the receiver's monotonic one have counted. */
short pledged, by_wall, flown, since;
bool heard;

inline pledge() {
	if
	:: latest >= older_until ->
		floor = (keeps(line_keeps_floor) -> max(floor, older_now) : 0);
		older_offset = newer_offset; older_until = newer_until; newer_offset = reading - latest
	:: else -> newer_offset = max(newer_offset, reading - latest)
	fi;
	newer_until = latest + HORIZON
}

inline tick(monotonic, wall) {
	ticks++;
	latest = latest + (keeps(by_either_clock) -> max(monotonic, wall) : monotonic);
	if
	:: pledged == 0
	:: pledged != 0 && !heard -> by_wall = by_wall + wall; flown = flown + 2
	:: heard -> by_wall = by_wall + wall; since = since + 2
	fi;
	if
	:: skip
	:: reading = reading + 3
	fi
}

/* skew is how far the receiver's wall clock is ahead. */
#define walls_show(skew) (keeps(bound_by_walls) -> by_wall + (skew) - (keeps(less_the_error) -> ERROR : 0) : 99)
#define way              (keeps(half_the_trip) -> TRIP / 2 : TRIP)
#define route_shows      (keeps(bound_by_route) -> (way + since) / (keeps(less_the_drift) -> 2 : 1) : 99)
#define passed(skew)     min(min(walls_show(skew), route_shows), (keeps(within_horizon) -> HORIZON : 99))

active proctype world() {
	do
	:: atomic { ticks < TICKS -> tick(1, 0) }
	:: atomic { ticks < TICKS -> tick(2, 2) }
	:: atomic { ticks < TICKS -> tick(0, 2) }
	:: atomic { ticks < TICKS && WALLS -> tick(0, 0) }
	:: atomic { pledge() }
	:: atomic { pledged == 0 -> pledge(); pledged = reading }
	:: atomic { pledged != 0 && !heard && (WALLS || flown >= TRIP / 2) -> heard = true; flown = 0 }
	:: atomic { heard -> assert(pledged + max(passed((WALLS -> ERROR : 50)), 0) <= line) }
	od
}
