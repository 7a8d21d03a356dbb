# A starved builder was taken for dead

**How it showed.** Other programs took a builder's processor for 25 s. Nothing had failed, but its step ran twice.

**The cause.** Four seconds of silence meant death.

**The fix.** After 1 s of silence the leader sends 9,000 bytes twice a second, and asks its kernel whether they were acknowledged. If so, the builder keeps its steps for 40 s, and its complaints about its link recall none.
gRPC closes such a connection after about 10 s, so a close counts as death only before 6 s.

A link that drops only the builder's large packets also acknowledges the probes. But that builder is awake. When its own message has gone unacknowledged for 3.5 s, it resets the connection, which takes one small packet.

**What failed.** At first that builder then kept its step for good. A handshake fits in small packets, and so did the hello once it had no reports, so it came back every few seconds. The hello is now padded too.

**A wrong guess.** That leases which the builder had not confirmed could move after 4 s. It can start a process before its word leaves, or on waking, before it reads the abort.
Under starvation, that rule aborted eight leases that the builder did have. No double run was traced to it: those that were traced came of a program that listed the builder's scratch directory.

**Tests.** `TestABuilderWhoseMachineAnswersKeepsTheStepsThatItHas` and `TestAStarvedBuilderThatBlamesItsLinkKeepsItsSteps`. `TestProbesTellAStoppedProcessFromALinkThatDropsPackets` and `TestAConnectionThatDropsLargePacketsIsReset` use real sockets.

**Cost.** A stopped builder holds its steps for 40 s in place of 4, and so does one that is killed after 6 s of that, or cut off behind a proxy that acknowledges for it.
That includes the steps that it was sent after it stopped.

**Runs by script.** A step of 2 s whose builder's large packets were dropped ended after 8.3 and 8.6 s, against 7.8 and 8.1 s before. One more run took 24 s, since the leader judged its machine overloaded, and then waits 20 s.
Three cold storms of 20 builds and 6,000 steps, on 4 cores, ran each step once. None of full size was completed.

**What cannot be mended.** From outside, a process that gets no processor and one that hangs for ever are the same. Every build must end, so some silence must count as death, and a step on a builder that is starved for longer runs twice.

## Behind a relay

**How it showed.** Under starvation, 3 of 1,650 steps ran twice. The leader took them after 4 s, when one starvation closely followed another.

**Found by.** The check of the promises.

**Cause.** Through a relay it is the relay's machine that acknowledges, so the leader ignored the probes of any builder that had a detour open. But a detour needs no bad link: a builder opens one if it hears a follower and not the leader, as it may on waking.
A script opened one by two brief cuts, healed the link, and stopped the builder. With added logging, the probes were acknowledged and ignored, and the step ran twice. Starvation alone opened no detour in one logged run of the check, so that part is inferred.

**Fix.** The relay's acknowledgements count. If the builder's machine is gone, the relay's own connection times out after 5 s, and it closes the leader's.
Also, a connection that closes within 3 s of the builder's last word no longer ends its standing as starved, since that is how it leaves a detour. A dead builder is told by having no call open.

**Tests.** `TestAStoppedBuilderKeepsItsStepsBehindAFollower` and `TestAStarvedBuilderThatClosesADetourKeepsItsSteps`. The script's step now runs once.

**Cost.** When a builder behind a relay was cut from that too, its step moved after 6.0 s in place of 4. If the close comes after 7 s of silence, it takes 40 s, which needs a second fault. So did [a stopped relay](stopped-relay.md).

**A regression.** At first the close had to come within 6 s, as on a direct connection. A tester of that fix found that a relay closes after 5.6 to 6.1 s, so 3 of 5 cuts cost 40 s.
A builder that has a detour open now has 7 s. In the tester's script, four of four cuts moved the steps after 5.9 to 6.1 s. A builder that was stopped behind a relay for 18 s kept its steps, in two of two tries.
Such a builder loses them if its connection times out between 6 and 7 s, which takes a socket that is full within 2 s. The case "its relay finds it cut off" of `TestABuilderWhoseMachineAnswersKeepsTheStepsThatItHas` shows the fix.
