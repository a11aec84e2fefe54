# JX16, JX17, JX18: backups and URLs differed from what Amazon and Kubernetes expect

**Found by** a model acting as a tester, by reading 53a99d6f.

**How it showed.** None was run then. A backup by someone who may not list was denied with no reason, the backup's job had no `/tmp` to stage one in, and `AWS_ENDPOINT_URL_S3` was ignored.

**Cause.** Amazon answers 403 for a missing object to whoever may not list, as its reference for `GetObject` says. The rest were oversights.

**Fix.** The refusal names the right and `--overwrite`: a denied read cannot show that nothing would be replaced. The job has the folder, and the manual names `SSL_CERT_FILE`. Both of Amazon's other variables are read. A path is still decoded as a URL's, since existing destinations were written under that name, and the manual says so.

**Cost.** None.

**Test.** `TestThirdPartyS3BackupNamesTheRightThatItLacks`, behind a proxy that denies reads. The job was not run on a kubelet.
