# An action's outputs lost their declared kinds

**How it showed.** A client of version 2.0 got no output that was a link. A directory where it had declared a file was a success, and then a hit. `output_node_properties` was ignored.

**Found by.** A tester of the clients.

**Cause.** The translation kept only the paths. An action's key had no version, so mending that would have left the wrong entries as hits.

**Fix.** The gateway fits each result to the declared kinds, and a builder notes what a link leads to. A result that does not fit is `FAILED_PRECONDITION` and never a hit: the action runs again, without an entry.
The key has a version, and says whether kinds are declared, so that other look-ups need not read the action. Node properties are refused.

**Rejected.** The kinds as a field of the command. Builders of 0.8 refuse that, and its leader takes a run whose command it cannot decode for stuck after 10 minutes.

**Tests.** `TestEveryOfferedVersionOfTheAPIIsFollowed` and `TestAGatewayWorksAmongTheLastReleasesNodesAndServesNoneOfItsResults`. `TestTheIdentitiesOfActionsDoNotChange` has the new keys.

**Cost.** Every action runs once more. A link's target is not checked if it is absent or outside the working directory, or on a builder of 0.8.
