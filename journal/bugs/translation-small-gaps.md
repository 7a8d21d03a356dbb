# Three things that a translated edge does not find

Open. In each, `quarry ninja --recipe` can leave other files than ninja, with no failure. `--together` mends the first two. `TestTranslationGaps` in `test/e2e` has a marked row for each.

**Found by.** Building small projects both ways.

| case | why it is open |
| --- | --- |
| A compile takes a header and an edge's copy of it with `#import`, and no `#pragma once`. GCC takes them for one, since their times are equal. `#pragma GCC dependency` gives no warning for the same reason. | Any text could be such a header, so every custom edge would have to ask for the size of every source, and run again after each edit. A compile could ask its preprocessor, at twice the cost. |
| An edge sets a file's time of access, and a later one asks for it. | Any read may move that time, by the options of the builder's mounts, so noting it might not repeat. The search for hard links also uses it. |
| The generator sets `ulimit -u` to 4,096 or more, or a hard `ulimit -n` of 524,288 or more. | A step inherits these from its builder, and cannot ask what they were. Noting them would give each builder another recipe. The sandbox would have to fix them, or tell the step. |
