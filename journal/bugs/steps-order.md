# `steps` came in several orders

**How it showed.** After the leader had restarted, `steps` of a finished build with several generators had the same lines in another order.

**Found by.** A tester of the promises, who compared answers under random faults.

**Cause.** The lines went recipe by recipe, in the order in which that evaluation had opened the recipes.

**Fix.** `View.List` sorts them by name and id. The leader had the whole list before it sent a line, and a client begins again at a new leader, so nothing that streams depends on the old order.

**Cost.** One sort for each listing, unmeasured. The steps of different recipes are now mixed.

**Test.** `TestAListingIsInOrderOfNamesWhicheverRecipeWasOpenedFirst`.
