# An edge whose depfile had a directory to itself could not be tried

**Found by** a tester of the connectors, with CMake 4.4. From the second build on, the view failed with "make a whiteout: file exists", and an edit left an old output. With any `add_subdirectory`, the same befell the generator, which then declares an output there.

**Cause.** The empty directory was hidden as old, and made for the depfile as well. The edit then went unseen, since a run after a failed try dropped the earlier looks.

**Fix.** That directory is not old, a view can make what it hides, and such a run keeps the sources that the edge was known to read.

**Tests.** `rules/depfile_alone_in_its_directory` and `rules/generator_declares_a_file_in_a_directory`.
