# KF57: adding partitions moved keys between them

**Found by** a model that read the project's own records, at 528707f1.

**How it showed.** A key's changes came out of order, and a compacted topic kept its old value in the old partition. New partitions got no markers until a restart.

**Cause.** Each run counted the partitions afresh.

**Fix.** All records carry the number of partitions that keys are spread over, and later sinks keep to it. Every partition gets markers.

At first only markers did, so partitions that were added before the first still moved keys.

**By design.** A folder's reader must still list twice: a listing is not atomic, and no order of renames can make it so. A marker that covers the whole subscription must wait for every part.

**Cost.** Added partitions take no load. One metadata request for each marker, and 20 bytes for each record before compression. A first start reads the partitions until it finds a sink's record.

**Test.** `TestKeysStayInTheirPartitionsWhenMoreAreAdded`, `TestKeysKeepTheirPartitionsBeforeTheFirstMarker`.
