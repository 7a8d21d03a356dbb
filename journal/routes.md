# Knowing a step by its route

## The problem

Steps were matched from one build to the next by name alone, and in a repository with a recipe for each package, every package has a `test`.
`quarry why` compared one package's test with another's, and named changes that nobody had made. The dashboard added up their failures, and the estimates of their durations were mixed.

## Options

| what stands for a recipe | verdict |
| --- | --- |
| Its digest | It changes with every edit. |
| Its file's path, sealed into it | The best name, but it changes the digest of every recipe, and builders of 0.9 seal without it. A generated recipe has no path. |
| The first way by which the build came to it | It depends on the target, and on what the scheduler had in memory. |
| The shortest way by outputs, inputs and generators, where an output counts even if the build does not ask for it | Chosen. A top recipe that offers its packages gives each the same route in every build. |

A layer's place in its step is no part of a route. Inserting a layer would then give each later package its neighbour's past, silently. Sharing a route is the safer fault, since `why` sees it and says so.

## How it is used

A want carries the route that its evaluation knew when it opened the recipe. Likes, placement, the evaluator's durations, guesses and the counts of usage go by that full name.
A guess at a generator's recipe is given the routes of the real one. A query knows all routes to each recipe, whatever the order of its walk.

`why` takes an earlier step for the same if the two share a route. It leaves out one whose route leads to another recipe in this build. Any other namesake, as after an output was renamed, comes last, and the answer says that it may be another step.

The dashboard's test expected "fit equally" for two offered packages that were edited at once. Each now gets its own earlier run, which the test checks. It expects "fit equally" for two layers instead.

## Left undone

- A recipe that only steps refer to may have other routes under other targets, and is then counted under each.
- Steps of two top recipes with one name are one row of usage. A recipe file is known only by a hash that differs between checkouts.
- A failure, a line of progress and a wait name their step without its route. Each has the step's id.
