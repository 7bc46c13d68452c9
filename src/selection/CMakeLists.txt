seqsplit_add_module(selection DEPENDS seqsplit_model seqsplit_plan Boost::headers PkgConfig::pcre2
                                      PkgConfig::utf8proc)
