# Feeds, renames and conflicts merged names that are not UTF-8

An independent model-run test of the clients imported two branches with Latin-1 names, and the feed reported both under one name with U+FFFD.
Updates had no field for the exact bytes, and neither had the paths of a rename or of a conflict. They now have `ref_base64`,
`renamed_from_base64`, `renamed_to_base64` and `paths_base64`.

Test: `TestResponsesHaveExactNamesThatAreNotUTF8`. No cost.
