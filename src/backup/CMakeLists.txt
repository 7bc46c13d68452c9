pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
seqsplit_add_module(backup DEPENDS seqsplit_base seqsplit_cluster PkgConfig::sodium)
