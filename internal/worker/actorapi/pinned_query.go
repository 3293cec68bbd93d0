package actorapi

// PinnedQueryHeader is a header of a content response. Its value is a query string that replaces
// the revisions of the request with object ids, so that a repetition yields the same bytes.
const PinnedQueryHeader = "Gitfleet-Pinned-Query"

// StatusHeader has the status code for the client, if a content handler chooses it. The response itself has the code 200.
const StatusHeader = "Gitfleet-Status"
