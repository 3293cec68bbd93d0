# A blank or repeated input lifted a limit

- **Symptom:** `"ttl_seconds": null` and `"max_bytes": null` gave a permanent fork with the default quota. `encoding/json` reads `null`
  as an omitted field, and keeps the last of two fields whose names are equal under case folding.
- **Same kind, found by listing every input:** `read_only` and `deny_force_push`; `{"repo": null, "namespace": "team"}`, which minted a namespace token;
  `ref=`, which read the default branch instead of a task's commit; `namespace=`, which listed everything; an empty `X-Gitfleet-Repository-Id`;
  `if_unwritten` in the body of a `DELETE`; `--ttl 1h --ttl 0`; `repo list ""`.
- **Cause:** the earlier fix listed seven strict fields, so every other field, and each later one, was lenient.
- **Invariant:** an input that is present is never read as omitted, unless omitting it selects nothing weaker.

| Option | Result |
|---|---|
| Lengthen the list of strict fields | The next field repeats the bug |
| Refuse every `null` | It breaks `"expected_parent": null` for a first commit, and `null` in a `PATCH`. Neither lifts anything |
| Accept `null` for pointers, slices and maps | A list that restricts, such as a token's allowed refs, would be lenient |
| **List the exceptions** | Chosen. A new field, parameter or flag is strict without further code |

`gateway/strict_input.go` reads the body's tokens once more after decoding, which replaces the second `json.Unmarshal` of the earlier check.
A wrong guess was that no caller sends an empty header: two of our own tests did so to mean "none".
Zero keeps its documented meaning. An unset variable does not produce it.

## Inputs that the first fix missed

- **An empty `GITFLEET_TOKEN`** selected the admin token of `cluster.json`, although `--token ""` was refused. After
  `export GITFLEET_TOKEN=$(gitfleet token create ...)` had failed, a script ran with every permission. It is now an error where the admin token would replace it.
  Refusing every empty variable was rejected: environment files use them for defaults, and an empty URL or directory selects no stronger token.
- **`backup delete --keep 9 --keep 1`** deleted all but one backup, because only the commands that call the API were strict. The commands on a store now are too.
- **`--label run=1 --label run=2`** kept the second value, which the API refuses. **`repo list "$NAMESPACE/"`** listed every namespace.
