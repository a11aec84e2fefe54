# CI4: a test expected an order among different keys

**Found by** CI, once, after five runs had passed. On three busy cores it then failed 4 times in 15.

**How it showed.** The Python consumer's file did not begin with the long value that a full disk had torn.

**Cause.** The test was wrong. History is read in key order, so later writes to other keys can come first. In each failure the value was there, as line 18 to 24.

**Fix.** The test requires the whole change, with its key and value, where it asked only for the first line's timestamp. Every line must still parse.
