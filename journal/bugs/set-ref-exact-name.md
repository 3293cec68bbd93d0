# The response to `PUT refs` omitted `name_base64`

- **Found by** an independent model-run test of the REST API.
- **Symptom:** For a name that is not UTF-8, the response had only the name with U+FFFD.
- **Cause and fix:** `pushRef` set only `Name`. It now sets both fields, as the listing does.
- **Test:** `TestSetRefReturnsTheExactName`.
