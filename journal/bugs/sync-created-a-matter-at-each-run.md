# `sync` created a matter at each run if its name had a control character

**Found by** the tester of the clients, with the carriage return of a script with CRLF. Release 0.3.0 has it too.

**Cause.** A node stores a control character as a space, and the command compared the original name.

**Fix.** It compares the name as it is stored.

**Cost.** None. If earlier runs have left several such matters, the command lists their IDs and stops, as for any equal names.

**Test.** `test_matter_name_with_a_control_character_selects_one_matter`.
