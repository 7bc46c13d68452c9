# Adjacent form fields read as a table

Found by the clients tester. In a filled PDF form from LibreOffice with fields on consecutive lines, values are repeated and separated from their labels. With blank lines between the fields, it reads correctly.

**Cause.** The borders of the fields touch, and are taken for the rules of a table.

**Open.** No fix was attempted. The expected failure is `test_adjacent_pdf_form_fields_keep_their_labels`.
