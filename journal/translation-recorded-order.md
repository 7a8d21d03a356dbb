# `quarry init` records the order of the files near a makefile

**The problem.** [Two orders](translation-two-orders.md) show that a rule's target may be outdated, but not whether it is. `quarry init` marked each rule that it could read as up to date or outdated.
A mark was thus a claim about a rule, and was [wrong wherever the reading was incomplete](bugs/mark-hides-another-rule.md).

**The choice.** It now records facts about files: each one's path, bytes and rank by time. Makefiles only choose the files, so a misreading can cost a refusal, and no longer a wrong answer.

1. The files that are as recorded keep their real order, as one block. All others come before the block in one run, and after it in the opposite order in the other. So each pair of unknown order is seen both ways.
2. If the first of those runs writes only recorded files, they are outdated on the disk too, and are made again.
3. Edited files are at first of unknown age, and so are empty ones. If that would end in a refusal, and nothing that the command makes has been edited, the runs are repeated with the edited files after the block.

The third rule has two stages because of one history: an edit, `make`, and taking the edit back. The source and an empty stamp are then as recorded, and only the product shows that the record is out of date.

## Options

| option | why not |
| --- | --- |
| Only delete the rule that made a marked target the newest. | Two marks that share a source still hid an edit from before `quarry init`. And a target of two rules whose tool is absent was refused, though nothing was edited. |
| Let a mark cover all rules of its target. | It stays a claim about a makefile, which may compute its rules. |
| The client sends the disk's order with each build. | It is exact, even after `autoreconf`. But each checkout has another order, so engineers would share no nested build, nor anything that links its result. |
| Record the whole project. | The recipe would grow by 21 bytes for each file, and a variable holds 128 KiB. So it has the files that rules name, and up to 500 others below their makefiles. |
| Give every command the recorded order. | A `touch` after `quarry init` is not seen. To `make` that means the same bytes again, but to `cp -u` another file. So a command that runs no `make` gets only the order of the files that rules name. |
| Hand the record on as a variable, like the marks. | Variables are part of each step's identity, so two engineers' recipes would share no compile. It is a file, on which a step depends once it uses an entry. |

`QUARRY_UP_TO_DATE` stays, for recipes of 0.9 and for those that are written by hand. A mark now orders only the files that it covers.

## What it does not save

A nested build still runs at least three times, one run after another. These ways to save one were thought through, and not built.

- **One order where all files are recorded.** Directories are sources too, and make compares them. Their times say nothing, so both orders are still needed.
- **No level run.** It tells which sources need a time. To set all of them would make the step depend on the whole project.
- **The orders as steps beside the build.** The level run's files are wrong where an old object lies among the sources, so later edges would have to wait anyway.

## Tests that changed

| test | it asked | now |
| --- | --- | --- |
| `TestTranslatedAutotoolsRelease`, two cases | a refusal after an edit to `configure.ac` or `Makefile.am` | They demand the file that ninja gives. |
| `TestMakeThatRunsWhileConfiguringRemakesProducts`, "edit" | a refusal after an edit to the source alone, where make replaces the target | The target is edited after `quarry init` too, and the refusal is demanded. |
| `TestTranslatedMakeRemakesMoreKindsOfProduct` | that a script is replaced after an edit to it alone, where make keeps it | The source is edited after it, so make replaces it too. |
| `TestTranslatedGeneratorRepeatsNoEditOfASource` | a refusal of a generator that adds to a source | It demands that of a recipe without the spare project, and `TestTranslatedGeneratorRunsMakeAndAddsToASource` demands the build. |
