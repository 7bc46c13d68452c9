seqsplit_add_module(base DEPENDS fmt::fmt OpenSSL::Crypto Threads::Threads)
