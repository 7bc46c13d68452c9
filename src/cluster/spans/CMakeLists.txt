seqsplit_extend_module(cluster spans)
