# `extract` kept a result from before OCR was installed

**Found by** the clients tester, by reading. A mail whose scanned attachment was not read kept its empty row after the installation.

**Cause.** A result's key had the file's bytes, but nothing of the converter's environment.

**Fix.** The key includes the installed OCR languages and LibreOffice Writer. The fields are also stored by the converted text, so the model reads only files whose text changes.

**Rejected.** Converting each file with a warning again would repeat the OCR of every scan in each run. One entry with the tools inside it would be overwritten in an arbitrary order, since the log's files have random names.

**Cost.** The progress files are twice as large, and those of earlier builds are not reused.

**Tests.** `test_file_is_read_again_once_its_ocr_language_is_installed`, `test_equal_text_of_a_changed_file_needs_no_request`.
