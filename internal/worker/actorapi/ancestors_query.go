package actorapi

// AncestorsQuery is the JSON body of the content request "/ancestors". It selects the commits that
// Tip reaches and Excluded does not, and of those up to Limit after the first Skip.
type AncestorsQuery struct {
	Tip         string
	Excluded    []string
	Skip, Limit int
}
