pkg_check_modules(ldap REQUIRED IMPORTED_TARGET GLOBAL ldap lber)
seqsplit_add_module(directory DEPENDS seqsplit_base seqsplit_tokenizer nlohmann_json::nlohmann_json
                                      PkgConfig::ldap)
