# Nodes accepted each other's expired credentials

**How it showed.** A builder's credential was let in four lifetimes after its end.

**Found by.** An audit of the manual.

**Cause.** `CheckPeerExpiry` passed over nodes on purpose, so that a cluster outlasts a long stop and any wrong clock.

**Fix.** Each node also keeps a *counted* time: the day of the founding, plus the time for which nodes have run since, by their monotonic clocks. A scheduler writes it into each certificate that it signs, from which others catch up, and each node keeps its own in `.quarry-time`.
A credential has expired once its lifetime has been counted, and the proven time and the wall clock are past its date too. So a builder expires only by time in which it could have renewed, and no wall clock can hasten that.

Members still never expire among nodes, since a quorum may need one that was away for any time. `status` lists them, and removal shuts one out. A cache node's credential whose name was never listed expires as a builder's does.

| option | why not |
| --- | --- |
| The proven time, as for users | An admin whose clock is ahead, on a scheduler's machine, would stop every builder. After a long stop, so would an admin who came back before them. |
| A time of grace after each start | Every restart would let a forgotten credential renew. |
| The ledger's stopwatch | A cache node judges before it reaches a leader, and a restored ledger is older than its key. |

**Cost.** A builder or gateway that was away for over two thirds of a lifetime, or cannot rewrite its file, needs a new token. A credential outlasts its date by the time for which all nodes were stopped: since its issue, or since the founding if no scheduler signed it.
Certificates have one more attribute, which 0.8 ignores. Each node writes a small file every 10 minutes, or 30 times in a shorter lifetime.

**Tests.** `TestANodeRefusesABuilderWhoseCredentialExpiredLongAgo`, `TestABuilderExpiresOnlyByTheTimeInWhichItCouldHaveRenewed`, `TestOnlyAMembersCredentialOutlastsItsDate`, `TestANodeKnowsAfterARestartHowLongItRan`, and on real processes `TestABuilderThatWasAwayForItsLifetimeNeedsANewCredential`.
