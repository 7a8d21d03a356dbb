# A stopped relay cost 40 s

**How it showed.** A builder could reach the leader only through one follower. That follower was stopped, and the builder's steps went to others after 40 s.

**Found by.** A tester of builders.

**Cause.** The follower's kernel still acknowledged the leader's probes, which is the sign of [a starved builder](starved-builders.md).

**Fix.** While any voter is silent, an acknowledgement through a relay counts for nothing. The steps then move after 4 s, or 20 s if the leader's machine is overloaded.

**Tests.** `TestAStoppedRelayDoesNotAnswerForItsBuilder`, and the case "its relay is silent too" of `TestABuilderWhoseMachineAnswersKeepsTheStepsThatItHas`.

**Cost.** The leader does not know which follower is the relay. So a starved builder behind a sound relay also loses its steps that soon, if another follower is down. Not measured.

**Rejected.** Having the builder name its relay, which would change the protocol for a case of three faults.
