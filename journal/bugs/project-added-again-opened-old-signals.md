# A new project read the signals of a removed namesake

- **Found by.** A model tester who wrote none of the code (bug 286).
- **How it showed.** `project add` of a removed name, for other people, let them read the old project's signals.
- **Cause.** Embargoes know a project only by name.
- **Fix.** A name that any signal has been private to is refused, unless `--same` says that it is that project. That includes names which came in dumps and exported files.
- **Cost.** A script that removes a project and adds it again needs `--same`.
- **Tried or left.** IDs for projects would need no option, but every dump, page and exported file has only the name. So a dump from another cluster still opens to a project of its name that exists here already.
- **Test.** `private.txtar`.
- **Expected to fail.** `TestAnotherClustersPrivateDumpStaysShutToAProjectOfTheSameName`.
