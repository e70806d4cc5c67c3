# `node_file` gave nodes each other's values

**Found by** a model that followed the manual as a user.

**How it showed.** A spreadsheet saves a node with only defaults as ",". Seven rows gave five nodes, and the slow node 6 became
node 4. A data frame writes the id 3 as 3.0, and such ids were ignored in favor of the file's order.

**Cause.** The reader of tables drops empty rows before the nodes are counted. Any id that failed `isdecimal` was taken for a name.

**Fix.** An id may have any decimal or exponent form, and must be whole. An empty row is an error if every column may be empty.
Reading it as a node was rejected, because spreadsheets also save separators and trailing rows that way. With a column of ids,
regions or hosts it cannot be a node, and is skipped as before.

**Tests.** New cases in `tests/spec/test_node_file.py`.

**Cost.** A file of only numeric properties with an empty separator row is now refused, with the row's number.
