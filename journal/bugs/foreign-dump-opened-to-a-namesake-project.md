# Another cluster's private dump opened to a project of the same name

- **Found by.** It was a known issue, left from [the fix for owners of embargoes](loaded-result-belonged-to-a-namesake.md).
- **How it showed.** A dump that was private to `P` was loaded in another cluster, where the members of an unrelated `P` read it. Reading the code showed two more of the kind:
  an exported `.dada` or `.npy` did the same, and an administrator's load with no `--owner` gave the dump to its owner's namesake.
- **Cause.** Files name users and projects, and a name was taken for an identity.
- **Fix.** A project has a full name, with a code for its cluster, such as `P@9f3ca01b`. Loads and ingests translate through that in one place, `user.NameHere`. An export now names its cluster.
  The short name is kept if it has never meant anything else, and is then set aside, in a transaction that excludes `project add`. Either name needs `project add --same`. An administrator must name the owner of another cluster's private dump.
- **Not chosen.** Always the full name: simpler, but moving an archive to a new cluster, and then `project add P --same`, would stop working. `@owner` for a namesake: it loses the project, and needs a `set` for each embargo of each result.
- **Cost.** A script in which an administrator loads such dumps needs `--owner`. A load that fails still leaves the name set aside, so that `project add` asks for `--same`.
- **Not mended.** Earlier loads, since their records and events don't say which cluster the dump was of. Files that earlier releases exported don't either, and are taken for this cluster's.
- **Tests.** The three in `namesake_project_test.go`.
