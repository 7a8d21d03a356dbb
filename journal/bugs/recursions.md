# Recursions whose depth a user decides

**How it showed.** `quarry timeline` of a chain of 1,200,000 steps overflowed the stack of one leader after another.

**Search.** I listed the cycles of the program's call graph with `golang.org/x/tools`, and read those that follow a user's recipes, trees or manifests. Calls through function values gave one large false cycle, which I split by static calls alone, so a recursion that goes only through callbacks could be hidden there.

| recursion | now |
| --- | --- |
| the critical path; the step that made an input, through outputs of recipes | loops |
| ninja's edges: sorting them, and all that follows the sorted ones | an error past a chain of 100,000, at which ninja itself crashes with its usual stack |
| the edges that regenerate the manifest | a loop |
| headers, or linker scripts, that name each other | not predicted past 10,000 |
| a step's own directories | see [deep trees](deep-trees.md) |
| the graph's walk, merges, staged trees, recipe files, ninja's includes and response files | bounded already, by a limit or by the length of a path |

**Tests.** `TestThePathOfALongChainNeedsNoStack`, `TestAChainOfEdgesHasALimit` and `TestAChainOfFilesIsFollowedOnlySoFar`. A manifest with 6,000,000 edges overflowed the stack before, and now gives the error. I did not make the chain of headers overflow.

**Cost.** Not measured.
