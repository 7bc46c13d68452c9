find_package(CURL REQUIRED)
seqsplit_add_module(http_client DEPENDS seqsplit_base CURL::libcurl)
