# Settings of git's that were on no list gave false answers

Found by two testers of the clients.

**How it showed.** With `tag.sort=version:refname`, a project's last tag was v1.9 where git gives v1.10. `versionsort.suffix`, `column.ui`, `diff.relative`, `core.quotePath` and `mailmap.file` gave false answers too. `log` lacked a commit's note, and a `.mailmap` above the project.

**Cause.** The client had a list of the settings that matter, and took any other for harmless.

**Fix.** The list is of the harmless ones. Any other setting refuses the commands that read its section, unless the question is known to be free of it. Notes, grafts and a `.mailmap` that steps lack count as settings. `core.quotePath=false` and `core.autocrlf=input` are common, so the step's git is given them.

**Cost.** A new setting in such a section refuses by its name, though it may be harmless. So did a misspelt one, [at first](git-refuses-ordinary-work.md). `log --color` is refused, and so is `apply` in the checkout under `core.autocrlf=true`.

**Not covered.** `apply` and `hash-object` do not get attributes from outside the project's files, or the user's filters.

**Tests.** `TestAnUnknownSettingRefusesTheCommandsThatMayReadIt`, `TestTheseCheckoutsGetAnswers`, which has an ordinary user's 40 settings, and `TestRandomWalksGetGitsAnswersOrRefusals`.

**Marked.** `TestGitHashesAFileThroughTheUsersFilter` shows what is not covered.
