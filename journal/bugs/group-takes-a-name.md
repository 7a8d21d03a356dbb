# A group's token took another builder's name

**How it showed.** A token for `spot-*` could join as `spot-big`, and displace a builder that had a credential of its own.

**Found by.** A review of the limits in the manual and the journal.

**Cause.** The leader knew a builder only by its name.

**Fix.** The ledger records under which group, if any, each builder works. A group is refused another's name when it joins, and again when it asks for work, since it may have joined first. A credential for that very name always wins.

**Cost.** One field of a fact, from protocol 9, and one more fact for a new builder. Until that protocol, a leader knows only of the builders that it has met itself.

**Test.** `TestAGroupsTokenTakesNoNameFromABuilderOutsideIt`.
