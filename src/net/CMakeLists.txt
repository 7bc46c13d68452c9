seqsplit_add_module(net DEPENDS seqsplit_base Boost::headers OpenSSL::SSL spdlog::spdlog)
set_property(SOURCE protocol_version.cc PROPERTY COMPILE_DEFINITIONS
             SEQSPLIT_VERSION="${PROJECT_VERSION}")
