# A flood of wrong passwords refused right ones

**Fixed in part.** Found by the model that built [Auth](auth.md).

**How it showed.** While 200 connections of one host tried wrong passwords for a user, that user's logins from the host timed out in the queue. That included clients that had logged in already, since etcd's Go client does so again for each stream.

**Cause.** Every wrong password paid for a hash in the user's turn, and a right one had to wait for that turn too.

**Fix.** A node remembers wrong passwords as it does right ones, so clients with an old password cost one hash between them.
A connection that has logged in goes ahead of the queues with the same password. It loses that as soon as it gives another, so it gains one free guess for each right login.

**Cost.** Up to 65,536 digests, and 32,768 connections' addresses.

**What is left.** A guesser still refuses *new* connections of its own host as that user. They look just like its own, so a quick answer for them would let it guess at the speed of the network.
One that names many users delays a first login by a hash for each. A turn for each host was considered, but that host's later logins would then wait for the hashes too.

**Tests.** `TestClientsThatKeepTryingAnOldPasswordRefuseNoLogin` and `TestAGuesserRefusesNoLoginOfAConnectionThatHasLoggedIn`, in `auth`. `TestAGuesserRefusesNoNewConnectionOfItsHost` is marked.
