// Package monotonic reads the clock that times leases and pledges. Safety rests on its rate, so on Linux no time
// service can slew it, and it counts the time for which the machine is suspended.
package monotonic
