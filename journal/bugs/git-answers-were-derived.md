# A dirty checkout got a clean version, and a clean one was called dirty

Found by a tester of the clients.

**How it showed.** `git describe --dirty` said clean after a file was saved with CRLF under `text=auto`, in an unfinished merge, and for an edited submodule under `diff.ignoreSubmodules=dirty`. `git status --porcelain -uno` listed a submodule that had only an untracked file. During a conflict, `ls-files` and `update-index` listed the path otherwise than git.

**Cause.** The client stored `git status` and `git diff`, and the stand-in worked out other commands' answers from those. The guess that they agree was wrong: `git diff` compares converted content and heeds `diff.*`, while the others compare with the index as it is.

**Fix.** The client [runs each command](../git-answers.md#which-files-have-changed), and stores what it prints.

**Cost.** About the same time for a clean checkout, and more for one with an edit: that page has the figures. A checkout with changes needs room for a copy of its index in the temporary directory, or else [in the client's cache](git-refuses-ordinary-work.md).

**Tests.** `TestTheseCheckoutsGetAnswers`, `TestRandomWalksGetGitsAnswersOrRefusals`.
