# What a setting means

## The problem

A file or variable set every flag of its name, in every command. A listing of all flags showed seven names with two meanings: `to`, `after`, `keep`, `parts`, `role`, `store` and `wait`.
Three commands saved in the cluster a range that may have been set to narrow a listing, and `planner set` saved one planner's settings for all. See [SK1](../bugs/SK1.md) and [CN8](../bugs/CN8.md).

## Options

| Option | Verdict |
|---|---|
| A section for each command | Not built. It is a new feature, does nothing for the environment, and leaves today's files as they are |
| Rename the sink's `--to` | Not built. Every sink's command line would break |
| Refuse every name that has two meanings | Not built. A sink's file would stop `scan` |
| **One meaning for each name** | Ships |

A command whose flag has another meaning goes on without the setting, and says so, since the file may have been written for it under the last release.
A command that would save a range, a start or `contents` refuses instead: to go on without a start loses changes, as to go on with another's range does.

`to` had both meanings in files that followed the manual. A destination has a form of its own, so the value decides. A key that has that form can be written in hex.

`TestASettingMeansOneThing` fails when a new flag takes a name in use with other words, so that somebody decides.
