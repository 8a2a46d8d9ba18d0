# Bug 403: raising `--shards` made a healthy cluster refuse puts

Status: fixed.

**Found by** an independent test of the tree and its storage.

**How it showed.** A node at a quarter of its limit on leaves went from one shard to eight, and its groups refused puts for want of memory.

**Cause.** The limit was divided among the shards at once, while the first still had every leaf.

**Fix.** The shards share one heap, so each now answers for an equal part of the node's metadata, as it does for all other memory outside its cache. `rightlink_metadata_bytes` gives that part, and its sum over a node is unchanged.

**Test.** `a_shard_is_at_its_limit_on_leaves_only_when_its_node_is`.
