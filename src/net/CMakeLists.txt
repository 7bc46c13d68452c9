seqsplit_add_module(net DEPENDS seqsplit_base Boost::headers OpenSSL::SSL spdlog::spdlog)
