// Package propertytest runs rapid property tests with a fixed seed, so that a result depends
// only on the code. The flag -rapid.seed or the variable RAPID_SEED selects another seed.
package propertytest

import (
	"flag"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const defaultSeed = "1"

// setDefaultSeed replaces rapid's default of 0, which means a random seed.
var setDefaultSeed = sync.OnceValue(func() error {
	if seed := flag.Lookup("rapid.seed").Value; seed.String() == "0" {
		return seed.Set(defaultSeed)
	}
	return nil
})

// Check is rapid.Check with the fixed seed.
func Check(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	require.NoError(t, setDefaultSeed())
	rapid.Check(t, property)
}
