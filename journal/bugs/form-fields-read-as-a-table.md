# Adjacent form fields read as a table

Found by the clients tester. In a filled PDF form from LibreOffice with fields on consecutive lines, values are repeated and separated from their labels. With blank lines between the fields, it reads correctly.

**Cause.** The borders of the fields touch, and are taken for the rules of a table.

**Fix.** Rules that are all borders of fields form no table, and a field that stands on its label's baseline has its value in that line.

**Failed attempt.** Ignoring only what a field itself draws changed nothing: LibreOffice also draws each border on the page, 2 points outside the field.

**Test.** `test_form_fields_whose_borders_touch_keep_their_labels`.
