# Ordinary plug-ins were refused

**Found by** a model's independent test of the inputs.

**Symptom.** A directory without `__init__.py` was refused, or with `PYTHONPATH` not embedded, so a later edit changed `gact check`.
`__file__` was undefined. A state of NaN ended the run as impure.

**Cause.** The collector knew only packages with a source file, and the purity check compared with `==`.

**Fix.** A namespace package is embedded as an empty package. A module that mentions `__file__` stores its path, which its digest
covers. Results with NaN are compared by their `repr`.

**Test.** `test_namespace_package_and_file_attribute`. **Cost.** None.
