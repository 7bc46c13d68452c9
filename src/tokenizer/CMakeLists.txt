pkg_check_modules(pcre2 REQUIRED IMPORTED_TARGET GLOBAL libpcre2-8>=10.40)
pkg_check_modules(utf8proc REQUIRED IMPORTED_TARGET GLOBAL libutf8proc)
seqsplit_add_module(tokenizer DEPENDS seqsplit_base Boost::headers nlohmann_json::nlohmann_json
                                      PkgConfig::pcre2 PkgConfig::utf8proc)
