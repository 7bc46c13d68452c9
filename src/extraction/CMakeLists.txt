seqsplit_add_module(extraction DEPENDS seqsplit_calibration seqsplit_citations seqsplit_documents
                                       seqsplit_exports)
