# Three things that a translated edge did not find

Fixed. I had first put all three on the list of what an author vouches for, with proofs that no step could do better. Each proof showed only that one design could not.

**Found by.** Building small projects both ways.

## A header and its copy under `#import`

GCC takes two imported files for one if their bytes and the seconds of their times are equal. Under ninja in the generator's step, a source is dated 2000 and its copy today. A translated compile found one time on both, and left the copy out.

| way | price |
| --- | --- |
| Each compile sets the time of every built text. | The overlay copies them all, in each compile. |
| Each edge that writes text looks for its like. | The generator and each custom edge run again after any edit that changes a size. |
| The builder runs a compile again if it has read two equal files. | A builder that knows about translations. |
| After a compile, look for equal checksums among the files of its depfile. | I built it, and it found nothing: GCC does not list the file that it leaves out. |
| **After a compile, search the files of its depfile for `#import`.** | `grep` after each of GCC's compiles, and a run of the preprocessor if the command has no `-MD`. A compile that imports runs twice. |

The third way [has since replaced the last](../cost-of-an-edge.md).

Up to its first `#import`, a compile reads what it would under ninja, so the depfile lists the file with that directive. No macro can make a directive. So the search is no guess if it finds every spelling: digraphs, trigraphs, comments and spliced lines.
`grep` finds too much rather than too little. If it finds a line, or the shell cannot read the list, `quarry` looks closer. It then gives all built files their times, and the compile runs again, also after a failure.
`-MMD` does not serve, because it leaves out all that is below `-isystem`. Clang goes by inodes, and is spared.

Headers with `#pragma once` still get their time beforehand, since most projects have them.
Edges around a precompiled header used to get no times at all, for Clang's sake. Now only Clang's do.

`#pragma GCC dependency` compares two times only to print a warning, so no output can depend on it. The file that it names is in no depfile. Under `-Werror`, ninja may thus fail where the translation does not.

## A time of access

A time that `touch -a` chose is now handed on. Any other file has its time of modification, as after `touch -d` or a plain write. Before, all had the year 2000, and `find -atime` took them for old.

Two things stay vouched for.
Whether a read moves that time depends on the builder's mounts: after `touch -a -d @1200000000 a; cat a`, ninja's next edge finds one time under `noatime` and another under `relatime`. Under the second, `touch -d` with a read leaves what `touch -m -d` does, so notes that told those apart would not repeat.
And `cp -p` gives its copy the source's time of access, which without FUSE is when the builder last read that. It makes the same call as `touch -a -d`. The kernel's stamps have fractions of a second, so only whole seconds are handed on.

## A high limit on processes or open files

A step inherits these from its builder, and the builder's must not reach a recipe. So the translation took limits below 4,096 and 524,288 for the generator's, and lost higher ones.
My proof said that a generator which sets the limit that it has inherited is in the same state as one that does not. That holds only if soft and hard limit start equal.
A step now starts with a soft limit one below the hard one, as Go's programs do for open files. `ulimit -u N` makes them equal, and `ulimit -S -u N` any other distance. No step gets more than 524,288 open files, and a lower limit is part of the system image. The threshold of 4,096 is gone.

A generator that lowers the hard limit on processes and then the soft one further hands on only the soft one, which is the one that counts. It is in the state of one on a builder with that hard limit, and no step may depend on that.

## What these fixes broke

- `cc -c … && ar qc …` with an `#import` ran twice, so the archive held the wrong object and then the right one. A compile whose edge adds to an output now runs as a script does: once, with the times.
- Hard links are found by giving each name a time of access, and those marks were handed on as chosen ones. The chosen times are now read first.
- `ulimit -n 1000; ulimit -S -n 999` gave edges 1000. For processes, that state is a builder's own, and is still not handed on.

## Files that ninja removes

Found later, in the same way. If the generator or an earlier edge had left a file where a plain edge has its depfile or response file, that old file showed again afterwards. Now it calls up the wrapper, which notes the removal.
And a depfile behind a link was discarded where the link had first led, so it stayed if an edge moved the link. Such an edge is no longer plain. `TestTranslationLeavesNinjasFiles` has these cases.

[An output below a removed link](translation-link-above-an-output.md) was mended later.

## Tests

`TestTranslationTellsEqualHeadersApart`, `TestTranslationHandsOnTimesOfAccess` and `TestTranslationHandsOnHighLimits`.
