find_package(prometheus-cpp REQUIRED)
seqsplit_add_module(node WITH_SUBDIRECTORIES
                    DEPENDS seqsplit_calibration seqsplit_cluster seqsplit_engine seqsplit_model
                            seqsplit_library seqsplit_net seqsplit_selection seqsplit_store
                            seqsplit_search prometheus-cpp::core)
