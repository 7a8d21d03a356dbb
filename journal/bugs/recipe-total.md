# A generator's recipe files had no total

**How it showed.** A generator gave one recipe file of 100 MiB 400 names by hard links, each of which used the next. Each builder in turn ran out of memory.

**The cause.** A file's text is held while those that it uses are sealed, and only each file's size was bounded.

**The fix.** All that one step's sealing reads may take 1 GiB, as one file may. `TestAStepsRecipeFilesHaveATotal` shows it. It costs nothing.
