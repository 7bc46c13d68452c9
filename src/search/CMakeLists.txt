seqsplit_add_module(search DEPENDS seqsplit_library seqsplit_selection seqsplit_store
                    PkgConfig::utf8proc)
