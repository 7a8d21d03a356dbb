# `overrule` was refused for good when no file had the present members

**How it showed.** A cache node was drained or added. Then the schedulers that knew of it lost their disks. `overrule --force` said to start them with a file that had the present list, and no file did.
`update-files` needs a leader, so the cluster never had one again, and a surviving scheduler's builds were out of reach.

**Found by.** A tester of the operator's tools.

**Cause.** A witness told only the number of the list's revision. Files fall behind in plain use, since a drain ends, and a node becomes a witness, after the command has returned.

**Fix.** A cache node adds its list to the answer for a scheduler that is behind. `overrule --force` first has the schedulers take it, lets them meet its members, and only then says what is lost and goes on.

**Rejected.** Taking that list without an operator. It would change the protocol that Spin checks, and the scheduler would mostly have to wait for the lost entries anyway.

**Test.** `TestAnOverruleGoesOnUnderMembersThatOnlyTheCacheNodesKnow`.

**Cost.** Such an overrule takes 2 s longer. Three messages have a new field, which is part of [protocol 6](sixth-protocol.md).
