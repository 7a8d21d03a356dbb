# Checking what a generator has cached

**Problem.** CMake and Meson keep defaults and answers beside the user's options. Quarry took all of it for the configuration, so an updated header or `.pc` file left an old program.

| option | why |
| --- | --- |
| Name each kind of entry, and go by the times of files | Tried. It missed every kind that was not named, and all that only probes read. |
| Compare each build with a fresh directory's | The variables and options of the user's first run are unknown, so a difference proves nothing. |
| **Try a first run, always with the same variables, and note where it agrees** | Chosen. An entry that agreed once and no longer does is old, whatever made it. |

CMake runs once without options, for the defaults, and once without answers. Meson notes the user's options, so it runs `setup --wipe`, with the compilers and flags that it has. These runs are repeated after a regeneration, and when a file that they read changes.

An old entry fails the build only if the generator makes other files without it. `--redo` puts in the new answers. To drop the old ones would not do: `check_type_size` and `pkg_check_modules` ask again only if another entry is missing, and the build may lack the first run's variables.

An answer that never agreed is old under CMake if a source or `.pc` file is newer than the first run. Otherwise it lists the manifest.

**Cost.** A whole configuration, observed, in the first build and after each such change.

**Real projects.** zlib, jansson, Google's benchmark, inih, Expat, zix and cJSON each went through an edit, a commit and checkouts of other releases. REAL
