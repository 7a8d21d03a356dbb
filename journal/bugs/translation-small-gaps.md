# Three things that a translated edge does not find

Closed: all three are on the list of [what an author vouches for](../../docs/generators.md#what-you-vouch-for).
In each, ninja's own result depends on the clock or the machine, and no step's may.

**Found by.** Building small projects both ways.

## A header and its copy under `#import`

GCC takes two imported files for one if their bytes and the seconds of their times are equal. A translated compile finds one time on both.

That is one of ninja's own results. I wrote `a.h`, and had plain ninja copy it and compile a file that imports both. Started at once, it took them for one in three runs of three. After a pause of 1.1 s it took them for two.
So such a project has no single right output, and it gets one of the two, as one with a forgotten dependency gets one of ninja's orders. `#pragma GCC dependency` compares the same seconds.

Nor can a step refuse it. The edge that writes a text cannot know who will import it, and a compile asks the kernel for the time of each header whether it uses it or not.
I had expected the calls under `#import` and `#include` to be the same. They differ in one way: GCC 12 opens the first file again to compare the two. It also does that for any header that is included twice.

Always giving the other result is possible, and I built none of these:

| way | price |
| --- | --- |
| Each compile sets the time of every built text. | The overlay copies them all, in each compile. |
| Each edge that writes text looks for its like. | The generator and each custom edge run again after any edit that changes a size. |
| The builder runs a compile again if it has read two equal files. | Twice the work in a project with two equal headers, and a builder that knows about translations. |

## A time of access

Any read moves that time or not, by the options of the builder's mounts. So after `touch -a -d @1200000000 a; cat a`, ninja's next edge finds one time under `noatime` and another under `relatime`.
It cannot be handed on: `cp -p` gives its copy the source's time of access, which is when some step last read that. An edge's notes would not repeat.
It cannot be refused: `touch -d` and `cp -p` set both times in one call, and `stat` returns both in one.

## A high limit on processes or open files

A step inherits these from its builder. Take two generators on a builder whose limit is N, of which one runs `ulimit -u N`. Their processes are in the same state, so the translation writes one recipe for both.
If that holds N, the second generator's recipe depends on its builder. If it does not, the first loses its limit on a builder with a higher one. Telling the step what it inherited changes nothing in that.
The sandbox cannot give all steps one limit either, since a builder without privileges cannot raise its own. Such a limit only makes calls fail, and an author already vouches that a step then fails.

## Tests

`TestTranslationGaps` is gone. Its rows for the first two are in `TestTranslationRunsEdgesTogether`, since `--together` gives what ninja would in the generator's step.
The third has no remedy but a `ulimit` in the edge's own command, and its row is deleted. "Low limits" still checks one below 4,096.
