find_library(cctz_library cctz REQUIRED)
seqsplit_add_module(base DEPENDS ${cctz_library} fmt::fmt OpenSSL::Crypto Threads::Threads)
