# Two thin sites, and a load that stays near the thinner one's cap instead of passing through it. Every phase fits if
# Faroe carries only what its own clients need.
name: ferry-bookings
topology: ferry-topology.yaml
tables:
  ticket: {rows: 50000, bytes: 3000}
  fare: {rows: 50000, bytes: 100}
phases:
  - name: quiet
    seconds: 25
    streams:
      - &fares {rate: 3000, op: get, table: fare, home: any, skew: 0.8}
      - &edits {rate: 100, op: update, table: fare, home: own}
      - &looks {rate: 1500, op: get, table: ticket, home: any, skew: 0.7}
      - &few {rate: 150, op: put, table: ticket, home: own}
  - name: hovering
    seconds: 60
    ramp: 10
    streams: [*fares, *edits, *looks, {rate: 1500, op: put, table: ticket, home: own, from: [oslo, porto, cork]}]
  - name: both-full
    seconds: 40
    streams: [*fares, *edits, *looks, {rate: 4000, op: put, table: ticket, home: own, from: [oslo, porto, cork]}]
  - name: islands-write
    seconds: 40
    streams: [*fares, *edits, *looks, {rate: 1800, op: put, table: ticket, home: own, from: [faroe, azores]}]
  - name: quiet-again
    seconds: 35
    streams: [*fares, *edits, *looks, *few]
