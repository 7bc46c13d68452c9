find_package(SQLite3 REQUIRED)
seqsplit_add_module(store DEPENDS seqsplit_base seqsplit_cluster SQLite::SQLite3 PkgConfig::xxhash)
