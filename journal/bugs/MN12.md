# MN12: a change of leader reset the cluster's alerts

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** A pending alert began its wait again in up to 7 of 12 transfers.

**Cause.** Between the old leader's last scrape and the new one's first, nobody gives the cluster's metrics. A replica that lost the leadership during a scrape also counted 0 problems in the parts that it had not looked at.

**Fix.** Each such rule takes the present value, or else the last of 3 minutes. An observation that finds no leader gives no counts.

**Cost.** The alert of a subscription that has been dropped lasts up to 3 minutes more.

**Test.** "alerts outlast the scrapes in which nobody leads", in `test/testdata/alerts_test.yml`.

**Rejected.** `keep_firing_for` does nothing for a pending alert. `max_over_time` alone would stretch one bad scrape past a wait of a minute.
