# KB17: the allowance is no hard bound

**Found by** a model that read the records. It is the documented rule: a sick store costs 1 GiB, and then 86 MB a day.

**Not changed.** v0.4.0 promises that a store can add 6 regions a second more than it merges, for good. A store that does so by mistake sends the same reports as one whose data grows, so
no rule can bound the first and keep that promise to the second. Two were weighed by argument:

| Option | Trouble |
|---|---|
| Forgive only what other stores have merged away | A sick store takes what healthy ones have earned, and they are then refused for its fault |
| A limit on the whole map | Likewise |

A reset empties the accounts because the owners must report their regions anew, and only an administrator can make one.
