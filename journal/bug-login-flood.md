# A flood of wrong passwords refused right ones

**Fixed in part.** Found by the model that built [Auth](auth.md).

**How it showed.** While 200 connections of one host tried wrong passwords for a user, that user's logins from the host timed out in the queue. That included clients that had logged in already, since etcd's Go client does so again for each stream.

**Cause.** Every wrong password paid for a hash in the user's turn, and a right one had to wait for that turn too.

**Fix.** A node remembers wrong passwords as it does right ones, so clients with an old password cost one hash between them.
A connection that has logged in goes ahead of the queues with the same password. It loses that as soon as it gives another, so it gains one free guess for each right login.

**Cost.** Up to 65,536 digests, and 32,768 connections' addresses.

## New connections

A guesser still refused *new* connections of its own host as that user, and delayed other users' first logins.

**Fix.** A connection that has just failed is a suspect, and all of a host's suspects share one turn. Once a node has seen a user's right password, it knows that any other is wrong.
So a new connection's wrong one takes no hash, and holds only that user's turn, for 10 ms.

| four right logins beside the flood, on two cores | before | after | etcd 3.7 |
| --- | --- | --- | --- |
| 200 guessers, with a new connection for each guess | two refused, two took 2.9 s | 2.3 s | none answered in 5 s |
| 1,000 that keep their connections | 3.0 s | 2.7 s for the first, then under 0.13 s | none answered in 5 s |
| 1,000, with a new connection for each guess | not run | two refused, two took 3 s | not run |
| guesses a second, in the first row | 5 | 86 | 18 |

**Cost.** One user's password can be tried 100 times a second at each node. etcd's rate grows with its cores, and would reach that at about eleven of these.

**What cannot be fixed.** A right login on a new connection looks like a guess until it has been checked. If *n* of them wait, and each is answered in 3 s, a guesser gets *n*/3 tries a second.
So any bound on guessing refuses some logins, here beyond 300 new connections at once. Until a node has seen the right password, each try takes a hash, and the bound is lower.

**Tests.** `auth/login_test.go`. `TestAThousandNewGuessersRefuseNoLogin` is marked.
