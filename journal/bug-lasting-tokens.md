# Tokens never expire

**Open.** Found by a model listing the store's assumptions.

**How it shows.** A token that leaks holds until its user's password is set. Each login gives the same one. etcd gives each login its own, and each member forgets one that it has not seen for five minutes.

**Cause.** A token is the user's secret, so that any node can check it with no state.

**Options.** None was built.

| option | what it breaks |
| --- | --- |
| Each node forgets idle tokens, as in etcd | A token is promised to hold on every node. A client that does not log in again would fail when it moves to another. |
| A fixed life | The same clients, even while they are busy. It also rests on wall clocks, which may be wrong by any amount. |
| The system group records each token's use | etcd's Go client logs in for every stream, so that group would take a write for each. |
| A different token for each login, with no expiry | Nothing, but it protects nothing either. |

Any expiry also breaks a program that relies on the documented "a token never expires".

**Test.** `auth.TestATokenThatIsIdleExpires` is marked.
