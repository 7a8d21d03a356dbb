# Making the simulator's rules strict again

**The protocol.** Only the storm of upgrades raised it. So the others ran the rules for a cluster in the midst of an upgrade, and never stored a pin's list or a build's failures. Every other cluster now raises it when it is founded, as a real one does. So a seed gives another run than before.

**Pins.** The simulator took any pin whose outputs were there, even one that was `lost`. It now lists a build's steps before and while it is pinned, and demands one answer, two copies of all that it names, and no loss. Half of the pins stay while all else is collected.

**Shares.** A batch build did not count as waiting in a tick in which it got a lease. That excuse is gone, and had hidden [a bug](bugs/pacing-cost-a-turn.md).

**Pacing.** `TestSlackShrinksOnceTheStepsOverrunTheirUsualTimes` had been given 32 ticks in place of 25, because late runs were looked for only once a second. It has its first figures again. The dispatcher now looks at each tick while it holds back a build most of whose paced runs have overrun.

**Overflow.** A want of 2 KiB lets some twenty steps fill the leader's room, with no refusal for their number. The rules go by the builders' processes, since the leader's own account was what had been wrong. The first run found [a bug](bugs/adopted-steps-without-an-owner.md).
