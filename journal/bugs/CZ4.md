# CZ4. The upgrade's steps left out that v0.6.0 refuses the new `meta.toml`

- **Found by** a model acting as tester.
- **How it showed.** v0.6.0 exits with `unknown setting "member-file"`. So a replica stays down if the settings are rolled out ahead of the binary, or kept when an upgrade is undone.
- **Cause.** The setting is new, and every release refuses those that it does not know.
- **Fix.** The released program cannot change, so the changelog's first step gives the order.
- **Rejected.** A variable in the unit, which v0.6.0 would ignore: a replica that is started by hand with the same settings would then use another member file.
- **Test.** None. No code changed.
