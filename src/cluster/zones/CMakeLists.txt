seqsplit_extend_module(cluster zones)
