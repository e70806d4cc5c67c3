# No Node.js advisor started without user namespaces

**Found by** a model's independent test of the operator's tools.

**Symptom.** With Landlock alone, Node.js exited with an OpenSSL configuration error, and Python's `mimetypes` raised `PermissionError`.

**Cause.** An unlisted file is absent in namespaces, which programs tolerate. Landlock gives EACCES instead.

**Fix.** OpenSSL's configuration and /etc/mime.types are readable. `shutil.copy` still fails in this mode, by design: Landlock does not
restrict `chmod`, so seccomp must refuse it for every path. The manual now says so.

**Test.** `test_configuration_that_interpreters_open_is_readable_or_absent`. The paths of Red Hat's systems are untested.

**Cost.** An advisor can read up to five more paths of the system's configuration.
