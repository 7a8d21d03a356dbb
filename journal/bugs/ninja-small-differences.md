# Small differences from a clean build by ninja

**Open.** `quarry ninja` says nothing of these. The tests are in `test/ninja/testdata/rules`.

| difference | cause | test |
| --- | --- | --- |
| An edge that prints a source's time of last status change, or its count of blocks, does not run again when only that changes. | The tracer cannot tell which fields of a `stat` are used. | `time_of_a_status_change` |
| Outside a separate build directory, a directory for outputs keeps a mode that the user gave it, and edges see that. | The mode is the user's work, so it stays. Nothing fails for an edge that looks at it, since every edge that writes there does. | `mode_given_to_a_directory_for_outputs` |
| An edge that lists the build directory sees `.quarry`. | The tracer sees a listing, and cannot edit it. Failing would refuse every Python script there. | `listing_shows_the_records` |
| An edge that lists `/tmp` or `$TMPDIR` does not run again when a file is added there. | Every program's files come and go there, so it would run in every build. | `listing_of_the_temporary_directory` |
| An edge does not run again for a file that the user adds to a directory which it made in the build directory. | A clean build has neither, so the miss is not recorded. | `file_added_to_an_edges_directory` |
| An edit of a file beyond the checkout, which an edge reads and rewrites, goes unheeded. | Other checkouts may write it too, and [would refuse each other](rewritten-by-another-build.md). | `held_edge_rewrites_a_file_beyond` |
| An older build file that arrives by a link or a directory's rename, between the generator's run and Quarry's next build, does not regenerate the manifest. | Only the file's own time of last change is asked. A directory's changes with each new entry. | `older_build_file_by_a_link` |

**Tried.** Adding the status time to a source's signature mends the first, but fails `machine/link_counts`. A hard link that the build itself makes changes that time, so the source's readers ran again with nothing edited.
No fix was tried for the others, so there is no cost.

**Found by.** A tester of the clients found the last four. Who found the first three was not recorded.

**Outcome.** Each of these is now noticed, or is the same as under ninja and stated in the manual. See [the new rules](../ninja-rules.md).
