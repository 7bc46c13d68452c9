seqsplit_extend_module(cluster merge)
