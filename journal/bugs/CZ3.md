# CZ3. `quarry certs --hosts a,,b` saved an empty host

- **Found by** a model acting as tester.
- **How it showed.** The certificate had an empty name, and `--hosts ,` passed for the hosts that a server needs.
- **Cause.** The list was counted and saved as it had been split.
- **Fix.** Empty hosts are left out, of the flag and of certificates that have one, so the same command still renews those.
- **Cost.** None.
- **Test.** `TestCertsTakesNoStrayCommaForAHost`.
