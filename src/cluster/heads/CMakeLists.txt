seqsplit_extend_module(cluster heads)
