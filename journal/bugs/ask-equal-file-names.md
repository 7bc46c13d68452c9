# `ask` gave two files one name

**Found by** the clients' tester, by reading. With `ask a/lease.txt b/lease.txt`, the model and the printed sources saw "lease.txt" twice.

**Cause and fix.** The name was the path's last part. Files that share it now have their paths as given. Others keep their names, so their prompts stay cached.

**Test.** `test_ask_names_files_of_one_name_by_their_paths`.
