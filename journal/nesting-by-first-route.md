# Nesting goes by the first route to a recipe (open)

**How it shows.** A recipe is reached by two routes, of which one is past a limit on nesting and the other is not. The build fails with `limit_exceeded` only if the walk comes by the deep route first, and that depends on what is cached.
The count of generators has the same flaw: a step counts only if the first to need it opens its recipe.

**Cause.** A build opens each recipe once, and gives it the depth at which it was first reached.

**Why it is open.** The least depth is known only when every generator has run, and a runaway must be stopped long before that. The greatest depth has to be passed down through recipes that are open already, and some of those routes are cycles.
It takes a build that nests over 100 deep, or has 10,000 recipes over 16 deep, or 200,000 generators.

**Test.** `TestNestingDoesNotDependOnTheOrderOfTheWalk`.
