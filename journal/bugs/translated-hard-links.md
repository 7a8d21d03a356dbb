# Translated edges found hard links that were none, or half

**How it showed.** Under `quarry ninja --recipe`, each of these built other files than ninja, without a word.

**Found by.** A tester of the clients found the first two. The test of the first showed the third.

| what differed | cause | fix |
| --- | --- | --- |
| A link that the generator made to one of its inputs was a copy. | Both names had the mode and the time of an untouched input. | A file with two names counts as changed. |
| `tar`, `cp -a` and `test -ef` took an earlier edge's links for separate files. | The step linked to an input, and an overlay gives that name an inode of its own. | The step first writes the file anew. |
| After a write through one name, `cp` of the other was cut short. | Each of those inodes has its own size. | The same. |

**Tests.** Three rows of `TestTranslationHandsOnLinksAndSettings`.

**Cost.** None to speak of: the overlay copied such a file before, too.
