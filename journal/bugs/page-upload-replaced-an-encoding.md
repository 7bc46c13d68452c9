# An upload on the page replaced a stored file's encoding

**Found by** the tester of clients.

**Symptom.** Dropping a file again that was stored with a code page gave "Not saved", or replaced a mail's text with a misread one. Release 0.3.0 kept the file.

**Cause.** The page always sent `encoding=UTF-8`. Since an upload can correct a file's encoding, that counted as a correction.

**Fix.** The page names an encoding only if the person chose one.

**Tests.** `test_repeated_upload_keeps_the_encoding_of_a_stored_file`.
