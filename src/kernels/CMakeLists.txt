seqsplit_add_module(kernels DEPENDS Threads::Threads)
