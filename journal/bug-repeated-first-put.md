# A client's first put committed twice

**Found by** a model's independent check of client histories. Two hosts had the key of one session. One lost its
connections after it sent a put, and the other overwrote the key. A reader then saw old, new, old.

**Cause.** Until its first acknowledgement, a client took any unknown head for a previous owner's, and signed its open
requests again. A head cannot show that the other owner has not extended those requests.

**Fix.** A client signs no put until one of its requests has committed. If its first command is a put, it first gets a
random key. Only such requests are signed again, and a later unknown head fails all calls with an unknown outcome.

**Cost.** A client whose first call is a put, and so each `gact client put`, waits for two commits instead of one.

**Test.** `test_first_put_is_not_repeated_after_another_owner_extends_it` in `tests/client/test_command_queue.py`.
