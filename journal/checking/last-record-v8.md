# The last outside record of v0.8.0

A model that wrote none of the product extended the [outside checker](../../experiments/checker/README.md) to this release's features. This entry gets its runs once the code is final.
