# A long `Seqsplit-Warning` made nginx answer 502

**Found by** the clients' tester. Three mails with ten spreadsheets each gave a header of 5,609 bytes.

**Cause.** Each warning was appended without a limit.

**Fix.** The header ends at 2 KiB, with a notice.

**Cost.** Later warnings are not shown. `POST /v1/documents` returns those of a file in its body.

**Test.** `test_warning_header_fits_the_buffer_of_a_proxy`.
