# Outside a step, a search by way of a link took another header

**How it showed.** `-I` named a directory of the project through a link outside it. Or a header in the project was itself a link out of it. `quarry ninja --recipe` accepted both, and the compiler took the next header of that name.

**Found by.** A tester of the clients, and a review of the translation.

**Cause.** The translation judged only where a searched directory ends.

**Fix.** Every directory and link on the way must be one that steps have. A link that leads out of the project is refused if it is named like a header or a library, or leads to a directory that holds one.

**Other spellings.** The tester then named such a directory in a response file, by a variable in the command, after `cd`, with an escaped space and by a long flag. Those are now read. A compiler's flags that the shell computes, as from `pkg-config`, are refused, and so is a computed directory after `-I`. The first version of that missed the latter, and refused backticks in single quotes, as a tester of the fix found. The second missed a compiler behind ccache or `env`, as another found. The third no longer read the script in `sh -c '…'`, as a third tester found; that is now checked as a command of its own. The price is that any call which names a compiler and has a computed word is refused, such as `gen.py --cc gcc $(cat V)`. Flags in a variable of the shell, as in `cc $F`, are still not read.

**Test.** `TestTranslationOutsideAStepLacksNoDirectory`.

**Cost.** One more walk of the project, not measured. Such a link is refused even if nothing includes it. Links of other names are still passed over, since checkouts have many that no compiler reads.
What a script or a generated response file searches [cannot be told](translation-gaps.md).
