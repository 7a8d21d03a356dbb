# Nesting went by the first route to a recipe

**How it showed.** A recipe was reached by two routes, of which one was past a limit on nesting. The build failed with `limit_exceeded` only if the walk came by the deep route first, and that depended on what was cached.
The count of generators had the same flaw: a step counted only if the first to need it opened its recipe.

**Found by.** The work on [limits that go by the recipe](limits-by-the-recipe.md), which left it open.

**Cause.** A build opens each recipe once, and gave it the depth at which it was first reached.

**Fix.** The longest route counts. The first route is never longer, so it still stops a runaway early. The graph notes which recipe leads to which, and measures the longest routes before the build ends.
Recipes that lead to each other count as if a route went through them all. A step counts as a generator once anything opens its recipe.

**Tests.** `TestNestingDoesNotDependOnTheOrderOfTheWalk` and `TestNestingGoesByTheLongestRoute` fail without the fix. `TestRecipesThatLeadToEachOtherAreNotNestedWithoutEnd` guards it. The count of generators has no test of its own.

**Cost.** A build that was past a limit by one route, and passed in a lucky order, now always fails, and may do so only once its steps have run. Each reference to a recipe costs a look into a table. Not measured.

**Rejected.** Going by the shortest route: any generator that has not run may bring one, so a runaway that branches could not be stopped early.
